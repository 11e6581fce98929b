package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The jobs of a segment whose renditions have parts are leased as streams. Each saved part of each job is, in this order:
//
//	missing  No reliable stream will deliver it. The feed is then queued, and streammatch.go finds a worker.
//	covered  A stream has it in its range.
//	settled  It is delivered or overdue, and needs no worker any more.

// maxLostStreamCount bounds the work that one segment can consume without results.
const maxLostStreamCount = 2 * media.SliceUnitCount

// feed is the scheduler's state of one job.Feed.
type feed struct {
	job.Feed
	content *contentCost
	// previous is the channel's preceding segment, whose workers and keyframes this one probably has too. It may be nil.
	previous *feed
	streams  []*stream
	// decodeWork and encodeWork, by ladder index, are the work of one second of this content.
	decodeWork float64
	encodeWork [media.MaxRenditionCount]float64
	// settled and missing are by ladder index. missing includes the parts that are not saved. Feed.Taken is kept apart
	// from settled, because a new owner lacks the results that other schedulers gave its predecessor.
	settled, missing job.PartMasks
	// pending jobs miss a part that is due.
	pending job.RenditionSet
	// overdueCount is the number of leading parts that no result can reach in time.
	overdueCount int

	fedAt, pendingAt, retryAt time.Duration
	failedWorkers             []WorkerID
	lostCount                 int
	hasInputError             bool
	// isLowestAbandoned is set from a part of the lowest rendition that found no worker to its next stream, and isSurplus by reviewSurplus.
	isLowestAbandoned, isSurplus bool
	hasNext                      bool // The channel has a later feed.
	isQueued                     bool
}

// FeedSegment opens or updates the jobs of a segment with parts. It ignores a feed that is older than the previous one.
// No call closes them: they end with their last deadline, or when no further part arrives.
func (s *Scheduler) FeedSegment(now time.Duration, update job.Feed) {
	s.advanceClock(now)
	f := s.feeds[update.SegmentID]
	if f == nil {
		f = &feed{previous: s.feeds[job.SegmentID{Channel: update.Channel, Sequence: update.Sequence - 1}]}
		if f.previous != nil {
			f.previous.hasNext, f.isSurplus = true, f.previous.isSurplus
		}
		s.feeds[update.SegmentID], s.feedList = f, append(s.feedList, f)
		s.counters.AddedJobs += uint64(len(update.Outputs))
	} else if update.Precedes(&f.Feed) {
		return
	}
	if len(update.Parts) > len(f.Parts) {
		f.fedAt = s.now
	}
	f.Feed, f.content, f.retryAt = update, s.model.useContent(s.now, update.Channel), 0
	s.estimateFeedWork(f)
	for _, st := range slices.Backward(f.streams) {
		if f.IsComplete && st.nextIndex >= len(f.Parts) && st.needed != 0 {
			s.cancelStream(st)
		} else {
			s.updateWorkerLoad(st.worker)
		}
	}
	s.updateFeed(f)
}

// DropFeed cancels the streams of a segment that another server schedules from now on.
func (s *Scheduler) DropFeed(now time.Duration, id job.SegmentID) {
	s.advanceClock(now)
	if f := s.feeds[id]; f != nil {
		f.overdueCount = media.MaxPartCount
		for _, st := range slices.Backward(f.streams) {
			s.cancelStream(st)
		}
		s.updateFeed(f)
		delete(s.feeds, id)
	}
}

// HasFeed reports whether a segment's parts may still need a stream.
func (s *Scheduler) HasFeed(id job.SegmentID) bool { return s.feeds[id] != nil }

// getPartDuration returns the mean duration of the saved parts.
func (f *feed) getPartDuration() time.Duration {
	return max(f.Info.Duration/time.Duration(len(f.Parts)), TickInterval)
}

// estimatePartCount returns the number of parts that the complete segment will have.
func (f *feed) estimatePartCount() int {
	if duration := f.getPartDuration(); !f.IsComplete {
		return max(len(f.Parts)+1, int((media.TargetDuration+duration/2)/duration))
	}
	return len(f.Parts)
}

// getSaveTime returns about when a part was saved, or when the newest one was if it is not.
func (f *feed) getSaveTime(index int) time.Duration {
	if index >= len(f.Parts) {
		return f.fedAt
	}
	return min(f.fedAt, f.Deadlines[index]-job.PartResultTimeout-f.Extension)
}

// getCutoff returns the instant after which a saved part of the renditions is of no use.
func (f *feed) getCutoff(index int, renditions job.RenditionSet) time.Duration {
	cutoff := f.Deadlines[index]
	if index == len(f.Parts)-1 && !f.IsComplete {
		cutoff += job.MaxSourceStall
	}
	if renditions.Contains(0) {
		cutoff += job.LowestPartGrace
	}
	return cutoff
}

// isDue reports whether a missing part needs its stream now. One inside a GOP is leased a part early, to decode its preroll meanwhile.
// That excludes a feed whose parts are all overdue, because reviewFeeds removes it.
func (s *Scheduler) isDue(f *feed, index int) bool {
	return index < len(f.Parts) || index == len(f.Parts) && !f.IsComplete && f.overdueCount < index && s.now-f.fedAt < job.PartResultTimeout &&
		s.model.costs[decodeIndex] > minEncodeCost && f.estimatePreroll(index) > cutSeconds
}

