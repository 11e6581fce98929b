package shard

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

func TestReadOfTheAlignedViewPacesALaterBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		countEntries := func() int {
			text, err := c.getServer(c.findOwner()).readPlaylist(t.Context(), Query{Channel: 1, View: timeline.ViewAligned}, 0)
			require.NoError(t, err)
			return strings.Count(text, "#EXTINF")
		}
		c.save(c.newSource(1, 0))
		time.Sleep(16 * time.Second)
		require.Equal(t, 1, countEntries())
		for index := range int64(4) {
			c.save(c.newSource(1, 1+index))
		}
		time.Sleep(8 * time.Second)
		require.Equal(t, 4, countEntries())
		time.Sleep(8 * time.Second)
		require.Equal(t, 5, countEntries())
	})
}
