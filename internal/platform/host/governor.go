package host

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	sampleInterval = timing.Report
	// The mean of briefSampleCount samples hides the granularity of /proc. That of lastingSampleCount
	// samples is about what one encode experiences.
	briefSampleCount   = 4
	lastingSampleCount = 4 * briefSampleCount
	// A slot is taken again once there has been room for it in holdSampleCount consecutive lasting means.
	holdSampleCount = 2 * lastingSampleCount
	// A slot is given back below keepFraction of its cores, and taken from takeFraction.
	keepFraction, takeFraction = 0.3, 0.55
	// backgroundCores is the load of other processes below which their waiting threads are ignored.
	backgroundCores = 0.25
	// minWaitingCount exceeds the error of the mean number of waiting threads, which are sampled.
	minWaitingCount = 0.4
)

// loadSample describes the host's own work during one sampleInterval.
type loadSample struct {
	spareCores    float64 // What that work did not use.
	runnableCount float64 // Its threads that ran or waited at the end.
}

// governor turns samples of the host's load into a slot count. It follows a large loss at once, a loss
// of one slot if that lasts, and a gain after a hold. Idle priority covers the bursts in between.
type governor struct {
	budget       Budget
	cores        float64
	slots        int
	samples      []loadSample // Newest last.
	lastingMeans []float64
}

// estimateFreeCores returns the mean of what the host's work did not need. Idle priority counts only
// within one scheduling group. Elsewhere the encoders' time may have been taken from that work, which
// then has more runnable threads than the cores that it uses. At most one core is left for them: that
// lets their demand show as usage, and bounds the error where the count covers other CPUs too.
func (g *governor) estimateFreeCores(samples []loadSample) float64 {
	var spareCores, runnableCount float64
	for _, sample := range samples {
		spareCores += sample.spareCores / float64(len(samples))
		runnableCount += sample.runnableCount / float64(len(samples))
	}
	usedCores := g.cores - spareCores
	if waitingCount := runnableCount - usedCores; waitingCount > minWaitingCount {
		spareCores -= max(0, min(waitingCount, usedCores-backgroundCores, 1))
	}
	return spareCores
}

func (g *governor) addSample(sample loadSample) (slots int) {
	g.samples = appendToWindow(g.samples, sample, lastingSampleCount)
	if len(g.samples) < briefSampleCount {
		return g.slots
	}
	brief, lasting := g.estimateFreeCores(g.samples[len(g.samples)-briefSampleCount:]), g.estimateFreeCores(g.samples)
	g.lastingMeans = appendToWindow(g.lastingMeans, lasting, holdSampleCount)
	countSlots := func(cores, fraction float64) int { return int(math.Floor(cores/g.budget.CoresPerSlot + 1 - fraction)) }
	g.slots = max(g.slots, countSlots(min(slices.Min(g.lastingMeans), brief), takeFraction))
	if briefSlots := countSlots(brief, keepFraction); briefSlots < g.slots-1 {
		g.slots = briefSlots
	}
	g.slots = max(min(g.slots, countSlots(lasting, keepFraction), g.budget.Slots), 0)
	return g.slots
}

func appendToWindow[T any](window []T, value T, size int) []T {
	return append(window[max(len(window)-size+1, 0):], value)
}

// GovernSlots starts from budget.Slots, and calls setSlots whenever the host's own load changes the
// number of slots that fit. It returns when ctx ends.
func (h *Host) GovernSlots(ctx context.Context, budget Budget, setSlots func(int)) {
	g := governor{budget: budget, cores: h.GetCores(), slots: budget.Slots}
	previous, previousTime := h.readUsage(), time.Now()
	for monotonic.Sleep(ctx, sampleInterval) {
		current, now, previousSlots := h.readUsage(), time.Now(), g.slots
		sample := loadSample{h.computeSpareCores(previous, current, now.Sub(previousTime)), h.countOtherRunnableThreads(g.cores + 1)}
		if slots := g.addSample(sample); slots != previousSlots {
			setSlots(slots)
		}
		previous, previousTime = current, now
	}
}
