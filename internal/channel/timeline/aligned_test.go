package timeline

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// broadcastWithStall returns the NextSequence of ViewAligned for each second. The publisher stalls at 30 s, and then sends its backlog.
func broadcastWithStall(t *testing.T, segmentDuration time.Duration, stallSeconds int) (nextSequences []int64) {
	o := newOwner(t)
	for second := range 200 {
		for index := o.GetNextSequence(); index <= int64(time.Duration(second)*time.Second/segmentDuration) && (second < 30 || second >= 30+stallSeconds); index++ {
			o.saveSegment(segmentDuration, 1_000_000, 1)
			require.NoError(t, o.deliver(index, 0))
		}
		o.advance(time.Second)
		o.RecordRead(ViewAligned, o.now)
		position := o.GetPosition(0, ViewAligned)
		nextSequences = append(nextSequences, position.NextSequence)
		require.EqualValues(t, position.NextSequence-position.FirstSequence, strings.Count(string(o.RenderMedia(0, ViewAligned)), "#EXTINF"))
		require.True(t, second < 16 || o.IsReady(0, ViewStart), "a viewer cannot join at second %d", second)
		require.True(t, strings.HasPrefix(string(o.follower.RenderMedia(0, ViewAligned)), string(o.RenderMedia(0, ViewAligned))), "a successor lists less")
	}
	require.IsNonDecreasing(t, nextSequences)
	require.Equal(t, o.GetPosition(0, ViewFilled), o.GetPosition(0, ViewAligned), "the delay has ended")
	return nextSequences
}

func TestAlignedViewListsABacklogThreeEntriesPerReload(t *testing.T) {
	const reloadSeconds = 8
	for _, stallSeconds := range []int{0, 6, 9, 13, 18, 26} {
		nextSequences := broadcastWithStall(t, 4*time.Second, stallSeconds)
		for second, next := range nextSequences[reloadSeconds:] {
			require.LessOrEqual(t, next-nextSequences[second], int64(3), "new entries after second %d, with a stall of %d s", second, stallSeconds)
		}
	}
}

func TestOwnerThatHasJustStartedDelaysNoAlignedEntry(t *testing.T) {
	o := newOwner(t)
	o.broadcastSegments("a", 4)
	o.Channel, o.follower, o.now = o.follower, o.Channel, time.Second
	o.Recover(o.now, false, func(int64) (time.Duration, bool) { return 0, false })
	o.RecordRead(ViewAligned, o.now)
	o.save(o.newSource("a", 4), 1)
	o.advance(testTiming.ResultTimeout)
	require.EqualValues(t, 5, o.GetPosition(0, ViewAligned).NextSequence)
}

// The loop follows Chromium's native player. A stall leaves it so far behind that its queue lasts for more than three entries.
func TestNativePlayerLosesNoShortSegmentAfterALongStall(t *testing.T) {
	knownbug.ExpectFailure(t, "a reload with an empty queue", func(t *testing.T) {
		const segmentDuration, step = 2300 * time.Millisecond, 100 * time.Millisecond
		nextSequences := broadcastWithStall(t, segmentDuration, 18)
		now := 20 * time.Second
		buffer, reloadedAt, checkAt := time.Duration(0), now, now
		queueLength, knownNext := int64(3), nextSequences[now/time.Second]
		reloadPlaylist := func() {
			newCount := nextSequences[now/time.Second] - knownNext
			require.False(t, queueLength == 0 && newCount > 3, "a reload with an empty queue has %d new entries at %v", newCount, now)
			queueLength, knownNext, reloadedAt = queueLength+newCount, knownNext+newCount, now
		}
		for ; now < time.Duration(len(nextSequences))*time.Second; now, buffer = now+step, max(0, buffer-step) {
			switch {
			case now < checkAt:
			case buffer >= 10*time.Second:
				if checkAt = now + buffer - 5*time.Second; now-reloadedAt > time.Duration(queueLength)*4*time.Second {
					reloadPlaylist()
				}
			case queueLength > 0:
				queueLength, buffer = queueLength-1, buffer+segmentDuration
			default:
				reloadPlaylist()
			}
		}
	})
}
