package timeline

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
