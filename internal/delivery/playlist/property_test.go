package playlist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// TestPromisesHoldForAnyResultTimes draws the shed level of each segment and the time of each result.
func TestPromisesHoldForAnyResultTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const segmentCount, stepsPerSegment = 14, int(4 * time.Second / commitInterval)
		o := newOwner(t)
		var savedAt []time.Duration
		var appendedAt [4]time.Duration
		o.onRecord = func(record *Record) {
			if record.Kind != KindEntry {
				return
			}
			require.LessOrEqual(t, o.now-savedAt[record.Sequence], ResultTimeout, "entry is late")
			if record.Sequence > 0 {
				require.LessOrEqual(t, o.now-appendedAt[record.Rendition], ResultTimeout, "playlist stalled")
			}
			appendedAt[record.Rendition] = o.now
			s := o.findSegment(record.Sequence)
			require.Equal(t, record.Rendition >= s.admittedCount, record.GetGapReason() == GapShed)
			require.NotZero(t, s.getObject(record.Rendition).Size, "fallback is not listed yet")
			for lower := record.Rendition - 1; record.GetGapReason() != NoGap && lower >= 0; lower-- {
				require.Equal(t, listed, s.entries[lower].state, "gap precedes a lower entry")
				if s.entries[lower].gap == NoGap {
					require.Equal(t, lower, s.entries[record.Rendition].fallback)
					break
				}
			}
		}

		deliveries := map[int][]func(){}
		for step := range (segmentCount + 2) * stepsPerSegment {
			if sequence := int64(step / stepsPerSegment); step%stepsPerSegment == 0 && sequence < segmentCount {
				admittedCount := rapid.IntRange(1, 4).Draw(t, "admittedCount")
				savedAt = append(savedAt, o.now)
				o.save(o.newSource("a", sequence), admittedCount)
				for rendition := range admittedCount {
					deliveryStep := step + rapid.IntRange(0, 200).Draw(t, "delaySteps")
					deliveries[deliveryStep] = append(deliveries[deliveryStep], func() {
						if o.deliver(sequence, rendition) == nil {
							require.Greater(t, o.GetPosition(rendition).NextSequence, sequence, "accepted result is not listed at once")
						}
					})
				}
			}
			for _, deliver := range deliveries[step] {
				deliver()
			}
			o.advance(commitInterval)
		}

		restored := NewChannel(testSettings, 1)
		require.NoError(t, wire.Decode(wire.Append(nil, 1, o.Channel), 1, restored))
		for rendition := SourceIndex; rendition < 4; rendition++ {
			position := o.GetPosition(rendition)
			require.EqualValues(t, segmentCount, position.NextSequence)
			require.GreaterOrEqual(t, position.NextSequence-position.FirstSequence, int64(minWindowLength))
			require.Equal(t, o.RenderMedia(rendition, ViewGaps), o.follower.RenderMedia(rendition, ViewGaps))
			require.Equal(t, o.RenderMedia(rendition, ViewGaps), restored.RenderMedia(rendition, ViewGaps))
		}
		require.Equal(t, o.RenderMultivariant(ViewFilled), restored.RenderMultivariant(ViewFilled))
	})
}
