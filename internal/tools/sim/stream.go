package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// feed is the dispatcher's state of a segment whose jobs are fed parts.
type feed struct {
	job.Feed
	streams []*stream // Ended ones included, whose results a new owner may lack.
}

// stream is one job.Stream at its server. It ends with its connection.
type stream struct {
	job.Stream
	feed       *feed
	connection *connection
	encode     *streamEncode // Belongs to the worker.
	attemptID  uint64
	// sentEnd follows the last part that was sent, and deliveredCount counts those that the scheduler has taken.
	sentEnd, deliveredCount int
	taken                   job.RenditionSet // Of the latest of them.
	hasSentLast, isEnded    bool
}

// feedSegment passes the saved parts of an owned segment to the scheduler of this server or of its delegate.
func (v *server) feedSegment(update job.Feed) {
	if delegate := v.delegate; delegate != nil {
		v.deferToBarrier(func() { delegate.updateFeed(update) })
	} else {
		v.updateFeed(update)
	}
}

// recallFeeds follows a change of the delegate. It runs at a barrier.
func (v *server) recallFeeds() {
	for _, c := range v.sim.channels {
		if c.hasParts() && c.getOwner() == v {
			v.dropFeeds(c)
			c.feedOpenSegments()
		}
	}
}

// dropFeeds ends the streams of a channel that another server schedules from now on. It runs at a barrier.
func (v *server) dropFeeds(c *simulatedChannel) {
	for _, update := range c.log.ListFeeds() {
		v.scheduler.DropFeed(v.now, update.SegmentID)
	}
}

func (v *server) updateFeed(update job.Feed) {
	f := v.feeds[update.SegmentID]
	if f == nil {
		f = new(feed)
		v.feeds[update.SegmentID] = f
	} else if update.Precedes(&f.Feed) {
		return
	}
	hasNewOwner := update.Epoch != f.Epoch
	f.Feed = update
	v.scheduler.FeedSegment(v.now, update)
	for _, s := range f.streams {
		if hasNewOwner && s.deliveredCount > 0 {
			s.offerResults()
		}
		if !s.isEnded {
			s.sendParts()
		}
	}
}

func (v *server) removeExpiredFeeds() {
	maps.DeleteFunc(v.feeds, func(id job.SegmentID, _ *feed) bool { return !v.scheduler.HasFeed(id) })
}

func (v *server) applyStreamAction(action scheduler.Action) {
	f := v.feeds[action.Stream.SegmentID]
	if f == nil {
		return
	} else if action.Kind == scheduler.ActionStartStream {
		v.startStream(f, action)
		return
	}
	index := slices.IndexFunc(f.streams, func(s *stream) bool { return s.ID == action.Stream.ID && !s.isEnded })
	if index < 0 {
		return
	}
	s := f.streams[index]
	if s.EndIndex = action.Stream.EndIndex; action.Kind == scheduler.ActionShortenStream {
		s.sendParts()
	} else {
		s.end()
	}
}

func (v *server) startStream(f *feed, action scheduler.Action) {
	s := &stream{Stream: action.Stream, feed: f, connection: v.sim.getConnection(action.Worker), attemptID: v.random.Uint64()}
	partFrameCount := f.Info.FrameCount / len(f.Parts)
	for _, keyframe := range f.Info.Keyframes {
		if int(keyframe) <= s.FirstIndex*partFrameCount {
			s.sentEnd = max(s.sentEnd, int(keyframe)/partFrameCount)
		}
	}
	s.encode, f.streams = v.newStreamEncode(s), append(f.streams, s)
	v.statistics.attemptCount++
	s.sendParts()
}

func (s *stream) sendParts() {
	c, endIndex := s.connection, s.EndIndex
	if s.feed.IsComplete {
		endIndex = min(endIndex, len(s.feed.Parts))
	}
	for ; s.sentEnd < min(endIndex, len(s.feed.Parts)); s.sentEnd++ {
		index, size := s.sentEnd, s.feed.Parts[s.sentEnd].Size
		c.server.statistics.fetchCount += 1.0 / partCount
		c.sendToWorker(func(w *worker) { w.receivePart(s.encode, index, size) })
	}
	if s.sentEnd >= endIndex && !s.hasSentLast {
		s.hasSentLast = true
		c.sendToWorker(func(w *worker) { w.receivePart(s.encode, media.MaxPartCount, 0) })
	}
}

func (s *stream) end() {
	s.isEnded = true
	s.connection.sendToWorker(func(w *worker) { w.cancelStream(s.encode) })
}

// receiveResult stores the next part, and offers it to the owner.
func (s *stream) receiveResult(busyTime time.Duration) {
	v := s.connection.server
	taken := v.scheduler.RecordStreamPart(v.now, s.ID, busyTime)
	if !v.scheduler.IsStreaming(s.ID) {
		s.end()
	}
	if taken != 0 {
		s.taken, s.deliveredCount = taken, s.deliveredCount+1
		v.runOnCPU(nil, v.sim.Parameters.CPU.PartResult, s.offerResults)
	}
}

// offerResults is lost if the owner has failed. Its successor's feed causes another.
func (s *stream) offerResults() {
	v, offered, epoch := s.connection.server, s.Stream, s.feed.Epoch
	channel, storedAt := v.sim.channelsByID[s.Channel], v.now+v.drawServiceTime(v.sim.model.StoreTime)
	offered.Renditions, offered.EndIndex = s.taken, s.FirstIndex+s.deliveredCount
	offer := func() {
		if !channel.getOwner().isRunning || epoch != channel.epoch {
			return
		}
		if offered.Renditions = channel.offerPartResults(offered, s.attemptID); offered.Renditions != 0 {
			taken := channel.log.ListTakenParts(offered.Sequence)
			channel.home.deferToBarrier(func() { v.scheduler.RefuseStream(v.now, offered, taken) })
		}
	}
	if channel.home == v.partition {
		channel.scheduleEvent(storedAt, offer)
	} else {
		v.deferToBarrier(func() { channel.scheduleEvent(storedAt, offer) })
	}
}
