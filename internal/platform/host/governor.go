package host

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	sampleInterval = 250 * time.Millisecond
	// averagedSampleCount samples are averaged, which hides short bursts and the granularity of /proc.
	averagedSampleCount = 4
	// A slot is taken again once there has been room for it in holdSampleCount consecutive averages.
	holdSampleCount = int(10 * time.Second / sampleInterval)
	// A slot is given back below keepFraction of its cores, and taken from takeFraction.
	keepFraction, takeFraction = 0.5, 0.75
)

// governor turns samples of the spare cores into a slot count: down at once, up after a hold.
type governor struct {
	budget            Budget
	slots             int
	samples, averages []float64 // In slots; newest last.
}

func (g *governor) addSample(spareCores float64) (slots int) {
	g.samples = appendToWindow(g.samples, spareCores/g.budget.CoresPerSlot, averagedSampleCount)
	if len(g.samples) < averagedSampleCount {
		return g.slots
	}
	var average float64
	for _, sample := range g.samples {
		average += sample / averagedSampleCount
	}
	g.averages = appendToWindow(g.averages, average, holdSampleCount)
	countSlots := func(spareSlots, fraction float64) int { return int(math.Floor(spareSlots + 1 - fraction)) }
	g.slots = max(g.slots, countSlots(slices.Min(g.averages), takeFraction))
	g.slots = max(min(g.slots, countSlots(average, keepFraction), g.budget.Slots), 0)
	return g.slots
}

func appendToWindow(window []float64, value float64, size int) []float64 {
	return append(window[max(len(window)-size+1, 0):], value)
}

// GovernSlots starts from budget.Slots, and calls setSlots whenever the host's own load changes the
// number of slots that fit. It returns when ctx ends.
func (h *Host) GovernSlots(ctx context.Context, budget Budget, setSlots func(int)) {
	g := governor{budget: budget, slots: budget.Slots}
	previous, previousTime := h.readUsage(), time.Now()
	for monotonic.Sleep(ctx, sampleInterval) {
		current, now, previousSlots := h.readUsage(), time.Now(), g.slots
		if slots := g.addSample(h.computeSpareCores(previous, current, now.Sub(previousTime))); slots != previousSlots {
			setSlots(slots)
		}
		previous, previousTime = current, now
	}
}
