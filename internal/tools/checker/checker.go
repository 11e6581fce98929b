// Package checker tests a recorded history against the four promises. It sees only what clients
// saw, and shares no code with the server. docs/checker.md states each rule.
//
// Events arrive in no exact order: a segment may be listed before its acknowledgement is recorded.
// So rules that compare like events run at once, and rules that combine different events run when
// the segment is settled, settleDelay after its first event.
//
// Lock order: a stripe's mutex, then any one of the others.
package checker

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	// promiseLimit bounds the listing of an entry and the acceptance of a result.
	promiseLimit = 8 * time.Second
	// appendLimit bounds the time between two appends while the source is at most maxSourceDelay late.
	appendLimit    = 6 * time.Second
	maxSourceDelay = time.Second

	// listingOffset is the time after the source's save at which an earlier result is listed.
	// Slow workers extend it by up to maxExtension.
	listingOffset = 3700 * time.Millisecond
	maxExtension  = time.Second
	// listingAllowance is how long listing a decided entry may take while no server fails.
	listingAllowance = time.Second
	// deliveryAllowance is how long a response may take from the server to the recorder. It matters
	// only if a pending request is the sole evidence that an entry was late.
	deliveryAllowance = 500 * time.Millisecond

	// maxWatermarkLag is the part of settleDelay in which the workers' events may be in transit. A longer transit postpones the settlement.
	maxWatermarkLag = 5 * time.Second

	stripeCount   = 256
	sweepInterval = 5 * time.Second
)

// Options configures a Checker.
type Options struct {
	Ladder []history.Rendition // Lowest first.
	// ReconnectWindow is the cluster's reconnect_window. The default is that of the servers.
	ReconnectWindow time.Duration
	// OnOutcome, if set, receives every saved segment, in sequence order for each channel. It is
	// called concurrently for different channels and must not call the Checker.
	OnOutcome func(history.SegmentOutcome)
}

// Checker is a history.Recorder that checks one part of a run. It needs every event of its channels.
type Checker struct {
	options Options
	// playlistNames holds the source and then the ladder. Per-playlist slices use the same indexes.
	playlistNames []string
	seed          maphash.Seed
	stripes       [stripeCount]stripe
	violations    violationLog
	faults        faultLog
	shedding      shedLog
	watermark     atomic.Int64 // The latest history.Watermark.
}

// stripe holds the channels whose names hash to it.
type stripe struct {
	mutex       sync.Mutex
	channels    map[string]*channel
	nextSweepAt time.Duration
	parsed      parsedPlaylist // Reused for every response.
	coverage    history.Coverage
}

// New returns a Checker that has seen no event.
func New(options Options) (*Checker, error) {
	if len(options.Ladder) == 0 {
		return nil, fmt.Errorf("checker Ladder has %d renditions, expected at least 1", len(options.Ladder))
	}
	options.ReconnectWindow = cmp.Or(options.ReconnectWindow, defaultReconnectWindow)
	c := &Checker{options: options, playlistNames: []string{history.SourceName}, seed: maphash.MakeSeed()}
	for _, rendition := range options.Ladder {
		if slices.Contains(c.playlistNames, rendition.Name) {
			return nil, fmt.Errorf("checker Ladder name %q repeats one of %v", rendition.Name, c.playlistNames)
		}
		c.playlistNames = append(c.playlistNames, rendition.Name)
	}
	for index := range c.stripes {
		c.stripes[index].channels = map[string]*channel{}
	}
	c.watermark.Store(int64(endOfRun - maxWatermarkLag))
	c.shedding.steps = listBoundarySteps(len(options.Ladder))
	c.shedding.boundaries = newBoundaries(len(c.shedding.steps))
	return c, nil
}

