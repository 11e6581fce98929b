package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Phase is one step on the path from a source's upload to a rendition's listing.
type Phase string

// The phases, as clients see them.
const (
	PhaseSave    Phase = "save"    // An acknowledged upload of a source or of its parts.
	PhaseQueue   Phase = "queue"   // From the save to the first assignment of a rendition's job.
	PhaseFetch   Phase = "fetch"   // A worker's download of a bundle's inputs.
	PhaseEncode  Phase = "encode"  // A completed encode.
	PhaseResult  Phase = "result"  // An accepted upload of a result or a slice.
	PhaseListing Phase = "listing" // From the start of that upload to the first sight in a playlist.
	PhaseTotal   Phase = "total"   // From the save to that sight.
)

var phaseOrder = []Phase{PhaseSave, PhaseQueue, PhaseFetch, PhaseEncode, PhaseResult, PhaseListing, PhaseTotal}

// PhaseHistograms holds the durations of each phase by the server that answered, which is empty if none did.
type PhaseHistograms map[Phase]map[string]Histogram

func (p PhaseHistograms) ensureHistogram(phase Phase, server string) Histogram {
	if p[phase] == nil {
		p[phase] = map[string]Histogram{}
	}
	if p[phase][server] == nil {
		p[phase][server] = Histogram{}
	}
	return p[phase][server]
}

func (p PhaseHistograms) merge(other PhaseHistograms) {
	for phase, byServer := range other {
		for server, histogram := range byServer {
			addCounts(p.ensureHistogram(phase, server), histogram)
		}
	}
}

// AddPhase records that a phase has ended. server is empty if no single server answered.
func (a *Accumulator) AddPhase(phase Phase, server string, duration time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.totals.Phases.ensureHistogram(phase, server).add(duration)
}

// Quantiles describes a set of durations, in milliseconds.
type Quantiles struct {
	Count int64 `json:"count"`
	P50   int64 `json:"p50"`
	P90   int64 `json:"p90"`
	P99   int64 `json:"p99"`
	Max   int64 `json:"max"`
}

// PhaseFigures describes one phase over the whole run.
type PhaseFigures struct {
	Quantiles
	ByServer map[string]Quantiles `json:"by_server,omitempty"`
}

func (h Histogram) computeQuantiles() Quantiles {
	return Quantiles{Count: h.sumCounts(), P50: h.findQuantile(0.5), P90: h.findQuantile(0.9), P99: h.findQuantile(0.99), Max: h.findQuantile(1)}
}

func (t *Totals) buildPhaseFigures() map[Phase]PhaseFigures {
	phases := PhaseHistograms{PhaseListing: {"": t.ResultListing}}
	phases.merge(t.Phases)
	for _, histogram := range t.RenditionPublish {
		addCounts(phases.ensureHistogram(PhaseTotal, ""), histogram)
	}
	figures := map[Phase]PhaseFigures{}
	for phase, histograms := range phases {
		all, byServer := Histogram{}, map[string]Quantiles{}
		for server, histogram := range histograms {
			addCounts(all, histogram)
			if server != "" {
				byServer[server] = histogram.computeQuantiles()
			}
		}
		figures[phase] = PhaseFigures{Quantiles: all.computeQuantiles(), ByServer: byServer}
	}
	return figures
}

// writePhases writes tab-separated rows.
func (f *ClusterFigures) writePhases(table io.Writer) {
	fmt.Fprint(table, "\nphase, ms\tp50\tp90\tp99\tmax\tslowest server's p99\n")
	for _, phase := range phaseOrder {
		figures, slowest := f.Phases[phase], ""
		for _, server := range slices.Sorted(maps.Keys(figures.ByServer)) {
			if slowest == "" || figures.ByServer[server].P99 > figures.ByServer[slowest].P99 {
				slowest = server
			}
		}
		if slowest != "" {
			slowest = fmt.Sprintf("%d (%s)", figures.ByServer[slowest].P99, slowest)
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\n", phase, figures.P50, figures.P90, figures.P99, figures.Max, slowest)
	}
}
