package checker

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	// settleDelay is longer than any interval between the events of one segment in a correct run,
	// apart from late workers and viewers, whose events are checked as they arrive.
	settleDelay = 30 * time.Second
	// A settled segment is kept until it is keptSegmentCount behind the newest settled one, or for
	// stateLifetime, which is longer than the default retention.
	keptSegmentCount = 8
	stateLifetime    = 150 * time.Second
	endOfRun         = time.Duration(math.MaxInt64)

	sourceIndex = 0
)

// channel is everything known about one channel. Its stripe's mutex guards it.
type channel struct {
	checker *Checker
	stripe  *stripe
	name    string

	playlists     []playlistState
	segments      map[int64]*segment
	uploads       []*upload
	uploadedParts map[uploadKey]*uploadedParts
	listedParts   map[entryKey]*listedParts
	// hasPartJobs is set once a rendition has shown a part. Its segments whose source has parts are then checked by parts.
	hasPartJobs bool
	objects     map[uint64]*object // By the hash of the path.
	// pathHashes is a ring of the latest published paths; pathCount counts all of them.
	pathHashes []uint64
	pathCount  int

	endedBroadcasts   []string // The latest ones that their publisher ended.
	earlierBroadcasts []string // The latest ones that another followed in the playlist.
	settledBelow      int64
	previous          *segment // The newest settled segment that has an upload.
	shedRuns          []shedRun
	recordedUploads   map[int64]recordedUpload // By sequence number.
	nextEvictionAt    time.Duration
}

// segment is one sequence number of a channel.
type segment struct {
	sequence    int64
	firstSeenAt time.Duration
	upload      *upload
	entries     []entry // By playlist index.
	// shortWindowAt is the time of a response that began with this segment and had too few entries.
	shortWindowAt time.Duration
	// hasVariantParts is set at the settlement if the renditions were decided part by part.
	hasVariantParts bool
}

// entry is one segment in one playlist.
type entry struct {
	listing
	uriHash, pathHash     uint64
	duration              time.Duration
	discontinuitySequence int64
	dateHash              uint64
	workerEvents          []workerEvent
	publishedShare        float64 // As in history.EntryOutcome.
}

// listing bounds the time at which an entry was appended.
type listing struct {
	state history.State
	// listedAt is the earliest end of a response with the entry.
	listedAt time.Duration
	absence
}

// absence is evidence that an entry was not listed yet.
type absence struct {
	// absentAt is the latest start of a request whose response ended before the entry.
	absentAt time.Duration
	// From polledFrom on, requests followed one another without a break. At unavailableAt a healthy
	// server was still refusing or holding one of them.
	polledFrom, unavailableAt time.Duration
}

// findLateness returns a time after limit at which the entry was not listed, or 0 if there is none.
// isConclusive is false if the entry was not seen by limit either.
func (l listing) findLateness(limit time.Duration) (absentAt time.Duration, isConclusive bool) {
	switch {
	case l.state != history.Unobserved && l.listedAt <= limit:
		return 0, true
	case l.absentAt > limit:
		return l.absentAt, true
	case l.polledFrom <= limit && l.unavailableAt > limit:
		return l.unavailableAt, true
	}
	return 0, false
}

func newChannel(c *Checker, s *stripe, name string) *channel {
	return &channel{
		checker:       c,
		stripe:        s,
		name:          name,
		playlists:     make([]playlistState, len(c.playlistNames)),
		segments:      map[int64]*segment{},
		uploadedParts: map[uploadKey]*uploadedParts{},
		listedParts:   map[entryKey]*listedParts{},
		objects:       map[uint64]*object{},
		shedRuns:      make([]shedRun, len(c.shedding.steps)),
	}
}

func (ch *channel) reportViolation(k kind, index int, sequence int64, at time.Duration, format string, arguments ...any) {
	ch.checker.violations.add(k, location{ch.name, ch.checker.playlistNames[index], sequence}, at, format, arguments...)
}

// ensureSegment returns nil if the sequence number was settled and is no longer kept.
func (ch *channel) ensureSegment(sequence int64, now time.Duration) *segment {
	s := ch.segments[sequence]
	if s == nil && sequence >= ch.settledBelow {
		s = &segment{sequence: sequence, firstSeenAt: now, entries: make([]entry, len(ch.playlists))}
		ch.segments[sequence] = s
	}
	return s
}

