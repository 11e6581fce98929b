package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/delivery/playlist"
	"github.com/pocket-arena/sparecast/internal/media"
)

func TestNextBroadcastLeavesTheLastEntryListedForAReload(t *testing.T) {
	listingDelay := playlist.NewDefaultTiming().ResultTimeout // No job has a result.
	for name, test := range map[string]struct {
		restartDelay time.Duration
		hasHandover  bool
	}{
		"at once": {listingDelay + 200*time.Millisecond, false}, "after a handover": {listingDelay + 1500*time.Millisecond, true},
		"after the reload": {listingDelay + 5*time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 1, nil)
				c.save(c.newSource(1, 0))
				savedAt, owner := time.Now(), c.getServer(c.findOwner())
				require.NoError(t, owner.EndBroadcast(t.Context(), 1, "broadcast"))
				time.Sleep(listingDelay)
				owner.SetDraining(test.hasHandover)
				time.Sleep(time.Until(savedAt.Add(test.restartDelay)))

				next := c.newSource(1, 0)
				next.Broadcast = "next"
				receipt, err := c.getServer(c.findOwner()).AppendSource(t.Context(), next)
				require.NoError(t, err)
				require.EqualValues(t, 1, receipt.Sequence)
				require.Len(t, c.describeFirstChannel().Segments, 1, "the ended window is removed")
				require.InDelta(t, max(test.restartDelay, listingDelay+media.MaxSegmentDuration).Seconds(), time.Since(savedAt).Seconds(), 0.3)
			})
		})
	}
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
