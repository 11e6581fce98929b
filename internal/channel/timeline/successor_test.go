package timeline

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// randomHistory drives one channel with random requests, and records every answer.
type randomHistory struct {
	*owner
	random   *rand.Rand
	answers  []string
	instants []time.Duration // By revision.
	log      []loggedRecord

	broadcastCount int
	current        Source // Has the fields that the newest broadcast repeats in each segment.
	nextIndex      int64
}

type loggedRecord struct {
	data     []byte
	revision int64
}

func newRandomHistory(t *testing.T, seed uint64) *randomHistory {
	h := &randomHistory{owner: newOwner(t), random: rand.New(rand.NewPCG(seed, 0))}
	if seed%2 == 0 {
		h.obstacle = job.NoObstacle
	}
	h.onRecord = func(record *Record) {
		h.dateRevisions()
		h.log = append(h.log, loggedRecord{wire.Append(nil, wire.LatestVersion, record), h.revision})
		if record.Kind != KindDue { // It also serves to wake requests.
			h.recordAnswer("record", record.Kind, record.Sequence, record.Rendition)
		}
	}
	return h
}

func (h *randomHistory) recordAnswer(values ...any) {
	h.answers = append(h.answers, fmt.Sprint(h.now-time.Hour, " ", values))
}

func (h *randomHistory) dateRevisions() {
	for int64(len(h.instants)) <= h.revision {
		h.instants = append(h.instants, h.now)
	}
}

func (h *randomHistory) passTime(duration time.Duration) {
	for range duration / commitInterval {
		h.dateRevisions()
		h.advanceAndSeal(commitInterval)
	}
}

func (h *randomHistory) sendSource(source Source) error {
	receipt, err := h.upload(source, 2)
	for ; errors.Is(err, ErrSealing); receipt, err = h.upload(source, 2) {
		h.passTime(commitInterval)
	}
	h.recordAnswer("upload", source.Broadcast, source.Index, receipt, err)
	return err
}

// newNextSource returns the segment at index with partCount parts, or without parts if that is 0.
func (h *randomHistory) newNextSource(index int64, partCount int) Source {
	source := h.newSource(h.current.Broadcast, index)
	if partCount > 0 {
		source = h.newPartSource(h.current.Broadcast, index, partCount)
		source.Object.Tail.Size = 1
	}
	source.Epoch, source.HasSession, source.LatencyMode, source.IsTakeover = h.current.Epoch, h.current.HasSession, h.current.LatencyMode, h.current.IsTakeover
	if h.random.IntN(2) == 0 {
		source.NextLadder = lowestAndAudio
	}
	return source
}

func (h *randomHistory) startBroadcast() {
	previous := h.current
	h.broadcastCount++
	h.current = Source{Broadcast: fmt.Sprint("b", h.broadcastCount), IsTakeover: h.random.IntN(4) == 0}
	partCount := h.random.IntN(2) * 8
	if partCount > 0 {
		h.current.LatencyMode = channel.LatencyLow
	}
	if h.random.IntN(4) == 0 {
		records, err := h.ProposeSession(Session{Broadcast: h.current.Broadcast, LatencyMode: h.current.LatencyMode}, false, h.now)
		h.commit(records)
		h.recordAnswer("session", err)
		h.current.Epoch, h.current.HasSession = h.GetEpoch(h.current.Broadcast), true
	}
	if h.sendSource(h.newNextSource(0, partCount)) == nil {
		h.nextIndex = 1
	} else {
		h.current = previous
	}
}

func (h *randomHistory) continueBroadcast() {
	partCount := 0
	if h.open != nil {
		partCount = min(8, len(h.open.Parts)+1+h.random.IntN(4))
	} else if h.current.LatencyMode == channel.LatencyLow {
		partCount = 1 + h.random.IntN(8)
	}
	source := h.newNextSource(h.nextIndex, partCount)
	source.Info.Dependent = h.open == nil && h.random.IntN(3) == 0 || h.open != nil && h.open.Info.Dependent
	err := h.sendSource(source)
	if conflict, isConflict := errors.AsType[*IndexConflictError](err); isConflict {
		h.nextIndex = conflict.ExpectedIndex
	} else if err == nil && !source.IsOpen || errors.Is(err, ErrPrerollExpired) || errors.Is(err, ErrIndexExpired) {
		h.nextIndex++
	}
}

func (h *randomHistory) endBroadcast(name string) {
	for !h.PrepareClose(name) {
		h.passTime(commitInterval)
	}
	records, err := h.ProposeClose(name)
	h.commit(records)
	h.recordAnswer("end", name, err)
}

