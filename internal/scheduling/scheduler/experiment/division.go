//go:build ignore

package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// price is what one way to encode some parts costs, in work.
type price struct {
	// waste is the extra work of the workers. total also has the charges for fetches and for delay.
	waste, total float64
}

func (p price) add(other price) price { return price{p.waste + other.waste, p.total + other.total} }

// division prices the slices of one run.
type division struct {
	layout *layout
	run    media.Slice
	// runWork is that of one attempt for the whole run. A shorter slice has startWorks of its first part, and frameWork for each frame.
	runWork, frameWork float64
	startWorks         [media.SliceUnitCount]float64
	// cuts has the price of a further slice that starts at a part. It is infinite where none may.
	cuts [media.SliceUnitCount + 1]price
	// delayCost is charged for each unit of work and each second beyond the target.
	delayCost float64
	usualWaste float64
	// exposureCost is the same for each second in which a loss of the attempt would leave no time to repeat the lowest rendition.
	exposureCost float64
	// rescueSeconds has the encode time of that repetition, by the slice's last part.
	rescueSeconds [media.SliceUnitCount]float64
}

// pace describes a worker for a division.
type pace struct {
	speed float64
	// targetSeconds and maxSeconds are the encode times that reach the attempt's target and its limit.
	targetSeconds, maxSeconds float64
	// safeSeconds is the encode time after which a loss leaves no time at all for a retry.
	safeSeconds float64
	maxThreads                int
}

func (s *Scheduler) prepareDivision(d *division, g *segment, run job.Bundle) {
	decodeCost, slicePixels := s.model.costs[decodeIndex]*g.content.factor, countSlicePixels(g.info)*g.content.factor
	sliceWork, isSlow := s.model.costs[sliceIndex]*slicePixels, g.isSlow()
	d.layout, d.run, d.runWork = &g.layout, run.Slice, s.estimateWork(g, run)
	for part := run.Slice.Start; part < run.Slice.End; part++ {
		repeatedPixels := g.layout.repeatedPixels[part]
		d.rescueSeconds[part] = s.estimateRescueSeconds(g, part)
		d.startWorks[part] = sliceWork + decodeCost*repeatedPixels
		waste := max(sliceWork, slicePixels) + decodeCost*repeatedPixels
		d.cuts[part] = price{waste, waste + fetchCost*repeatedPixels + kI*slicePixels}
		if !s.tuning.Slicing || g.layout.usableStarts&(1<<part) == 0 {
			d.cuts[part].total = math.Inf(1)
		} else if repeatedPixels > 0 && isSlow {
			d.cuts[part].total += slowCutCost * d.runWork
		}
	}
	d.cuts[run.Slice.Start], d.cuts[run.Slice.End] = price{}, price{}
	d.frameWork = d.runWork - d.startWorks[run.Slice.Start]
	if run.Slice.IsWhole() {
		d.frameWork += sliceWork
	}
	d.frameWork /= max(1, g.layout.countFrames(run.Slice))
}

func (d *division) isCuttable(part int) bool { return !math.IsInf(d.cuts[part].total, 1) }

func (d *division) estimateWork(slice media.Slice) float64 {
	if slice == d.run {
		return d.runWork
	}
	return d.startWorks[slice.Start] + d.frameWork*d.layout.countFrames(slice)
}

// priceAttempt returns the price of an attempt's threads and delay, and its encode time.
func (d *division) priceAttempt(slice media.Slice, work float64, threads int, p *pace) (result price, seconds float64) {
	seconds, result.waste = work/(p.speed*speedups[threads]), work*(float64(threads)/speedups[threads]-1)
	result.total = result.waste + work*(d.delayCost*max(0, seconds-p.targetSeconds)+d.exposureCost*max(0, seconds+d.rescueSeconds[slice.End-1]-p.safeSeconds))
	return result, seconds
}

// priceSlice returns the least price of a slice on a worker of the given pace. One that is too long for it is all waste.
func (d *division) priceSlice(slice media.Slice, p *pace) price {
	work := d.estimateWork(slice)
	best := price{work, work + d.runWork}
	for threads := 1; threads <= p.maxThreads; threads++ {
		result, seconds := d.priceAttempt(slice, work, threads, p)
		if seconds <= p.maxSeconds && result.total < best.total {
			best = result
		}
		if result.total == result.waste && seconds <= p.maxSeconds {
			break
		}
	}
	return best
}

// remainders has the least prices at which other workers encode what a slice leaves of the run, with the cut.
type remainders struct {
	// before is indexed by the slice's start, and after by its end.
	before, after [media.SliceUnitCount + 1]price
}

func (d *division) priceRemainders(r *remainders, p *pace) {
	var prices [media.SliceUnitCount][media.SliceUnitCount + 1]price
	r.before[d.run.Start], r.after[d.run.End] = price{}, price{}
	for start := d.run.End - 1; start >= d.run.Start; start-- {
		best := price{total: math.Inf(1)}
		for end := d.run.End; end > start && d.isCuttable(start); end-- {
			if d.isCuttable(end) {
				prices[start][end] = d.priceSlice(media.Slice{Start: start, End: end}, p)
				if sum := prices[start][end].add(r.after[end]); sum.total < best.total {
					best = sum
				}
			}
		}
		r.after[start] = best.add(d.cuts[start])
	}
	for end := d.run.Start + 1; end < d.run.End; end++ {
		best := price{total: math.Inf(1)}
		for start := d.run.Start; start < end; start++ {
			if sum := r.before[start].add(prices[start][end]); sum.total < best.total {
				best = sum
			}
		}
		r.before[end] = best.add(d.cuts[end])
	}
}

func (p pace) extend(extension time.Duration) pace {
	p.targetSeconds, p.maxSeconds = p.targetSeconds+extension.Seconds(), p.maxSeconds+extension.Seconds()
	return p
}

// estimateRescueSeconds returns the least time in which a typical worker encodes one part of the lowest rendition.
func (s *Scheduler) estimateRescueSeconds(g *segment, part int) float64 {
	return (s.model.costs[decodeIndex]*g.layout.repeatedPixels[part] + g.lowestWork/media.SliceUnitCount) * g.content.factor / s.model.typicalSpeed
}
