package shard

import (
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/media"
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
		ended := Query{Channel: 1, Rendition: 0, View: timeline.ViewFilled, Window: c.readWindowID()}
		owner.SetDraining(hasHandover)
		time.Sleep(time.Until(listedAt.Add(restartDelay)))

		next := c.newSource(1, 0)
		next.Broadcast = "next"
		receipt, err := c.getServer(c.findOwner()).AppendSource(t.Context(), next)
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.Sequence)
		require.Len(t, c.describeFirstChannel().Segments, 1, "the ended window is removed")
		require.InDelta(t, restartDelay.Seconds(), time.Since(listedAt).Seconds(), 0.3, "the next broadcast does not wait")
		newest, err := c.getServer(c.findOwner()).readPlaylist(t.Context(), Query{Channel: 1, Rendition: timeline.SourceIndex}, -1)
		require.NoError(t, err)
		require.Regexp(t, `(?s)MEDIA-SEQUENCE:1\n.*\.ts\n$`, newest)

		for crashCount := 0; time.Since(listedAt) < 2*media.MaxSegmentDuration; time.Sleep(time.Second) {
			text, err := c.getServer(c.findOwner()).readPlaylist(t.Context(), ended, 1)
			require.NoError(t, err)
			require.Regexp(t, `(?s)MEDIA-SEQUENCE:0\n.*\.ts\n#EXT-X-ENDLIST\n$`, text)
			if crashCount++; crashCount == 1 {
				index := c.findOwner()
				c.getServer(index).stop()
				c.startServer(index)
				time.Sleep(2 * time.Second)
			}
		}
		time.Sleep(15 * time.Second)
		require.Greater(t, c.readWindowID(), ended.Window)
		_, err = c.getServer(c.findOwner()).readPlaylist(t.Context(), ended, -1)
		require.ErrorIs(t, err, ErrWindowExpired)
	})
}

// readWindowID returns the window that the multivariant playlist of channel 1 names.
func (c *testCluster) readWindowID() timeline.WindowID {
	text, err := c.getServer(c.findOwner()).readPlaylist(c.t.Context(), Query{Channel: 1, Rendition: timeline.MultivariantIndex}, 0)
	require.NoError(c.t, err)
	window, _, isValid := hls.ParseFileName(path.Base(strings.TrimSpace(text)))
	require.True(c.t, isValid && window != 0, text)
	return window
}

func TestNextBroadcastLeavesTheLastEntryListedForAReload(t *testing.T) {
	t.Run("at once", func(t *testing.T) { checkRestart(t, 200*time.Millisecond, false) })
	t.Run("after a handover", func(t *testing.T) { checkRestart(t, 1500*time.Millisecond, true) })
	t.Run("after a reload", func(t *testing.T) { checkRestart(t, 5*time.Second, false) })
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
