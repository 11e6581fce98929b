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
		c.save(c.newSource(1, 0))
		time.Sleep(14 * time.Second)
		source := c.newSource(1, 0)
		source.Broadcast = "reconnected"
		c.save(source)
		savedAt, owner := time.Now(), c.getServer(c.findOwner())
		for view, expectedDelay := range []time.Duration{timeline.ViewGaps: 0, timeline.ViewFilled: 7 * time.Second} {
			text, err := owner.readPlaylist(t.Context(), Query{Channel: 1, Rendition: timeline.SourceIndex, View: timeline.View(view)}, 1)
			require.NoError(t, err)
			require.Contains(t, text, "#EXT-X-DISCONTINUITY\n")
			require.WithinDuration(t, savedAt.Add(expectedDelay), time.Now(), 100*time.Millisecond)
		}
	})
}
