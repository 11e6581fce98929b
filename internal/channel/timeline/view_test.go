package timeline

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// broadcastSegments saves count segments in real time, each with a prompt result in the lowest rendition.
func (o *owner) broadcastSegments(broadcast string, count int64) {
	for index := range count {
		o.save(o.newSource(broadcast, index), 1)
		require.NoError(o.t, o.deliver(o.GetNextSequence()-1, 0))
		o.advance(4 * time.Second)
	}
}

func (o *owner) endBroadcast() {
	records, err := o.ProposeClose(o.GetBroadcast())
	require.NoError(o.t, err)
	o.commit(records)
}

func TestEndedPlaylistGetsNoFurtherEntry(t *testing.T) {
	for name, resumesBroadcast := range map[string]bool{"closed": false, "timed out": true} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t)
			o.broadcastSegments("a", 2)
			next := o.newSource("b", 0)
			if resumesBroadcast {
				o.advance(testSettings.GetReconnectWindow())
				next = o.newSource("a", 2)
			} else {
				o.endBroadcast()
			}
			require.Equal(t, Position{0, 2, true}, o.GetPosition(SourceIndex, ViewGaps))
			o.save(next, 1)
			o.advance(testTiming.ResultTimeout)
			for rendition := SourceIndex; rendition < 4; rendition++ {
				require.Equal(t, Position{2, 3, false}, o.follower.GetPosition(rendition, ViewGaps))
				require.Contains(t, string(o.RenderMedia(rendition, ViewGaps)), "#EXT-X-DISCONTINUITY\n")
			}
		})
	}
}

func TestPlaylistsEndTogetherAfterTheLastEntry(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	o.endBroadcast()
	require.Equal(t, Position{0, 1, false}, o.GetPosition(SourceIndex, ViewGaps))
	o.save(o.newSource("b", 0), 1)
	o.endBroadcast()
	o.advance(testTiming.ResultTimeout)
	for view := range ViewCount {
		for rendition := SourceIndex; rendition < 4; rendition++ {
			require.Equal(t, Position{0, 2, true}, o.GetPosition(rendition, view))
			require.True(t, o.IsReady(rendition, view))
		}
	}
}

func TestDatesAddUpAndAreEqualInAllVariants(t *testing.T) {
	o := newOwner(t)
	wallClock := time.Date(2027, 1, 8, 12, 0, 4, 0, time.UTC)
	o.settings.GetDate = func() time.Time { return wallClock }
	listDates := func(c *Channel, rendition int) []string {
		return regexp.MustCompile(`\d{4}-.*Z`).FindAllString(string(c.RenderMedia(rendition, ViewFilled)), -1)
	}
	o.broadcastSegments("a", 2)
	wallClock = wallClock.Add(-time.Hour)
	o.broadcastSegments("reconnected", 1)
	for rendition := SourceIndex; rendition < 4; rendition++ {
		for _, c := range []*Channel{o.Channel, o.follower, o.restoreSnapshot().Channel} {
			require.Equal(t, []string{"2027-01-08T12:00:00.000Z", "2027-01-08T12:00:04.000Z", "2027-01-08T12:00:08.000Z"}, listDates(c, rendition))
		}
	}
	o.endBroadcast()
	o.broadcastSegments("next", 1)
	require.Equal(t, []string{"2027-01-08T11:00:00.000Z"}, listDates(o.Channel, 0))
}

func TestPlayersWaitForAStartBuffer(t *testing.T) {
	listReady := func(o *owner) (readyIndexes []int) {
		for rendition := MultivariantIndex; rendition < 4; rendition++ {
			require.Equal(t, o.IsReady(rendition, ViewFilled), o.restoreSnapshot().IsReady(rendition, ViewFilled))
			if o.IsReady(rendition, ViewFilled) {
				readyIndexes = append(readyIndexes, rendition)
			}
		}
		require.True(t, o.IsReady(SourceIndex, ViewGaps) && o.IsReady(0, ViewGaps))
		return readyIndexes
	}
	o := newOwner(t)
	o.broadcastSegments("a", startEntryCount-1)
	require.Empty(t, listReady(o))
	o.save(o.newSource("a", startEntryCount-1), 1)
	o.advance(testTiming.ListingOffset)
	require.Equal(t, []int{MultivariantIndex, SourceIndex}, listReady(o))
	require.NoError(t, o.deliver(startEntryCount-1, 0))
	require.Len(t, listReady(o), 6)

	o = newOwner(t) // Its source stops after one segment.
	o.save(o.newSource("a", 0), 1)
	o.advance(maxStartHold - commitInterval)
	require.Empty(t, listReady(o))
	o.advance(commitInterval)
	require.Len(t, listReady(o), 6)

	o = newOwner(t)
	for index := range int64(startEntryCount) {
		o.save(o.newSource("burst", index), 1)
	}
	o.advance(commitInterval)
	require.Equal(t, []int{MultivariantIndex}, listReady(o), "the source as a variant has one entry")
	require.True(t, PartPlaylist{Channel: o.Channel, Rendition: SourceIndex, View: ViewFilled}.IsReady())
}

