package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The lowest rendition precedes all other jobs, so a source that cannot be decoded in time would occupy the pool
// and deliver nothing. The cost model cannot predict that, because it learns only from finished encodes.
//
// A source is oversized if its pixel rate exceeds that of all sources whose lowest rendition was completed lately.
// Its unfinished attempts say nothing about their workers. If it misses the lowest rendition while other sources get theirs, its
// channel is suspended: it has no attempts, backlog or demand until a probe shows that the pool is fast enough.
// A suspension does not apply to the channel's sources with a lower pixel rate, as after a change of the encoder's settings.

const (
	// oversizeFactor covers the variation of the pixel rate among the segments of one format.
	oversizeFactor = 1.25
	// probeInterval is the period of a suspended channel's probes.
	probeInterval = staleAge
	// resumeDuration is how long a channel is exempt from suspension after a passed probe, and after each later lowest rendition.
	resumeDuration = 2 * staleAge
	// probeBackoff delays the next probe of a channel that has passed one, but then completed nothing.
	probeBackoff = 2 * time.Minute
	// maxAttemptTime is about the time that the most extended deadline leaves for an encode.
	maxAttemptTime = maxJobLifetime * 3 / 4
	// poolGrowthFactor is the growth of the pool's slot count that makes a probe due at once.
	poolGrowthFactor = 1.25
)

// completionHistory describes the sources whose lowest rendition was completed within staleAge.
type completionHistory struct {
	maxPixelRates [staleAge / media.TargetDuration]float64 // One per media.TargetDuration, newest first.
	latestAt      time.Duration
}

func (h *completionHistory) startPeriod() {
	copy(h.maxPixelRates[1:], h.maxPixelRates[:])
	h.maxPixelRates[0] = 0
}

func (h *completionHistory) isExceededBy(info *media.SegmentInfo) bool {
	completedRate := slices.Max(h.maxPixelRates[:])
	return completedRate > 0 && computePixelRate(info) > oversizeFactor*completedRate
}

// suspension is that of one channel.
type suspension struct {
	// suspendedPixelRate is that of the source that caused the suspension, or 0 if there is none.
	suspendedPixelRate float64
	appliedAt          time.Duration // When the suspension last applied to a new segment, or began.
	latestSegment      *segment
	nextProbeAt        time.Duration
	probeDelay         time.Duration // From the next suspension to its first probe.
	poolSlotCount      int           // At the latest probe.
	// Until resumedUntil, the channel's sources do not count as oversized, so that the cost model learns from them.
	resumedUntil time.Duration
}

func computePixelRate(info *media.SegmentInfo) float64 {
	return countSourcePixels(info) / max(info.Duration, time.Second).Seconds()
}

func (g *segment) isSuspended() bool {
	return g.content.suspendedPixelRate > 0 && oversizeFactor*g.pixelRate >= g.content.suspendedPixelRate
}

// classifySource is called for a new segment.
func (s *Scheduler) classifySource(g *segment, info *media.SegmentInfo) {
	g.content.latestSegment, g.pixelRate = g, computePixelRate(info)
	if c := g.content; g.isSuspended() {
		c.appliedAt = s.now
	} else if c.suspendedPixelRate > 0 && s.now-c.appliedAt > staleAge {
		s.endSuspension(c)
	}
	g.isOversized = g.isSuspended() || s.completions.isExceededBy(info) && s.now >= g.content.resumedUntil
	if g.isOversized {
		s.oversizedSegments = append(s.oversizedSegments, g)
	}
}

// IsTypicalSource reports whether a segment is known here and not oversized.
func (s *Scheduler) IsTypicalSource(id job.SegmentID) bool {
	g := s.segments[id]
	return g != nil && !g.isOversized
}

// hasOversizedSource is false for a resumed channel, whose late attempts have to make the cluster shed.
func (a *attempt) hasOversizedSource() bool {
	g := a.segment
	return g != nil && g.isOversized && (g.isSuspended() || g.content.resumedUntil == 0)
}

func (s *Scheduler) recordLowestCompletion(g *segment) {
	s.completions.maxPixelRates[0] = max(s.completions.maxPixelRates[0], computePixelRate(g.info))
	if s.completions.latestAt = s.now; g.isSuspended() {
		s.resumeChannel(g.content)
	}
	if c := g.content; c.resumedUntil > 0 {
		c.resumedUntil, c.probeDelay = s.now+resumeDuration, 0
	}
}

