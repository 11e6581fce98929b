package report

import (
	_ "embed" // For page.html.
	"fmt"
	"html/template"
	"io"
	"slices"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{"formatShare": formatShare}).Parse(pageSource))

// explanations gives each figure's meaning by its name in the JSON report.
var explanations = map[string]string{
	"violations":                        "Broken promises. The other figures count only if this is 0.",
	"capacity_share":                    "Pixels published on time, as a share of what the workers could have produced for the demand.",
	"missed_share":                      "Share of the jobs that missed their deadline. Shed renditions have no job.",
	"inversion_share":                   "Share of the segments with a missed rendition below a published one.",
	"transitions_per_minute":            "Changes between segment and gap per minute of one rendition's playlist.",
	"append_interval_ms_max":            "Longest wait for a playlist's next entry while its source was on time.",
	"jobs_per_second":                   "Rendition segments that were not shed.",
	"source_publish_ms_p99":             "From a source segment's upload to its listing, 99th percentile.",
	"source_publish_ms_max":             "The longest such time. The promise is 8,000 ms.",
	"result_listing_ms_p99":             "From a result's upload to its listing, 99th percentile.",
	"stall_seconds":                     "Time that all viewers together waited for video.",
	"viewer_delay_ms_p50":               "Median time from the capture of a picture to its display, without the encoder of the publisher.",
	"viewer_delay_ms_p99":               "The same for the slowest 1% of the segments that viewers played.",
	"lowest_gaps_without_owner_failure": "Gaps in the lowest rendition that no server fault explains.",
	"failed_upload_attempts":            "Source uploads that a server refused or did not answer.",
	"saturated_seconds":                 "Time in which the servers, rather than the workers, limited the work.",
	"storage_writes_per_second":         "Object copies written by all servers.",
	"server_sent_mb_per_segment":        "The bytes that the servers sent per source segment, without etcd's.",
	"server_cpu_ms_per_segment":         "The servers' CPU time per source segment.",
	"server_rss_mb_max":                 "Peak memory of the largest server.",
	"segments_checked":                  "Source segments that the checker followed.",
	"objects_checked":                   "Objects whose bytes the checker compared.",
	"inconclusive_entries":              "Entries whose timing the checker could not decide.",
	"wrong_results_published":           "Results with wrong pictures that were accepted.",
	"wrong_workers_removed":             "Workers with wrong pictures that were quarantined.",
	"removal_seconds_max":               "Longest time from turning wrong to the quarantine.",
	"honest_workers_removed":            "Workers that were quarantined without cause.",
}

// GetExplanation returns the figure's meaning.
func (f figure) GetExplanation() string { return explanations[f.Name] }

func formatShare(count int64, counts Counts) string {
	return fmt.Sprintf("%.2f%%", 100*divide(float64(count), float64(counts.countEntries())))
}

// WriteHTML writes the report as one page that loads nothing else.
func (r *Report) WriteHTML(output io.Writer) error {
	namesHighestFirst := slices.Clone(r.RenditionNames)
	slices.Reverse(namesHighestFirst)
	return pageTemplate.Execute(output, map[string]any{
		"Report":         r,
		"Description":    r.describeRun(),
		"Figures":        r.listFigures(),
		"Events":         r.listEvents(),
		"RenditionNames": namesHighestFirst,
		// drawChart escapes all text.
		"WideChart":   template.HTML(r.drawChart(wideChartWidth)),
		"NarrowChart": template.HTML(r.drawChart(narrowChartWidth)),
	})
}