func (h *randomHistory) runEvent() {
	switch draw := h.random.IntN(20); {
	case draw < 3 || h.current.Broadcast == "":
		h.startBroadcast()
	case draw < 12:
		h.continueBroadcast()
	case draw < 14:
		h.endBroadcast(fmt.Sprint("b", h.broadcastCount-h.random.IntN(3)))
	case draw < 16:
		h.recordAnswer("result", h.deliver(h.GetNextSequence()-1, 0))
	case draw < 17:
		h.passTime(time.Duration(h.random.Int64N(int64(40 * time.Second))))
	}
	h.passTime(commitInterval + time.Duration(h.random.Int64N(int64([]time.Duration{time.Second, 8 * time.Second}[h.random.IntN(2)]))))
}

func (h *randomHistory) readChannel() {
	description := h.Describe()
	h.recordAnswer("state", description.Live, description.Segments, description.NewestEpoch, *description.Ladder, fmt.Sprint(h.MeasureHealth(h.now)), h.FindOldestRevision(h.revision))
	for _, window := range append([]*Channel{h.Channel}, h.endedWindows...) {
		for rendition := SourceIndex; rendition <= 0 && !window.IsOffline(); rendition++ {
			p := window.GetPartPlaylist(rendition, 0)
			p.View = ViewFilled
			h.recordAnswer("playlist", p.IsReady(), string(RenderPlaylist(p)))
		}
	}
}

// findInstant is exact.
func (h *randomHistory) findInstant(revision int64) (time.Duration, bool) {
	if revision >= int64(len(h.instants)) {
		return h.now, true
	}
	return h.instants[revision], true
}

// reload replaces the channel as a new owner does.
func (h *randomHistory) reload(usesSnapshot bool) {
	successor := NewChannel(h.settings, 1)
	if usesSnapshot {
		require.NoError(h.t, wire.Decode(wire.Append(nil, wire.LatestVersion, h.Channel), wire.LatestVersion, successor))
	} else {
		for _, logged := range h.log {
			var record Record
			require.NoError(h.t, wire.Decode(logged.data, wire.LatestVersion, &record))
			require.NoError(h.t, successor.Apply(&record, Commit{Revision: logged.revision}))
		}
	}
	successor.Recover(h.now, false, h.findInstant)
	successor.ResumeSilence(h.now, timing.Failover, func(revision int64) time.Duration {
		instant, _ := h.findInstant(revision)
		return h.now - instant
	})
	for _, s := range h.segments { // A worker repeats a result until it is committed.
		if e := s.entries[0]; e.state == decided && e.hasResult() {
			require.NoError(h.t, successor.AcceptResult(job.Result{ID: job.ID{Channel: 1, Sequence: s.sequence}, Object: e.object}, h.now))
		}
	}
	h.Channel = successor
}

// grantTakeoverGrace keeps the channel, and changes only what a takeover is meant to: each of these gives a client more time.
func (h *randomHistory) grantTakeoverGrace() {
	c, now := h.Channel, h.now
	c.trimmableAt, c.wakeAt, c.mediaClock, c.initialLead = now+reloadGrace, 0, now-maxBacklog, 0
	for _, s := range c.segments {
		s.savedAtError = min(now-s.savedAt, maxSavedAtError)
	}
	c.recoverListingTimes(now, h.findInstant)
	for sequence := c.firstSequence; sequence <= c.GetNextSequence(); sequence++ {
		if source := c.findSourceRecord(sequence); source != nil && source.variants != nil {
			source.recoverPartDeadlines(now, false, h.findInstant)
		}
	}
	if c.sessions.restartTimeouts(now); !c.sessions.incumbent.IsStream && now-c.activeAt >= segmentTimeout+timing.Failover {
		c.sessions.incumbent.progressedAt = c.activeAt
	}
	if c.IsLive() {
		c.activeAt, c.isSealing = max(c.activeAt, now+timing.Failover-c.settings.GetReconnectWindow()), false
	}
	// A publisher that still waits repeats its claim.
	c.sessions.claimant = session{}
	for index := range c.sessions.standbys {
		c.sessions.standbys[index].claim = claim{}
	}
}

// A reload from the log or a snapshot, after any event, changes no later answer.
func TestSuccessorAnswersAsItsPredecessorWould(t *testing.T) {
	const seedCount, eventCount = 200, 60
	for seed := range uint64(seedCount) {
		kept, reloaded, random := newRandomHistory(t, seed), newRandomHistory(t, seed), rand.New(rand.NewPCG(seed, 1))
		for range eventCount {
			kept.runEvent()
			reloaded.runEvent()
			kept.readChannel()
			reloaded.readChannel()
			require.Equal(t, kept.answers, reloaded.answers, "seed %d", seed)
			kept.answers, reloaded.answers = nil, nil
			if random.IntN(4) == 0 {
				kept.grantTakeoverGrace()
				reloaded.reload(random.IntN(2) == 0)
			}
		}
	}
}