func TestSourceVariantStaysOneSegmentAheadOfALateRendition(t *testing.T) {
	o := newOwner(t)
	o.broadcastSegments("a", 3)
	o.save(o.newSource("a", 3), 1)
	o.advance(4 * time.Second)
	o.save(o.newSource("a", 4), 1)
	for _, c := range []*Channel{o.Channel, o.follower, o.restoreSnapshot().Channel} {
		require.EqualValues(t, 4, c.GetVariant(SourceIndex, ViewFilled).GetPosition().NextSequence)
		require.EqualValues(t, 5, c.GetVariant(SourceIndex, ViewGaps).GetPosition().NextSequence)
		require.EqualValues(t, 5, PartPlaylist{Channel: c, Rendition: SourceIndex, View: ViewFilled}.GetPosition().NextSequence)
	}
	o.advance(testTiming.ResultTimeout - 4*time.Second)
	require.EqualValues(t, 5, o.GetVariant(SourceIndex, ViewFilled).GetPosition().NextSequence)
}

func TestRenditionResumesAtTheDeadlineAfterAReconnect(t *testing.T) {
	o := newOwner(t)
	o.broadcastSegments("a", 3)
	o.save(o.newSource("b", 0), 1)
	require.NoError(t, o.deliver(3, 0))
	require.True(t, o.IsReady(0, ViewFilled), "earlier entries are held")
	o.advance(testTiming.ResultTimeout - commitInterval)
	require.False(t, o.IsReady(0, ViewFilled))
	require.True(t, o.IsReady(SourceIndex, ViewFilled) && o.IsReady(MultivariantIndex, ViewFilled))
	o.advance(commitInterval)
	require.True(t, o.IsReady(0, ViewFilled))
}

// The viewer's buffer is empty, so playback resumes as soon as the first new entry is served.
func TestViewerOfTheSourceHasAReserveAfterALongReconnect(t *testing.T) {
	const segmentDuration, jitter = 4 * time.Second, 200 * time.Millisecond
	o := newOwner(t)
	o.broadcastSegments("a", 3)
	o.advance(18 * time.Second)
	o.save(o.newSource("b", 0), 1)
	var played time.Duration
	for elapsed := time.Duration(0); elapsed < segmentDuration+jitter; elapsed += commitInterval {
		if o.IsReady(SourceIndex, ViewFilled) {
			played += commitInterval
		}
		o.advance(commitInterval)
	}
	require.LessOrEqual(t, played, segmentDuration, "the buffer is empty before the second segment")
}

func TestResumeTimesAfterAReconnect(t *testing.T) {
	type resumeTimes struct{ source, rendition, alignedSource time.Duration }
	for absence, expected := range map[time.Duration]resumeTimes{
		6500 * time.Millisecond: {0, testTiming.ResultTimeout, 0},
		7500 * time.Millisecond: {7 * time.Second, 10 * time.Second, 10 * time.Second},
		18 * time.Second:        {7 * time.Second, 10 * time.Second, 10 * time.Second},
	} {
		o := newOwner(t)
		o.broadcastSegments("a", 3)
		o.advance(absence)
		var actual resumeTimes
		var elapsed time.Duration
		updateResumeTime := func(resumeTime *time.Duration, rendition int, view View) {
			if !o.IsReady(rendition, view) {
				*resumeTime = elapsed
			}
		}
		for index := range int64(3) {
			o.save(o.newSource("b", index), 1)
			require.NoError(t, o.deliver(3+index, 0))
			for range 4 * time.Second / commitInterval {
				elapsed += commitInterval
				updateResumeTime(&actual.source, SourceIndex, ViewFilled)
				updateResumeTime(&actual.rendition, 0, ViewFilled)
				updateResumeTime(&actual.alignedSource, SourceIndex, ViewAligned)
				require.True(t, o.IsReady(SourceIndex, ViewGaps) && o.IsReady(MultivariantIndex, ViewFilled))
				require.Equal(t, 4+index, o.GetPosition(SourceIndex, ViewFilled).NextSequence)
				o.advance(commitInterval)
			}
		}
		require.InDeltaSlice(t, []time.Duration{expected.source, expected.rendition, expected.alignedSource},
			[]time.Duration{actual.source, actual.rendition, actual.alignedSource}, float64(commitInterval), "absence %v: %v", absence, actual)
	}
}