func (ch *channel) settleSegments(now time.Duration) {
	for _, sequence := range slices.Sorted(maps.Keys(ch.segments)) {
		s := ch.segments[sequence]
		if sequence < ch.settledBelow {
			continue
		}
		if now-s.firstSeenAt < settleDelay {
			return
		}
		ch.settleSegment(s, now == endOfRun)
		ch.settledBelow = sequence + 1
	}
}

func (ch *channel) settleSegment(s *segment, isEndOfRun bool) {
	for index := range s.entries {
		if e, p := &s.entries[index], &ch.playlists[index]; e.state == history.Unobserved && s.sequence >= p.nextSequence {
			e.absence = p.nextAbsence
		}
	}
	if s.upload == nil {
		ch.matchUnacknowledgedUpload(s, isEndOfRun)
	}
	ch.checkEntriesMatch(s)
	if s.hasVariantParts = ch.hasVariantParts(s); !s.hasVariantParts {
		ch.checkFallbacks(s)
	}
	ch.checkShedOrder(s)
	ch.checkConcatenations(s)
	if s.upload == nil {
		return
	}
	ch.checkSource(s)
	ch.checkParts(s)
	ch.checkVariantParts(s)
	ch.checkWindow(s)
	ch.checkObjects(s)
	ch.checkRenditionEntries(s)
	ch.checkAppendIntervals(s)
	ch.addShedObservation(s)
	ch.stripe.coverage.SegmentCount++
	if onOutcome := ch.checker.options.OnOutcome; onOutcome != nil {
		onOutcome(ch.buildOutcome(s))
	}
	ch.previous = s
}

func (ch *channel) buildOutcome(s *segment) history.SegmentOutcome {
	outcome := history.SegmentOutcome{
		Channel:    ch.name,
		Sequence:   s.sequence,
		Duration:   s.upload.duration,
		UploadedAt: s.upload.uploadedAt,
		SavedAt:    s.getSavedBy(),
		ListedAt:   s.entries[sourceIndex].listedAt,
		Entries:    make([]history.EntryOutcome, s.countApplicable()),
	}
	for index := range outcome.Entries {
		e := &s.entries[index+1]
		outcome.Entries[index] = history.EntryOutcome{State: e.state, Pixels: s.upload.pixels[index], ListedAt: e.listedAt, PublishedShare: e.publishedShare}
		if accepted := slices.IndexFunc(e.workerEvents, workerEvent.isAccepted); accepted >= 0 {
			outcome.Entries[index].ResultAt = e.workerEvents[accepted].start
		}
		for _, event := range e.workerEvents {
			if assignedAt := &outcome.Entries[index].AssignedAt; !event.isResult && (*assignedAt == 0 || event.start < *assignedAt) {
				*assignedAt = event.start
			}
		}
	}
	return outcome
}

// countApplicable returns the number of renditions that apply to the segment's source.
func (s *segment) countApplicable() int { return min(len(s.upload.pixels), len(s.entries)-1) }

// getSavedBy returns the latest time at which the segment can have been saved.
func (s *segment) getSavedBy() time.Duration {
	savedBy := s.upload.acknowledgedAt
	if source := &s.entries[sourceIndex]; source.state != history.Unobserved && (savedBy == 0 || source.listedAt < savedBy) {
		savedBy = source.listedAt
	}
	return savedBy
}

func (ch *channel) evictState(now time.Duration) {
	maps.DeleteFunc(ch.segments, func(sequence int64, s *segment) bool {
		return sequence < ch.settledBelow-keptSegmentCount || (sequence < ch.settledBelow && now-s.firstSeenAt > stateLifetime)
	})
	ch.uploads = slices.DeleteFunc(ch.uploads, func(u *upload) bool {
		if u.hasSequence {
			return ch.segments[u.sequence] == nil
		}
		return now-u.latestEnd > stateLifetime
	})
	maps.DeleteFunc(ch.listedParts, func(key entryKey, _ *listedParts) bool { return key.sequence < ch.settledBelow-keptSegmentCount })
	if now >= ch.nextEvictionAt {
		maps.DeleteFunc(ch.uploadedParts, func(_ uploadKey, u *uploadedParts) bool { return now-u.latestEnd > stateLifetime })
		ch.nextEvictionAt = now + settleDelay
		maps.DeleteFunc(ch.objects, func(_ uint64, o *object) bool { return now-o.firstSeenAt > stateLifetime })
	}
}