// reviewSuspensions is called by each sweep.
func (s *Scheduler) reviewSuspensions() {
	s.oversizedSegments = slices.DeleteFunc(s.oversizedSegments, func(g *segment) bool {
		if !g.isOversized || g.tasks[0] == nil || g.tasks[0].isComplete {
			return true
		}
		isMissed := g.deadline-s.now <= s.tuning.DeadlineMargin
		if isMissed && !g.isDelegated && !g.isSuspended() && s.completions.latestAt > g.addedAt && s.completions.isExceededBy(g.info) {
			s.suspendChannel(g.content, g.pixelRate)
		}
		return isMissed
	})
	s.suspendedChannels = slices.DeleteFunc(s.suspendedChannels, func(c *contentCost) bool { return s.model.contents[c.latestSegment.Channel] != c })
}

func (s *Scheduler) suspendChannel(c *contentCost, pixelRate float64) {
	if c.suspendedPixelRate == 0 {
		s.suspendedChannels = append(s.suspendedChannels, c)
	}
	c.suspendedPixelRate, c.appliedAt, c.nextProbeAt = pixelRate, s.now, s.now+c.probeDelay
	for _, g := range s.expiries {
		if g.content == c && g.isSuspended() {
			for _, a := range slices.Backward(g.attempts) {
				if a.isLate || a.isExploration {
					s.cancelAttempt(a)
					s.updateWorker(a.worker)
				}
			}
			g.isOversized = true
			s.updateSegment(g)
		}
	}
}

func (s *Scheduler) resumeChannel(c *contentCost) {
	c.resumedUntil, c.probeDelay = s.now+resumeDuration, probeBackoff
	s.endSuspension(c)
}

func (s *Scheduler) endSuspension(c *contentCost) {
	c.suspendedPixelRate = 0
	s.suspendedChannels = slices.DeleteFunc(s.suspendedChannels, func(other *contentCost) bool { return other == c })
	for _, g := range s.expiries {
		if g.content == c {
			g.isOversized = false
			s.updateSegment(g)
		}
	}
}

// startProbes gives the shortest first slice of each suspended channel that is due to the fastest available worker.
func (s *Scheduler) startProbes() {
	for _, c := range s.suspendedChannels {
		g := c.latestSegment
		isDue := s.now >= c.nextProbeAt || float64(s.slotCount) > poolGrowthFactor*float64(c.poolSlotCount)
		if !isDue || g.tasks[0] == nil || g.isDelegated || g.hasProbe || len(g.attempts) > 0 || g.deadline-s.now < s.tuning.UrgentTime {
			continue
		}
		bundle := job.Bundle{SegmentID: g.SegmentID, Renditions: job.LowestRendition, Slice: media.Slice{End: 1}}
		for !g.info.IsBoundaryUsable(bundle.Slice.End) {
			bundle.Slice.End++
		}
		for w := range s.available.iterateDownward(probeBucket) {
			timeout := s.computeProbeTimeout(g, bundle.Slice, w)
			endsAt := max(w.freeAt, s.now+w.fetchTime) + timeout
			if endsAt < g.deadline { // Otherwise the deadline may end a probe that would pass.
				c.nextProbeAt, c.poolSlotCount = s.now+probeInterval, s.slotCount
			}
			a := s.startAttempt(g, assignment{Bundle: bundle, threads: 1}, w)
			a.isExploration, a.probeTimeout, a.probeEndsAt, g.hasProbe = true, timeout, endsAt, true
			break
		}
	}
}

// computeProbeTimeout returns the longest encode time of a probe for which some division of the
// lowest rendition into slices fits into the pool, and each of those slices meets the deadline on w.
func (s *Scheduler) computeProbeTimeout(g *segment, probe media.Slice, w *worker) time.Duration {
	poolSeconds := float64(s.slotCount) * max(g.info.Duration, time.Second).Seconds()
	var wholeSeconds float64 // Of the whole segment on one slot.
	for partCount := probe.End; partCount <= media.SliceUnitCount; partCount *= 2 {
		var totalShare, maxShare float64
		for start := 0; start < media.SliceUnitCount; start += partCount {
			share := g.info.ComputeDecodeShare(media.Slice{Start: start, End: start + partCount})
			totalShare, maxShare = totalShare+share, max(maxShare, share)
		}
		for threads := 1; threads <= min(w.slots, s.tuning.MaxThreads) && maxShare > 0; threads++ {
			wholeSeconds = max(wholeSeconds, s.model.speedups[threads]*min(poolSeconds/float64(threads)/totalShare, maxAttemptTime.Seconds()/maxShare))
		}
	}
	return min(max(toDuration(wholeSeconds*g.info.ComputeDecodeShare(probe)), s.heartbeatInterval), media.TargetDuration)
}
