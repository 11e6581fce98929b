package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// pollingPlayer models a player without parts. It starts startEntryCount entries behind the
// end, reloads once per target duration, and downloads in no time.
type pollingPlayer struct {
	rendition                       int
	nextSequence                    int64
	reloadAt, buffer, stallDuration time.Duration
	hasStarted                      bool
}

// play advances the player by commitInterval.
func (p *pollingPlayer) play(o *owner) {
	playlist := o.GetVariant(p.rendition, ViewFilled)
	if position := playlist.GetPosition(); o.now >= p.reloadAt && position.NextSequence > 0 && (playlist.HasParts() || playlist.IsReady()) {
		if !p.hasStarted {
			p.hasStarted, p.nextSequence = true, max(0, position.NextSequence-startEntryCount)
		}
		for p.reloadAt = o.now + media.TargetDuration; p.nextSequence < position.NextSequence; p.nextSequence++ {
			p.buffer += o.findSegment(p.nextSequence).Info.Duration
		}
	}
	if p.hasStarted {
		p.stallDuration, p.buffer = p.stallDuration+max(0, commitInterval-p.buffer), max(0, p.buffer-commitInterval)
	}
}

// pollingAudience has one viewer for each commitInterval of the first joinDuration.
type pollingAudience struct {
	*owner
	rendition    int
	joinDuration time.Duration
	players      []*pollingPlayer
}

func (a *pollingAudience) advance(duration time.Duration) {
	for range duration / commitInterval {
		if a.owner.advance(commitInterval); len(a.players) < int(a.joinDuration/commitInterval) {
			a.players = append(a.players, &pollingPlayer{rendition: a.rendition})
		}
		for _, p := range a.players {
			p.play(a.owner)
		}
	}
}

func (a *pollingAudience) findLongestStall() (longest time.Duration) {
	for _, p := range a.players {
		longest = max(longest, p.stallDuration)
	}
	return longest
}

// measureStallAtGaps returns the longest stall in a real-time broadcast in which one of period results misses its deadline.
func measureStallAtGaps(t *testing.T, rendition int, segmentDuration time.Duration, period int64) time.Duration {
	a := &pollingAudience{owner: newOwner(t), rendition: rendition, joinDuration: 20 * time.Second}
	a.settings.Timing = NewDefaultTiming()
	for index := range int64(30) {
		if a.saveSegment(segmentDuration, 1_000_000, 1); index%period != period-1 {
			require.NoError(t, a.deliver(index, 0))
		}
		a.advance(segmentDuration)
	}
	return a.findLongestStall()
}

// See journal/bugs/players-without-parts-stall.md.
func TestShortSegmentsStallNoViewerAtAGap(t *testing.T) {
	for _, milliseconds := range []time.Duration{2250, 2300, 2400, 2500, 2750, 3000, 3500, 3900, 4000} {
		for _, period := range []int64{1, 2, 5} {
			for _, rendition := range []int{SourceIndex, 0} {
				require.Zero(t, measureStallAtGaps(t, rendition, milliseconds*time.Millisecond, period),
					"stall with segments of %d ms in rendition %d, and a gap in every %d", milliseconds, rendition, period)
			}
		}
	}
}

// measureStallAfterJoin returns the longest stall of the viewers who join a low-latency broadcast during segment joinIndex.
func measureStallAfterJoin(t *testing.T, joinIndex int64) time.Duration {
	const partCount = 8
	a := &pollingAudience{owner: newOwnerWithPartJobs(t)}
	for index := range int64(8) {
		if index == joinIndex {
			a.joinDuration = media.TargetDuration
		}
		if a.save(a.newPartSource("a", index, partCount), 1); index != 5 {
			require.NoError(t, a.offerParts(index, 0, 0, partCount))
		}
		a.advance(media.TargetDuration)
	}
	return a.findLongestStall()
}

// See journal/bugs/players-without-parts-stall.md.
func TestEarlyViewerWithoutPartsDoesNotStallAtAGap(t *testing.T) {
	knownbug.ExpectFailure(t, "viewer of the first segment stalls", func(t *testing.T) {
		require.Zero(t, measureStallAfterJoin(t, startEntryCount))
		stall := measureStallAfterJoin(t, 0)
		require.Zero(t, stall, "viewer of the first segment stalls for %v", stall)
	})
}

// Chromium fails if a backlog is listed at once. See journal/bugs/chromium-skips-backlog.md.
func TestAlignedViewListsABacklogWithin8Seconds(t *testing.T) {
	knownbug.ExpectFailure(t, `aligned.m3u8 lacks \d+ entries`, func(t *testing.T) {
		const saveSecond, savedCount = 56, 15 // The longer stall ends in saveSecond.
		countMissingEntries := func(stallSeconds int) int64 {
			return savedCount - broadcastWithStall(t, media.TargetDuration, stallSeconds)[saveSecond+7]
		}
		require.LessOrEqual(t, countMissingEntries(0), int64(0))
		missingCount := countMissingEntries(26)
		require.LessOrEqual(t, missingCount, int64(0), "aligned.m3u8 lacks %d entries 8 s after their save", missingCount)
	})
}

// A takeover keeps the window's start for reloadGrace, and refuses no segment meanwhile. See journal/weakened-promises.md.
func TestWindowKeepsItsMaximumLengthThroughATakeover(t *testing.T) {
	knownbug.ExpectFailure(t, `the window has \d+ entries`, func(t *testing.T) {
		const segmentDuration, takeoverIndex = 200 * time.Millisecond, 150
		o := newOwner(t)
		for index := range int64(2 * takeoverIndex) {
			source := o.newShortSource(index)
			source.Info.Duration = segmentDuration
			o.save(source, 0)
			if o.advance(segmentDuration); index == takeoverIndex {
				o.EndOutage(o.now)
			}
			require.LessOrEqual(t, len(o.segments), maxWindowLength+1, "the window has %d entries", len(o.segments))
		}
	})
}

// See journal/bugs/standby-seals-without-taking-over.md.
func TestFirstSegmentThatHasSealedAnotherKeepsItsTurnThroughAChangeOfOwner(t *testing.T) {
	knownbug.ExpectFailure(t, "the standby has lost its turn", func(t *testing.T) {
		o := newOwnerWithOpenSegment(t)
		o.advanceAndSeal(3 * time.Second)
		o.openStream("b", channel.LatencyLow)
		first := o.newPartSource("b", 0, 8)
		_, err := o.upload(first, 4)
		require.ErrorIs(t, err, ErrSealing)
		o.advanceAndSeal(commitInterval)
		require.Nil(t, o.open)

		successor := o.restoreSnapshot()
		successor.ReportSession(Report{Broadcast: "a", Epoch: successor.GetEpoch("a"), HasSession: true, Activity: ActivitySending}, successor.now)
		_, err = successor.upload(first, 4)
		require.NotErrorIs(t, err, ErrChannelBusy, "the standby has lost its turn")
		require.NoError(t, err)
	})
}