// Record implements history.Recorder. It panics if an event names a rendition that is not in the
// ladder, because ignoring the event would pass a history that was not checked.
func (c *Checker) Record(event history.Event) {
	switch event := event.(type) {
	case history.Upload:
		c.updateChannel(event.Channel, event.End, func(ch *channel) { ch.addUpload(&event) })
	case history.BroadcastEnd:
		c.updateChannel(event.Channel, event.Time, func(ch *channel) { ch.endedBroadcasts = appendBroadcast(ch.endedBroadcasts, event.Broadcast) })
	case history.PlaylistResponse:
		index := c.findPlaylist(event.Rendition)
		if event.IsVariant {
			c.updateChannel(event.Channel, event.End, func(ch *channel) { ch.addSourceVariant(&event) })
			return
		}
		c.updateChannel(event.Channel, event.End, func(ch *channel) { ch.addResponse(index, &event) })
	case history.ObjectFetch:
		c.updateChannel(event.Channel, event.End, func(ch *channel) { ch.addFetch(&event) })
	case history.JobStart:
		c.addWorkerEvent(jobKey{event.Channel, event.Sequence, c.findPlaylist(event.Rendition)}, workerEvent{start: event.Time, end: event.Time})
	case history.ResultUpload:
		c.addWorkerEvent(jobKey{event.Channel, event.Sequence, c.findPlaylist(event.Rendition)},
			workerEvent{isResult: true, hash: event.Hash, partCount: event.PartCount, start: event.Start, end: event.End, status: event.Status, isLinkImpaired: event.IsLinkImpaired})
	case history.RecordingList:
		c.updateChannel(event.Channel, 0, func(ch *channel) { ch.checkRecordings(&event) })
	case history.ServerFault:
		c.faults.add(event)
	case history.Watermark:
		c.watermark.Store(int64(event.Time))
	}
}

// GetProgress returns the counts so far.
func (c *Checker) GetProgress() history.Coverage {
	total := history.Coverage{ViolationCount: c.violations.count()}
	for index := range c.stripes {
		s := &c.stripes[index]
		s.mutex.Lock()
		total.Add(s.coverage)
		s.mutex.Unlock()
	}
	return total
}

// Finish settles all remaining segments and returns the input of Merge. No Record may follow it.
func (c *Checker) Finish() *Part {
	part := &Part{Version: partVersion, PlaylistNames: c.playlistNames}
	for index := range c.stripes {
		s := &c.stripes[index]
		s.mutex.Lock()
		for _, ch := range s.channels {
			ch.settleSegments(endOfRun)
		}
		s.mutex.Unlock()
	}
	part.Verdict = history.Verdict{Violations: c.violations.violations, KindCounts: c.violations.kindCounts, Coverage: c.GetProgress()}
	part.Boundaries = c.shedding.boundaries
	return part
}

func (c *Checker) findPlaylist(name string) int {
	index := slices.Index(c.playlistNames, name)
	if index < 0 {
		panic(fmt.Sprintf("checker: event has rendition %q, expected one of %v", name, c.playlistNames))
	}
	return index
}

// updateChannel applies an event that ended at now. Event times are the checker's only clock, so a
// replay reaches the verdict of the live run.
func (c *Checker) updateChannel(name string, now time.Duration, update func(*channel)) {
	s := &c.stripes[hashName(name)%stripeCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ch := s.channels[name]
	if ch == nil {
		ch = newChannel(c, s, name)
		s.channels[name] = ch
	}
	update(ch)
	if now = min(now, time.Duration(c.watermark.Load())+maxWatermarkLag); now >= s.nextSweepAt {
		s.nextSweepAt = now + sweepInterval
		for _, ch := range s.channels {
			ch.settleSegments(now)
			ch.evictState(now)
		}
	}
}

// hashName is 32-bit FNV-1a. Unlike maphash it has no random seed, so a replay sweeps each stripe
// at the same events as the live run.
func hashName(name string) uint32 {
	hash := uint32(2166136261)
	for index := range len(name) {
		hash = (hash ^ uint32(name[index])) * 16777619
	}
	return hash
}