func TestAlignedViewsEndWithTheSlowestRendition(t *testing.T) {
	o := newOwner(t)
	o.settings.GetDate = time.Now
	o.broadcastSegments("a", startEntryCount)
	require.False(t, o.IsReady(0, ViewStart))
	o.save(o.newSource("a", 3), 1)
	o.advance(testTiming.ResultTimeout)
	o.save(o.newSource("a", 4), 2)
	require.NoError(t, o.deliver(4, 0))
	o.advance(testTiming.ListingOffset - commitInterval)
	require.True(t, o.IsReady(0, ViewStart))
	for rendition := SourceIndex; rendition < 4; rendition++ {
		filled := regexp.MustCompile("#EXT-X-(SERVER-CONTROL|PROGRAM-DATE-TIME):.*\n").ReplaceAllString(string(o.RenderMedia(rendition, ViewFilled)), "")
		entries := strings.SplitAfter(filled, ".ts\n")
		require.Equal(t, strings.Join(entries[:4], ""), string(o.RenderMedia(rendition, ViewAligned)))
		require.Equal(t, strings.Join(entries[:3], ""), string(o.RenderMedia(rendition, ViewStart)))
	}
	require.Regexp(t, `^#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-INDEPENDENT-SEGMENTS\n(#EXT-X-STREAM-INF:BANDWIDTH=\d{3,},.*\n\w+/b1-aligned\.m3u8\n){4}`+
		`#EXT-X-STREAM-INF:BANDWIDTH=2,RESOLUTION=284x160,.*\n160p30/b1-aligned\.m3u8\n`+
		`#EXT-X-STREAM-INF:BANDWIDTH=1,RESOLUTION=284x160,.*\n160p30/b1-start\.m3u8\n$`, string(o.RenderMultivariant(ViewAligned)))
}

func TestAlignedViewsWaitForALateEntry(t *testing.T) {
	o := newOwner(t)
	o.broadcastSegments("a", startEntryCount+1)
	o.save(o.newSource("a", 4), 1)
	o.advance(testTiming.ListingOffset - commitInterval)
	require.True(t, o.IsReady(0, ViewAligned) && o.IsReady(0, ViewStart))
	o.advance(commitInterval)
	require.False(t, o.IsReady(SourceIndex, ViewAligned) || o.IsReady(0, ViewStart))
	require.True(t, o.IsReady(0, ViewFilled))
	o.advance(testTiming.ResultTimeout - testTiming.ListingOffset)
	require.True(t, o.IsReady(0, ViewAligned) && o.IsReady(0, ViewStart))
	require.EqualValues(t, 5, o.GetPosition(0, ViewAligned).NextSequence)
}

func TestLongSegmentsAlsoGetAStartBuffer(t *testing.T) {
	const duration = 4400 * time.Millisecond
	o := newOwner(t)
	for range startEntryCount {
		require.False(t, o.GetNextSequence() > 0 && o.IsReady(SourceIndex, ViewFilled), "ready with %d entries", o.GetNextSequence())
		o.saveSegment(duration, 3_000_000, 1)
		o.advance(duration)
	}
	require.True(t, o.IsReady(SourceIndex, ViewFilled))
}

func TestStartBufferDoesNotDependOnTheFirstSegmentsDuration(t *testing.T) {
	const longest = 4499 * time.Millisecond
	for _, durations := range [][]time.Duration{{longest, longest}, {4 * time.Second, longest}} {
		o := newOwner(t)
		o.saveSegment(4*time.Second, 3_000_000, 1)
		for _, duration := range durations {
			o.advance(duration)
			require.False(t, PartPlaylist{Channel: o.Channel, Rendition: SourceIndex, View: ViewFilled}.IsReady(), "ready with %d entries", o.GetNextSequence())
			o.saveSegment(duration, 3_000_000, 1)
		}
		o.advance(time.Millisecond)
		require.True(t, PartPlaylist{Channel: o.Channel, Rendition: SourceIndex, View: ViewFilled}.IsReady())
	}
}
