package report

import (
	"maps"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

const (
	// WarmUp is the start of a run that shares and rates exclude.
	WarmUp = 20 * time.Second
	// CoolDown is the end of a run that shares and rates exclude.
	CoolDown = 8 * time.Second

	integrationStep = 50 * time.Millisecond
)

// Run holds the inputs of a report other than the outcomes.
type Run struct {
	Settings
	// Capacity and Demand return pixels per second at a time of the run: what the live workers can
	// produce, and what the full ladders of the live channels need. They cover all parts of the run.
	Capacity, Demand func(at time.Duration) float64
	Verdict          history.Verdict
	Events           []scenario.EventSummary
	Servers          *ServerUsage // Nil for a simulation.
	// SaturatedTimes has the start of each second in which the servers, rather than the workers, limited the admitted work.
	SaturatedTimes []time.Duration
}

// ServerUsage is what all servers consumed in the interval [From, To) of the run. The interval
// should be [WarmUp, duration - CoolDown).
type ServerUsage struct {
	From, To          time.Duration
	CPUTime           time.Duration // User plus system.
	StorageWriteCount int64
	SentBytes         int64
	MaxRSSBytes       int64 // Of the largest server, over the whole run.
}

// Build computes the report of a run from its merged totals.
func Build(totals *Totals, run Run) *Report {
	from := min(int(WarmUp/time.Second), len(totals.Seconds))
	to := max(from, int((totals.Duration-CoolDown)/time.Second))
	measured := totals.sumSeconds(from, to)
	entries := measured.sumRenditions()
	timeline, achievablePixels := buildTimeline(totals, run, from, to)
	r := &Report{
		Version:              reportVersion,
		Settings:             run.Settings,
		DurationSeconds:      totals.Duration.Seconds(),
		MeasuredFromSecond:   from,
		MeasuredToSecond:     to,
		Violations:           append([]history.Violation{}, run.Verdict.Violations...),
		ViolationCounts:      maps.Clone(run.Verdict.KindCounts),
		CapacityShare:        divide(measured.PublishedPixels, achievablePixels),
		MissedShare:          entries.computeMissedShare(),
		InversionShare:       divide(float64(measured.InversionCount), float64(measured.SegmentCount)),
		TransitionsPerMinute: divide(float64(measured.TransitionCount), measured.PlaylistSeconds/60),
		RenditionNames:       totals.RenditionNames,
		Renditions:           map[string]Rendition{},
		SourceSegmentCount:   measured.SegmentCount,
		AppendIntervalMsMax:  totals.MaxAppendInterval.Milliseconds(),
		JobsPerSecond:        divide(float64(entries.Published+entries.Missed+entries.Input), float64(to-from)),
		Timeline:             timeline,
	}
	for index, name := range totals.RenditionNames {
		r.Renditions[name] = Rendition{Counts: measured.Renditions[index], PublishMsP99: totals.RenditionPublish[index].findQuantile(0.99)}
	}
	for _, summary := range run.Events {
		event := Event{Description: summary.Description}
		for _, start := range summary.StartTimes {
			event.StartSeconds = append(event.StartSeconds, start.Seconds())
		}
		r.Events = append(r.Events, event)
	}
	r.addCollapseViolations(totals, run)
	if run.Servers != nil {
		r.ClusterFigures = buildClusterFigures(totals, run)
		r.SaturatedSeconds = len(slices.Compact(slices.Sorted(slices.Values(run.SaturatedTimes))))
	}
	return r
}

func (t *Totals) sumSeconds(from, to int) SecondTotals {
	sum := SecondTotals{Renditions: make([]Counts, len(t.RenditionNames))}
	for index := from; index < min(to, len(t.Seconds)); index++ {
		sum.add(t.Seconds[index])
	}
	return sum
}

// buildTimeline also returns the integral of min(demand, capacity) over the seconds [from, to).
func buildTimeline(totals *Totals, run Run, from, to int) (rows []Row, achievablePixels float64) {
	for index, second := range totals.Seconds {
		row := Row{
			Second:             index,
			PublishedPixels:    second.PublishedPixels,
			SourceSegmentCount: second.SegmentCount,
			SourcePublishMsMax: second.MaxSourcePublish.Milliseconds(),
			MissedShare:        second.sumRenditions().computeMissedShare(),
			Renditions:         map[string]Counts{},
		}
		for offset := integrationStep / 2; offset < time.Second; offset += integrationStep {
			at := time.Duration(index)*time.Second + offset
			capacity, demand := run.Capacity(at)*integrationStep.Seconds(), run.Demand(at)*integrationStep.Seconds()
			row.Capacity += capacity
			row.Demand += demand
			if index >= from && index < to {
				achievablePixels += min(capacity, demand)
			}
		}
		for renditionIndex, name := range totals.RenditionNames {
			row.Renditions[name] = second.Renditions[renditionIndex]
		}
		rows = append(rows, row)
	}
	var onward Counts
	for index := to - 1; index >= 0; index-- {
		onward.add(totals.Seconds[index].sumRenditions())
		rows[index].MissedShareOnward = onward.computeMissedShare()
	}
	return rows, achievablePixels
}

func buildClusterFigures(totals *Totals, run Run) *ClusterFigures {
	usage := run.Servers
	from, to := int(usage.From.Round(time.Second)/time.Second), int(usage.To.Round(time.Second)/time.Second)
	figures := &ClusterFigures{
		SourcePublishMsP99:     totals.SourcePublish.findQuantile(0.99),
		SourcePublishMsMax:     totals.SourcePublish.findQuantile(1),
		ResultListingMsP99:     totals.ResultListing.findQuantile(0.99),
		ResultListingMsMax:     totals.ResultListing.findQuantile(1),
		LowestGapCount:         totals.LowestGapCount,
		DelegateGapCount:       totals.DelegateGapCount,
		ViewerDelayMsP50:       totals.ViewerDelay.findQuantile(0.5),
		ViewerDelayMsP99:       totals.ViewerDelay.findQuantile(0.99),
		StallSeconds:           totals.StallSeconds,
		Stalls:                 totals.Stalls,
		StorageWritesPerSecond: divide(float64(usage.StorageWriteCount), (usage.To - usage.From).Seconds()),
		ServerCPUMsPerSegment:  divide(usage.CPUTime.Seconds()*1000, float64(totals.sumSeconds(from, to).SegmentCount)),
		ServerSentMBPerSegment: divide(float64(usage.SentBytes)/1e6, float64(totals.sumSeconds(from, to).SegmentCount)),
		ServerRSSMBMax:         float64(usage.MaxRSSBytes) / 1e6,
		Phases:                 totals.buildPhaseFigures(),
		UploadAttemptCount:     totals.UploadAttemptCount,
		FailedUploadsByStatus:  totals.FailedUploadCounts,
		Verification:           buildVerification(totals.WorkerFaults),
		Coverage:               run.Verdict.Coverage,
	}
	for _, count := range totals.FailedUploadCounts {
		figures.FailedUploadCount += count
	}
	for _, fault := range totals.Faults {
		figures.Faults = append(figures.Faults, Fault{TimeSeconds: fault.Time.Seconds(), Server: fault.Server, Action: fault.Action, IsRecovery: fault.IsRecovery})
	}
	return figures
}
