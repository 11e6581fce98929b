package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// TestPromisesHoldForAnyResultTimes draws the time and the shed level of each segment, and the time of each result.
func TestPromisesHoldForAnyResultTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const segmentCount, maxAppendInterval = 14, 6 * time.Second
		o := newOwner(t)
		var savedAt []time.Duration
		var appendedAt [4]time.Duration
		var listedCounts [4]int64
		checkListings := func() {
			for rendition := range listedCounts {
				for ; listedCounts[rendition] < o.GetPosition(rendition, ViewGaps).NextSequence; listedCounts[rendition]++ {
					age := o.now - savedAt[listedCounts[rendition]]
					require.LessOrEqual(t, age, testTiming.ResultTimeout, "entry is late")
					require.GreaterOrEqual(t, age, testTiming.ListingOffset, "entry is early")
					if listedCounts[rendition] > 0 {
						require.LessOrEqual(t, o.now-appendedAt[rendition], maxAppendInterval, "playlist stalled")
					}
					appendedAt[rendition] = o.now
				}
			}
		}
		o.onRecord = func(record *Record) {
			if checkListings(); record.Kind != KindEntry {
				return
			}
			s := o.findSegment(record.Sequence)
			require.Equal(t, record.Rendition >= s.selectedCount, record.GetGapReason() == GapShed)
			require.NotZero(t, s.getObject(record.Rendition).Size, "fallback is not listed yet")
			for lower := record.Rendition - 1; record.GetGapReason() != NoGap && lower >= 0; lower-- {
				require.Equal(t, committed, s.entries[lower].state, "gap precedes a lower entry")
				if s.entries[lower].gap == NoGap {
					require.Equal(t, lower, s.entries[record.Rendition].fallback)
					break
				}
			}
		}

		deliveries, checks, nextSaveStep := map[int][]func(){}, map[int][]func(){}, 0
		for step := 0; step <= nextSaveStep+120 || len(savedAt) < segmentCount; step++ {
			if sequence := int64(len(savedAt)); step == nextSaveStep && sequence < segmentCount {
				nextSaveStep += rapid.IntRange(1, int(maxAppendInterval/commitInterval)).Draw(t, "sourceSteps")
				selectedCount := rapid.IntRange(1, 4).Draw(t, "selectedCount")
				savedAt = append(savedAt, o.now)
				o.save(o.newSource("a", sequence), selectedCount)
				for rendition := range selectedCount {
					deliveryStep := step + rapid.IntRange(0, 200).Draw(t, "delaySteps")
					deliveries[deliveryStep] = append(deliveries[deliveryStep], func() {
						if o.deliver(sequence, rendition) == nil {
							dueStep := max(deliveryStep, step+int(testTiming.ListingOffset/commitInterval))
							checks[dueStep] = append(checks[dueStep], func() {
								require.Greater(t, o.GetPosition(rendition, ViewGaps).NextSequence, sequence, "accepted result is delayed")
							})
						}
					})
				}
			}
			for _, deliver := range deliveries[step] {
				deliver()
			}
			for _, check := range checks[step] {
				check()
			}
			o.advance(commitInterval)
		}

		restored := NewChannel(testSettings, 1)
		require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, o.Channel), wire.LatestVersion, restored))
		for rendition := SourceIndex; rendition < 4; rendition++ {
			position := o.GetPosition(rendition, ViewGaps)
			require.EqualValues(t, segmentCount, position.NextSequence)
			require.GreaterOrEqual(t, position.NextSequence-position.FirstSequence, int64(minWindowLength))
			require.Equal(t, o.RenderMedia(rendition, ViewGaps), o.follower.RenderMedia(rendition, ViewGaps))
			require.Equal(t, o.RenderMedia(rendition, ViewGaps), restored.RenderMedia(rendition, ViewGaps))
		}
		require.Equal(t, o.RenderMultivariant(ViewFilled), restored.RenderMultivariant(ViewFilled))
	})
}
