package scenario

import (
	"math"
	"time"
)

// viewerCohort is the initial audience, or the viewers of one add event.
type viewerCohort struct {
	count                 int
	start, ramp, duration time.Duration
}

// countJoined returns the number of viewers that joined at or before at.
func (c viewerCohort) countJoined(at time.Duration) float64 {
	switch {
	case at < c.start:
		return 0
	case at >= c.start+c.ramp:
		return float64(c.count)
	}
	return float64(c.count) * float64(at-c.start) / float64(c.ramp)
}

// Viewer is one modelled viewer. It watches whichever channel holds its rank.
type Viewer struct {
	Interval
	LinkRate float64 // Bits per second.
	IsCapped bool    // It never selects the source.
}

// getRankShare returns a rank's viewers relative to the audience. The shares of the initial ranks
// sum to 1, so an added channel brings viewers of its own and takes none from the others.
func (p *Plan) getRankShare(rank int) float64 {
	return math.Pow(float64(rank), -p.viewers.Zipf) / p.initialWeight
}

// CountAudience returns the number of viewers of all initial ranks at a time.
func (p *Plan) CountAudience(at time.Duration) int {
	var count float64
	for _, cohort := range p.viewerCohorts {
		count += cohort.countJoined(at) - cohort.countJoined(at-cohort.duration)
	}
	return int(math.Round(count))
}

// CountViewers returns the number of viewers of the channel that holds rank at a time.
func (p *Plan) CountViewers(rank int, at time.Duration) int {
	return int(math.Round(float64(p.CountAudience(at)) * p.getRankShare(rank)))
}

// SampleViewers draws the given fraction of a rank's viewers. The count is rounded at random, so
// that unpopular channels are represented in proportion too.
func (p *Plan) SampleViewers(rank int, fraction float64) []Viewer {
	random := newRandom(p.Seed, streamViewers, rank)
	var viewers []Viewer
	for _, cohort := range p.viewerCohorts {
		for range int(float64(cohort.count)*p.getRankShare(rank)*fraction + random.Float64()) {
			start := cohort.start + time.Duration(random.Float64()*float64(cohort.ramp))
			viewers = append(viewers, Viewer{
				Interval: Interval{Start: start, End: min(Never, start+cohort.duration)},
				LinkRate: p.viewers.LinkMbps.draw(random) * 1e6,
				IsCapped: p.viewers.CappedShare > 0 && random.Float64() < p.viewers.CappedShare,
			})
		}
	}
	return viewers
}
