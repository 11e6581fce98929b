package scheduler

import "github.com/pocket-arena/sparecast/internal/media"

// journal/slow-effort.md has the measurements behind these values.
const (
	// initialSlowCost makes a ladder with media.EffortSlow cost 2.2 times as much.
	initialSlowCost = 1.2
	// slowCutCost is the share of a slow segment's work that sizing charges for a cut between keyframes. Its IDR
	// picture takes back part of the gain in bitrate, so threads are preferred. A higher charge would delay results instead.
	slowCutCost = 0.05
)

// isSlow reports whether an open job of the segment has media.EffortSlow.
func (g *segment) isSlow() bool {
	for rendition := range g.open.All() {
		if g.tasks[rendition].Output.Effort == media.EffortSlow {
			return true
		}
	}
	return false
}

// dropSlowEffort gives the segment's further attempts media.EffortFull. Slices of both efforts can be joined.
func (g *segment) dropSlowEffort() {
	for rendition := range g.open.All() {
		if output := &g.tasks[rendition].Output; output.Effort == media.EffortSlow {
			output.Effort = media.EffortFull
		}
	}
	g.mismatch.jobs = 0
}

// limitSlowEffort keeps media.EffortSlow from costing any job its deadline. The cut line affects only new segments, so
// the waiting ones lose it here: after a lost attempt, or once they have waited for a worker.
func (s *Scheduler) limitSlowEffort(g *segment) {
	if (g.hasLostPart || s.now-g.addedAt > s.leaseDuration/4) && g.isSlow() {
		g.dropSlowEffort()
	}
}