func TestSlowPublisherKeepsNoObjectForLong(t *testing.T) {
	const interval, maxAge = 25 * time.Second, 3 * time.Minute
	for name, test := range map[string]struct{ hasParts, isDependent bool }{
		"parts": {hasParts: true}, "long GOPs": {isDependent: true}, "parts of long GOPs": {hasParts: true, isDependent: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newRandomHistory(t, 1)
			h.current = Source{Broadcast: "a", LatencyMode: channel.LatencyLow}
			require.NoError(t, h.sendSource(h.newNextSource(0, 8)))
			for range 20 {
				h.passTime(interval)
				var source Source
				if h.open != nil {
					source = h.newNextSource(h.open.Index, len(h.open.Parts)+1)
					source.Object.Revision = h.open.Object.Revision
				} else if source = h.newNextSource(h.broadcast.nextIndex, 1); !test.hasParts {
					source.Parts, source.IsOpen = nil, false
				}
				source.Info.StartTicks, source.Info.Dependent = getEndTicks(&h.broadcast.lastInfo), test.isDependent && source.Index%(MaxListedPreroll+1) > 0
				if err := h.sendSource(source); err != nil {
					require.ErrorIs(t, err, ErrPrerollExpired)
					source.Info.Dependent = false
					require.NoError(t, h.sendSource(source))
				}
				oldestAt, _ := h.findInstant(h.FindOldestRevision(h.revision))
				require.True(t, h.IsLive())
				require.Less(t, h.now-oldestAt, maxAge)
			}
		})
	}
}

func TestSilenceWithinTheReconnectWindowSealsNoSegment(t *testing.T) {
	o := newOwner(t)
	o.openStream("a", channel.LatencyLow)
	o.save(o.newPartSource("a", 0, 8), 4)
	o.advance(reloadGrace)
	for partCount := 1; partCount <= 8; partCount++ {
		if o.advanceAndSeal(testPart.Duration); partCount == 7 {
			o.advanceAndSeal(o.settings.GetReconnectWindow() - time.Second)
		}
		o.save(o.newPartSource("a", 1, partCount), 4)
	}
	require.Equal(t, media.TargetDuration, o.GetSourceInfo(1).Duration)
}

// uploadSlowSegment sends a segment's parts at interval, and returns the first refusal.
func uploadSlowSegment(t *testing.T, reconnectWindow, interval time.Duration) (err error) {
	o := newOwner(t)
	o.settings.GetReconnectWindow = func() time.Duration { return reconnectWindow }
	o.openStream("a", channel.LatencyLow)
	o.save(o.newPartSource("a", 0, 8), 4)
	for partCount := 1; partCount <= 8 && err == nil; partCount++ {
		o.advanceAndSeal(interval)
		_, err = o.upload(o.newPartSource("a", 1, partCount), 4)
	}
	return err
}

// The publisher of a sealed segment repeats all of it, so its saved frames are listed twice.
func TestShortReconnectWindowSealsNoSegmentOfAStallingPublisher(t *testing.T) {
	require.NoError(t, uploadSlowSegment(t, 5*time.Second, 4*time.Second))
}

// See journal/bugs/sealed-segment-is-repeated.md.
func TestVerySlowSegmentNeedsNoRepetition(t *testing.T) {
	knownbug.ExpectFailure(t, "index 1 is already saved", func(t *testing.T) {
		require.NoError(t, uploadSlowSegment(t, 30*time.Second, 8*time.Second))
	})
}

func TestHintedPartIsPendingThroughAReconnect(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 2)
	o.save(o.newPartSource("a", 1, 3), 2)
	o.advance(10 * time.Second)
	hinted := o.GetPartPlaylist(0, 0).GetNextPart()
	require.Equal(t, PartPosition{Sequence: 1, Index: 3}, hinted)
	o.onRecord = func(record *Record) {
		_, err := o.FindPart(0, hinted)
		require.NotErrorIs(t, err, ErrPartNotFound, "after a record of kind %d", record.Kind)
	}
	o.openStream("b", channel.LatencyLow)
	_, err := o.upload(o.newPartSource("b", 0, 8), 2)
	require.ErrorIs(t, err, ErrSealing)
	o.advanceAndSeal(commitInterval)
	o.save(o.newPartSource("b", 0, 8), 2)
	o.advance(10 * time.Second)
	_, err = o.FindPart(0, hinted)
	require.NoError(t, err)
}

func TestOneReconnectIsNoStarvation(t *testing.T) {
	o := newOwner(t)
	for index, delay := range []time.Duration{0, 4 * time.Second, 4 * time.Second, 7 * time.Second} { // The last follows SRT's timeout.
		o.advance(delay)
		o.save(o.newSource("a", int64(index)), 1)
	}
	o.advance(6 * time.Second)
	o.save(o.newSource("b", 0), 1)
	require.Equal(t, channel.PaceUncertain, o.MeasureHealth(o.now).Pace)
}
