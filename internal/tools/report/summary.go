package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

const summaryViolationCount = 10

// figure is a report field's name and its formatted value.
type figure struct{ Name, Value string }

// CountViolations includes those whose evidence was not kept.
func (r *Report) CountViolations() int64 {
	var total int64
	for _, count := range r.ViolationCounts {
		total += count
	}
	return max(total, int64(len(r.Violations)))
}

func (r *Report) describeRun() string {
	text := fmt.Sprintf("%s %s: %g s, seed %d, scale %g", r.Tool, r.Scenario, r.DurationSeconds, r.Seed, r.Scale)
	if r.ClusterFigures != nil {
		text += fmt.Sprintf(", payload scale %g, viewer sample %.3g", r.PayloadScale, r.ViewerSample)
	}
	if r.Policy != "" {
		text += ", policy " + r.Policy
	}
	return text + ", encoder " + r.Encoder
}

func (r *Report) listFigures() []figure {
	figures := []figure{
		{"violations", fmt.Sprint(r.CountViolations())},
		{"capacity_share", fmt.Sprintf("%.4f", r.CapacityShare)},
		{"missed_share", fmt.Sprintf("%.5f", r.MissedShare)},
		{"inversion_share", fmt.Sprintf("%.5f", r.InversionShare)},
		{"transitions_per_minute", fmt.Sprintf("%.3f", r.TransitionsPerMinute)},
		{"append_interval_ms_max", fmt.Sprint(r.AppendIntervalMsMax)},
		{"jobs_per_second", fmt.Sprintf("%.0f", r.JobsPerSecond)},
	}
	if r.ClusterFigures == nil {
		return figures
	}
	figures = append(figures, r.Verification.listFigures()...)
	return append(figures, []figure{
		{"source_publish_ms_p99", fmt.Sprint(r.SourcePublishMsP99)},
		{"source_publish_ms_max", fmt.Sprint(r.SourcePublishMsMax)},
		{"result_listing_ms_p99", fmt.Sprint(r.ResultListingMsP99)},
		{"stall_seconds", fmt.Sprintf("%.1f", r.StallSeconds)},
		{"viewer_delay_ms_p50", fmt.Sprint(r.ViewerDelayMsP50)},
		{"viewer_delay_ms_p99", fmt.Sprint(r.ViewerDelayMsP99)},
		{"lowest_gaps_without_owner_failure", fmt.Sprint(r.LowestGapCount)},
		{"saturated_seconds", fmt.Sprint(r.SaturatedSeconds)},
		{"failed_upload_attempts", fmt.Sprintf("%d of %d", r.FailedUploadCount, r.UploadAttemptCount)},
		{"storage_writes_per_second", fmt.Sprintf("%.0f", r.StorageWritesPerSecond)},
		{"server_cpu_ms_per_segment", fmt.Sprintf("%.2f", r.ServerCPUMsPerSegment)},
		{"server_sent_mb_per_segment", fmt.Sprintf("%.2f", r.ServerSentMBPerSegment)},
		{"server_rss_mb_max", fmt.Sprintf("%.0f", r.ServerRSSMBMax)},
		{"segments_checked", fmt.Sprint(r.Coverage.SegmentCount)},
		{"objects_checked", fmt.Sprint(r.Coverage.ObjectCount)},
		{"inconclusive_entries", fmt.Sprint(r.Coverage.InconclusiveCount)},
	}...)
}

// WriteSummary writes the main figures and the first violations as text.
func (r *Report) WriteSummary(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s\n\n", r.describeRun())
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, f := range r.listFigures() {
		fmt.Fprintf(table, "%s\t%s\n", f.Name, f.Value)
	}
	fmt.Fprint(table, "\nrendition\tpublished\tshed\tmissed\tunobserved\tpublish_ms_p99\n")
	for _, name := range slices.Backward(r.RenditionNames) {
		rendition := r.Renditions[name]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\n", name, rendition.Published, rendition.Shed, rendition.Missed, rendition.Unobserved, rendition.PublishMsP99)
	}
	if r.ClusterFigures != nil {
		r.writePhases(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if len(r.Violations) > 0 {
		fmt.Fprintf(&text, "\nviolations by kind: %v\n", r.ViolationCounts)
	}
	for _, violation := range r.Violations[:min(len(r.Violations), summaryViolationCount)] {
		fmt.Fprintln(&text, violation)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
