package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

func TestHeldSourceIsServedWithin8SecondsOfItsSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		first := c.newSource(1, 0)
		c.save(first)
		window := timeline.WindowID(first.Object.Revision)
		time.Sleep(14 * time.Second)
		source := c.newSource(1, 0)
		source.Broadcast = "reconnected"
		c.save(source)
		savedAt, owner := time.Now(), c.getServer(c.findOwner())
		for _, playlist := range []struct {
			view          timeline.View
			window        timeline.WindowID
			expectedDelay time.Duration
		}{
			{view: timeline.ViewGaps},
			{view: timeline.ViewFilled, expectedDelay: 2500 * time.Millisecond},
			{view: timeline.ViewFilled, window: window, expectedDelay: 7 * time.Second},
		} {
			text, err := owner.readPlaylist(t.Context(), Query{Channel: 1, Rendition: timeline.SourceIndex, View: playlist.view, Window: playlist.window}, 1)
			require.NoError(t, err)
			require.Contains(t, text, "#EXT-X-DISCONTINUITY\n")
			require.WithinDuration(t, savedAt.Add(playlist.expectedDelay), time.Now(), 100*time.Millisecond)
		}
	})
}

func TestBlockingReloadOfTheSourceVariantEndsWithALateRendition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		first := c.newSource(1, 0)
		c.save(first)
		var savedAt time.Time
		for index := range int64(4) { // No worker delivers, so each segment's renditions are listed at their deadline.
			savedAt = time.Now()
			time.Sleep(4 * time.Second)
			c.save(c.newSource(1, 1+index))
		}
		query := Query{Channel: 1, Rendition: timeline.SourceIndex, View: timeline.ViewFilled, Window: timeline.WindowID(first.Object.Revision)}
		_, err := c.getServer(c.findOwner()).readPlaylist(t.Context(), query, 4)
		require.NoError(t, err)
		require.WithinDuration(t, savedAt.Add(timeline.NewDefaultTiming().ResultTimeout), time.Now(), 100*time.Millisecond)
	})
}
