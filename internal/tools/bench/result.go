package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
	"github.com/pocket-arena/sparecast/internal/tools/checker"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/report"
)

// Limits beyond which a run says more about the load tool than about the servers.
const (
	maxLag               = time.Second // About one lease.
	maxLaggingShare      = 0.05
	maxInconclusiveShare = 0.01
)

// Result is the report of a run, with the fields that only the load tool has.
type Result struct {
	*report.Report
	// Verdict is passed, failed or invalid. A run that broke a promise is failed, whatever its InvalidReasons.
	Verdict string `json:"verdict"`
	// InvalidReasons is empty if the figures can be trusted.
	InvalidReasons []string `json:"invalid_reasons"`
	// CapacitySource is scenario, given, or unknown; the timeline's capacity then repeats the demand.
	CapacitySource string `json:"capacity_source"`
	// OverloadRefusals counts the attempts to start a broadcast that the cluster had no capacity for.
	OverloadRefusals int            `json:"overload_refusals"`
	LoadTool         LoadToolUsage  `json:"load_tool"`
	ServerSamples    []ServerSample `json:"server_samples"`
}

// LoadToolUsage sums the parts.
type LoadToolUsage struct {
	PartCount int     `json:"parts"`
	Cores     float64 `json:"cores"` // CPU time per run time.
	RSSMB     float64 `json:"rss_mb"`
	LagMsMax  int64   `json:"lag_ms_max"`
	// HasLagged is set if late timers make the run invalid, or would without AllowsLag.
	HasLagged bool `json:"has_lagged"`
	// StealShareMax is the largest share of a part's CPUs that their hypervisor withheld.
	StealShareMax float64 `json:"steal_share_max"`
}

// Err is nil if the run was valid, violated no promise, and stalled no viewer.
func (r *Result) Err() error {
	_, err := r.computeVerdict()
	return err
}

func (r *Result) computeVerdict() (verdict string, err error) {
	var failures []string
	if len(r.Violations) > 0 {
		failures = append(failures, fmt.Sprintf("promises were violated %d times; the first: %v", r.CountViolations(), r.Violations[0]))
	}
	if r.StallSeconds > 0 {
		failures = append(failures, fmt.Sprintf("viewers stalled for %.3f s, first %+v", r.StallSeconds, r.Stalls[:min(1, len(r.Stalls))]))
	}
	switch {
	case len(failures) > 0:
		return "failed", errors.New("the run failed: " + strings.Join(append(failures, r.InvalidReasons...), "; "))
	case len(r.InvalidReasons) > 0:
		return "invalid", errors.New("the run is invalid: " + strings.Join(r.InvalidReasons, "; "))
	}
	return "passed", nil
}

// WriteJSON writes the result as indented JSON.
func (r *Result) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteSummary writes the main figures as text.
func (r *Result) WriteSummary(output io.Writer) error {
	if err := r.Report.WriteSummary(output); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "Load tool: parts %d, %.2f cores, %.0f MB, timers at most %d ms late. Capacity source: %s. Overload refusals: %d.\n",
		r.LoadTool.PartCount, r.LoadTool.Cores, r.LoadTool.RSSMB, r.LoadTool.LagMsMax, r.CapacitySource, r.OverloadRefusals)
	return err
}

func (r *run) collectResult(ctx context.Context) (*Result, error) {
	if _, err := callParts[part.Empty](ctx, r.parts, part.MethodStop, sendToAll(part.Empty{})); err != nil {
		return nil, err
	}
	for range 2 { // One exchange collects the last worker events, and the next delivers them.
		if _, err := r.exchangeEvents(ctx); err != nil {
			return nil, err
		}
	}
	replies, err := callParts[[]byte](ctx, r.parts, part.MethodFinish, sendToAll(part.Empty{}))
	if err != nil {
		return nil, err
	}
	results := make([]part.Result, len(replies))
	var checked []*checker.Part
	for index, reply := range replies {
		err := json.Unmarshal(reply, &results[index])
		if err == nil && index > 0 {
			err = results[0].Totals.Merge(results[index].Totals)
		}
		if err != nil {
			return nil, fmt.Errorf("result of part %d: %w", index, err)
		}
		checked = append(checked, results[index].Checked)
	}
	verdict, err := checker.Merge(checked...)
	if err != nil {
		return nil, err
	}
	if r.stoppedAt > 0 {
		results[0].Totals.Truncate(r.stoppedAt)
		r.meter.usage.To = max(r.meter.usage.From, min(r.meter.usage.To, r.stoppedAt))
	}
	result := r.buildResult(results[0].Totals, verdict)
	if r.stoppedAt > 0 {
		result.addInvalidReason("the run was stopped after %v", r.stoppedAt)
	}
	for index := range results {
		result.addHealth(index, results[index].Health, cmp.Or(r.stoppedAt, r.options.Plan.Duration+part.TailDuration), r.options.AllowsLag)
	}
	result.checkCoverage(results[0].Totals)
	result.checkRefusals(r.options.AllowsRefusals)
	result.Verdict, _ = result.computeVerdict()
	return result, nil
}

