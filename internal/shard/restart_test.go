package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// checkRestart starts a broadcast restartDelay after the last entry of an ended one was listed.
func checkRestart(t *testing.T, restartDelay time.Duration, hasHandover bool) {
	listingDelay := timeline.NewDefaultTiming().ResultTimeout // No job has a result.
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		listedAt, owner := time.Now().Add(listingDelay), c.getServer(c.findOwner())
		require.NoError(t, owner.EndBroadcast(t.Context(), 1, "broadcast"))
		time.Sleep(listingDelay)
		owner.SetDraining(hasHandover)
		time.Sleep(time.Until(listedAt.Add(restartDelay)))

		next := c.newSource(1, 0)
		next.Broadcast = "next"
		receipt, err := c.getServer(c.findOwner()).AppendSource(t.Context(), next)
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.Sequence)
		require.Len(t, c.describeFirstChannel().Segments, 1, "the ended window is removed")
		require.InDelta(t, max(restartDelay, media.MaxSegmentDuration).Seconds(), time.Since(listedAt).Seconds(), 0.3, "seconds for which the last entry was listed")
	})
}

func TestNextBroadcastReplacesAnEndedWindowAtOnceAfterAReload(t *testing.T) {
	checkRestart(t, 5*time.Second, false)
}

func TestNextBroadcastLeavesTheLastEntryListedForAReload(t *testing.T) {
	knownbug.ExpectFailure(t, "seconds for which the last entry was listed", func(t *testing.T) {
		t.Run("at once", func(t *testing.T) { checkRestart(t, 200*time.Millisecond, false) })
		t.Run("after a handover", func(t *testing.T) { checkRestart(t, 1500*time.Millisecond, true) })
	})
}

func TestBroadcastThatEndsBeforeItsFirstListingHasBothEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		for _, name := range []string{"first", "second"} {
			source := c.newSource(1, 0)
			source.Broadcast = name
			c.save(source)
			for range 2 { // A repeated end has no effect.
				require.NoError(t, c.getServer(c.findOwner()).EndBroadcast(t.Context(), 1, name))
			}
		}
		time.Sleep(time.Minute)
		var events []string
		for _, event := range c.listEvents() {
			events = append(events, event.Type+" "+event.Broadcast)
		}
		require.Equal(t, []string{"broadcast.started first", "broadcast.ended first", "broadcast.started second", "broadcast.ended second"}, events)
	})
}
