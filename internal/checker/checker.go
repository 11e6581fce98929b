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
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/history"
)

const (
	// promiseLimit bounds both the listing of a source segment and the acceptance of a result.
	promiseLimit = 8 * time.Second

	stripeCount   = 256
	sweepInterval = 5 * time.Second
)

// Options configures a Checker.
type Options struct {
	Ladder []history.Rendition // Lowest first.
	// OnOutcome, if set, receives every saved segment, in sequence order for each channel. It is
	// called concurrently for different channels and must not call the Checker.
	OnOutcome func(history.SegmentOutcome)
	// ListingAllowance is how long listing a decided entry may take while no server fails. Default 1 s.
	ListingAllowance time.Duration
	// DeliveryAllowance is how long a response may take from the server to the recorder. It matters
	// only if a pending request is the sole evidence that an entry was late. Default 500 ms.
	DeliveryAllowance time.Duration
	// IsSplit is set if other parts of the run record worker events for this part's channels. Those
	// events and the entries that they refer to are then kept for Merge, about 150 bytes per job.
	IsSplit bool
	// SplitSampleDivisor limits that to one channel in SplitSampleDivisor. For the other channels,
	// only this part's worker events are checked. All parts use the same value. Default 1.
	SplitSampleDivisor int
}

// Checker is a history.Recorder that checks one part of a run.
type Checker struct {
	options Options
	// playlistNames holds the source and then the ladder. Per-playlist slices use the same indexes.
	playlistNames []string
	seed          maphash.Seed
	stripes       [stripeCount]stripe
	violations    violationLog
	faults        faultLog
	shedding      shedLog
}

// stripe holds the channels whose names hash to it.
type stripe struct {
	mutex       sync.Mutex
	channels    map[string]*channel
	nextSweepAt time.Duration
	parsed      parsedPlaylist // Reused for every response.
	coverage    history.Coverage
	deferredJobs
}

// New returns a Checker that has seen no event.
func New(options Options) (*Checker, error) {
	if len(options.Ladder) == 0 {
		return nil, fmt.Errorf("checker Ladder has %d renditions, expected at least 1", len(options.Ladder))
	}
	if options.ListingAllowance <= 0 {
		options.ListingAllowance = time.Second
	}
	if options.DeliveryAllowance <= 0 {
		options.DeliveryAllowance = 500 * time.Millisecond
	}
	options.SplitSampleDivisor = max(options.SplitSampleDivisor, 1)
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
	c.shedding.boundaries = newBoundaries(len(options.Ladder))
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
		c.updateChannel(event.Channel, event.End, func(ch *channel) { ch.addResponse(index, &event) })
	case history.ObjectFetch:
		c.updateChannel(event.Channel, event.End, func(ch *channel) { ch.addFetch(&event) })
	case history.JobStart:
		c.addWorkerEvent(JobKey{event.Channel, event.Sequence, c.findPlaylist(event.Rendition)}, WorkerEvent{Start: event.Time, End: event.Time})
	case history.ResultUpload:
		c.addWorkerEvent(JobKey{event.Channel, event.Sequence, c.findPlaylist(event.Rendition)},
			WorkerEvent{IsResult: true, Hash: event.Hash, Start: event.Start, End: event.End, Status: event.Status})
	case history.ServerFault:
		c.faults.add(event)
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
	part := &Part{Version: partVersion, PlaylistNames: c.playlistNames, ListingAllowance: c.options.ListingAllowance}
	for index := range c.stripes {
		s := &c.stripes[index]
		s.mutex.Lock()
		for _, ch := range s.channels {
			ch.settleSegments(endOfRun)
		}
		part.Entries = append(part.Entries, s.Entries...)
		part.WorkerEvents = append(part.WorkerEvents, s.WorkerEvents...)
		s.mutex.Unlock()
	}
	part.Verdict = history.Verdict{Violations: c.violations.violations, KindCounts: c.violations.kindCounts, Coverage: c.GetProgress()}
	part.Faults = c.faults.getFaults()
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
	if now >= s.nextSweepAt {
		s.nextSweepAt = now + sweepInterval
		for _, ch := range s.channels {
			ch.settleSegments(now)
			ch.evictState(now)
		}
	}
}

// hashName is 32-bit FNV-1a, which unlike maphash is the same in every part.
func hashName(name string) uint32 {
	hash := uint32(2166136261)
	for index := range len(name) {
		hash = (hash ^ uint32(name[index])) * 16777619
	}
	return hash
}