func (r *run) buildResult(totals *report.Totals, verdict history.Verdict) *Result {
	options, plan := &r.options, r.options.Plan
	timeline := plan.ComputeTimeline()
	inputs := report.Run{
		Settings: report.Settings{
			Tool: "bench", Scenario: options.ScenarioName, Seed: plan.Seed, Scale: plan.Scale,
			PayloadScale: options.PayloadScale, ViewerSample: r.viewerSample, Encoder: "timer",
		},
		Capacity: func(at time.Duration) float64 { return timeline[at/time.Second].Capacity },
		Demand:   func(at time.Duration) float64 { return timeline[at/time.Second].Demand },
		Verdict:  verdict, Servers: &r.meter.usage, Events: plan.Events, SaturatedTimes: r.meter.saturatedTimes,
	}
	capacitySource := "scenario"
	if options.ExternalWorkers {
		inputs.Encoder, capacitySource, inputs.Capacity = "external", "unknown", inputs.Demand
	}
	if options.ExternalCapacity > 0 {
		capacitySource, inputs.Capacity = "given", func(time.Duration) float64 { return options.ExternalCapacity }
	}
	slices.SortFunc(r.meter.samples, func(a, b ServerSample) int { return cmp.Or(a.Second-b.Second, cmp.Compare(a.Server, b.Server)) })
	return &Result{Report: report.Build(totals, inputs), InvalidReasons: []string{}, CapacitySource: capacitySource, ServerSamples: r.meter.samples}
}

func (r *Result) addInvalidReason(format string, arguments ...any) {
	r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(format, arguments...))
}

func (r *Result) addHealth(partIndex int, health part.Health, runTime time.Duration, allowsLag bool) {
	r.OverloadRefusals += health.OverloadCount
	r.LoadTool.PartCount++
	r.LoadTool.Cores += health.CPUTime.Seconds() / runTime.Seconds()
	r.LoadTool.RSSMB += float64(health.MaxRSSBytes) / 1e6
	r.LoadTool.LagMsMax = max(r.LoadTool.LagMsMax, health.MaxLag.Milliseconds())
	hasLagged := health.MaxLag > maxLag || health.LaggingTime.Seconds() > maxLaggingShare*runTime.Seconds()
	if r.LoadTool.HasLagged = r.LoadTool.HasLagged || hasLagged; hasLagged && !allowsLag {
		r.addInvalidReason("part %d fell behind: its timers were up to %v late, and more than %v late for %v in total; give it more cores or lower the scale",
			partIndex, health.MaxLag.Round(time.Millisecond), part.LagThreshold, health.LaggingTime.Round(time.Millisecond))
	}
	r.LoadTool.StealShareMax = max(r.LoadTool.StealShareMax, health.StealShare)
	if health.ErrorCount > 0 {
		r.addInvalidReason("part %d had %d errors, such as: %s", partIndex, health.ErrorCount, strings.Join(health.Errors, "; "))
	}
}

// checkCoverage refuses a run that violates nothing only because it saw too little.
func (r *Result) checkCoverage(totals *report.Totals) {
	var publishedPixels float64
	for _, second := range totals.Seconds {
		publishedPixels += second.PublishedPixels
	}
	entryCount := r.Coverage.SegmentCount * int64(1+len(totals.RenditionNames))
	switch {
	case r.Coverage.SegmentCount == 0:
		r.addInvalidReason("no source segment was saved")
	case publishedPixels == 0:
		r.addInvalidReason("no rendition was published")
	case float64(r.Coverage.InconclusiveCount) > maxInconclusiveShare*float64(entryCount):
		r.addInvalidReason("%d of %d playlist entries were not observed in time to be judged", r.Coverage.InconclusiveCount, entryCount)
	}
}

// checkRefusals refuses a run that had less load than its scenario.
func (r *Result) checkRefusals(areAllowed bool) {
	if r.OverloadRefusals > 0 && !areAllowed {
		r.addInvalidReason("the cluster refused %d attempts to start a broadcast; lower the scale, or pass --allow-refusals", r.OverloadRefusals)
	}
}