// updateFeed derives the missing parts again. Every change to a feed or its streams ends with a call to it.
func (s *Scheduler) updateFeed(f *feed) {
	f.pending = 0
	for rendition := range f.Outputs {
		missing := ^(f.settled[rendition] | f.Taken[rendition] | job.NewPartMask(0, f.overdueCount))
		for _, st := range f.streams {
			if st.needed.Contains(rendition) && st.worker.liveness == responsive && (!st.isLate || rendition > 0) {
				missing &^= job.NewPartMask(st.nextIndex, st.EndIndex)
			}
		}
		if f.missing[rendition] = missing; s.isDue(f, missing.GetFirst()) && f.lostCount < maxLostStreamCount {
			f.pending |= job.NewRenditionSet(rendition)
		}
	}
	if f.pending != 0 && !f.isQueued {
		f.isQueued, f.pendingAt, s.feedQueue = true, s.now, append(s.feedQueue, f)
	}
}

// reviewFeeds applies the passage of time. It is called by each sweep, and takes constant time for each stream.
func (s *Scheduler) reviewFeeds() {
	s.feedList = slices.DeleteFunc(s.feedList, func(f *feed) bool {
		for _, st := range slices.Backward(f.streams) {
			s.reviewStream(st)
		}
		for f.overdueCount < len(f.Parts) && s.now >= f.getCutoff(f.overdueCount, job.LowestRendition) {
			for rendition := range f.Outputs {
				s.abandonPart(f, rendition, f.overdueCount)
			}
			f.overdueCount++
			s.updateFeed(f)
		}
		isExpired := f.overdueCount >= len(f.Parts) && len(f.streams) == 0
		if isExpired && s.feeds[f.SegmentID] == f {
			delete(s.feeds, f.SegmentID)
		}
		if isExpired {
			f.previous = nil
		}
		return isExpired
	})
}

// abandonPart settles a part without a result. Beside idle slots, shedding would not have saved it.
func (s *Scheduler) abandonPart(f *feed, rendition, index int) {
	part := job.NewPartMask(index, index+1)
	if (f.settled[rendition]|f.Taken[rendition])&part == 0 && !s.hasIdleSlots && !f.hasInputError {
		work := s.estimateDemand(f, job.NewRenditionSet(rendition)) * f.Parts[index].Duration.Seconds()
		if s.missedWork += work; f.lostCount == 0 {
			s.abandonedWork += work
		}
	}
	f.settled[rendition] |= part
}

// estimateDemand returns the work per second of media with which shedding counts the renditions.
func (s *Scheduler) estimateDemand(f *feed, renditions job.RenditionSet) (work float64) {
	for rendition := range renditions.All() {
		work += s.model.costs.estimateJobWork(&f.Info, rendition, f.Outputs[rendition])
	}
	return work / f.Info.Duration.Seconds()
}

// measureUsage returns what one second of the renditions' stream uses.
func (f *feed) measureUsage(renditions job.RenditionSet) (u usage) {
	u.addSlice(&f.Info, wholeSegment)
	for rendition := range renditions.All() {
		u.addOutput(f.Outputs[rendition], media.FrameRange{End: f.Info.FrameCount})
	}
	for index := range u {
		u[index] /= f.Info.Duration.Seconds()
	}
	return u
}

// estimateFeedWork follows a change of the feed or of the costs.
func (s *Scheduler) estimateFeedWork(f *feed) {
	u := f.measureUsage(0)
	f.decodeWork = s.model.costs.computeWork(&u) * f.content.factor
	for rendition, output := range f.Outputs {
		u = usage{}
		u.addOutput(output, media.FrameRange{End: f.Info.FrameCount})
		f.encodeWork[rendition] = s.model.costs.computeWork(&u) * f.content.factor / f.Info.Duration.Seconds()
	}
}

// sumWork returns the work of one second of the renditions' stream.
func (f *feed) sumWork(renditions job.RenditionSet) float64 {
	work := f.decodeWork
	for rendition := range renditions.All() {
		work += f.encodeWork[rendition]
	}
	return work
}

// estimatePreroll returns the seconds that a stream decodes before a part. The keyframes of the parts that are not
// saved are assumed to be the previous segment's.
func (f *feed) estimatePreroll(index int) float64 {
	info := &f.Info
	if index >= len(f.Parts) && f.previous != nil && !info.Dependent {
		info = &f.previous.Info
	}
	start := float64(index) * f.getPartDuration().Seconds()
	preroll := start + float64(f.PrerollFrameCount)/f.Info.FrameRate
	for _, keyframe := range info.Keyframes {
		if distance := start - (float64(keyframe)-0.5)/info.FrameRate; keyframe > 0 && distance >= 0 {
			preroll = distance
		}
	}
	return preroll
}

// addFeedLoad adds the jobs with parts to a load.
func (s *Scheduler) addFeedLoad(load *Load) {
	load.Streams = s.measureStreamSupply()
	for _, f := range s.feedList {
		if !f.IsComplete {
			load.OpenJobCount += len(f.Outputs)
		}
		if f.pending != 0 && !s.hasIdleSlots {
			load.QueuedJobCount += f.pending.Count()
			load.Backlog += s.estimateDemand(f, f.pending) * media.TargetDuration.Seconds()
		}
	}
}
