package audit

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fetchPlaylist requests a media playlist of the channel "a".
func (c *testCluster) fetchPlaylist(t *testing.T, server int, path string, isFilled bool) *playlist {
	result := c.sendTo(server, request{url: "/hls/a/" + path})
	require.Equal(t, http.StatusOK, result.status, "%s: %s", path, result.body)
	p, err := parsePlaylist(string(result.body), isFilled)
	require.NoError(t, err)
	return p
}

// A gap is listed at the deadline, a result at the offset, and the playlists end only after both.
func TestAPIListingTimesAndNewWindows(t *testing.T) {
	c := startCluster(t, ladderVariable)
	key := c.createChannel(t, "a")
	for sequence, test := range []struct {
		expectedDelay  time.Duration
		expectedReason string
	}{{resultTimeout, "deadline"}, {listingOffset, ""}} {
		broadcast, start := fmt.Sprint("a/b", sequence), time.Now()
		require.Equal(t, http.StatusCreated, c.putSegment(0, key, broadcast+"/0", "x").status)
		savedBy := time.Now()
		require.Equal(t, http.StatusNoContent, c.sendTo(1, request{method: http.MethodDelete, url: "/v1/ingest/" + broadcast, token: key}).status)
		source := c.getSourcePlaylist(t, 2)
		assert.Equal(t, []any{sequence, 1, false}, []any{source.FirstSequence, len(source.Entries), source.IsEnded}, "a new window")
		assert.WithinDuration(t, start.Add(-4*time.Second), time.UnixMilli(source.Entries[0].Date), time.Second)

		lowest := c.fetchPlaylist(t, 1, fmt.Sprint("160p30/index.m3u8?_HLS_msn=", sequence), false)
		assert.WithinRange(t, time.Now(), start.Add(test.expectedDelay), savedBy.Add(test.expectedDelay+commitAllowance))
		assert.Equal(t, test.expectedReason, lowest.Entries[0].GapReason)
		waitUntil(t, time.Until(savedBy.Add(resultTimeout+commitAllowance)), "the source ends", func() bool { return c.getSourcePlaylist(t, 0).IsEnded })
		const endDelay = resultTimeout + 4*time.Second
		assert.True(t, c.fetchPlaylist(t, 1, fmt.Sprint("160p30/index.m3u8?_HLS_msn=", sequence+1), false).IsEnded)
		assert.WithinRange(t, time.Now(), start.Add(endDelay), savedBy.Add(endDelay+commitAllowance), "the renditions end 4 s after the deadline")
		for level, name := range renditions {
			p := c.fetchPlaylist(t, level%3, name+"/filled.m3u8", true)
			assert.Equal(t, []any{sequence, 1, true}, []any{p.FirstSequence, len(p.Entries), p.IsEnded}, name)
		}
		c.addWorkers(t, [][]string{{"--slots", "1"}})
	}
}

// A viewer who asks at a broadcast's start gets three segments, within the 15 s that clients are told to allow.
func TestAPIViewersWaitForAStartBuffer(t *testing.T) {
	c := startCluster(t, ladderVariable)
	c.addWorkers(t, [][]string{{"--slots", "1"}})
	key := c.createChannel(t, "a")
	require.Equal(t, http.StatusCreated, c.putSegment(0, key, "a/b/0", "x").status)
	for index := 1; index < 4; index++ {
		defer time.AfterFunc(time.Duration(index)*4*time.Second, func() { c.putSegment(0, key, fmt.Sprint("a/b/", index), "x") }).Stop()
	}
	assert.Len(t, c.getSourcePlaylist(t, 1).Entries, 1, "index.m3u8 is not held")
	assert.Equal(t, http.StatusOK, c.sendTo(2, request{url: "/hls/a/master.m3u8"}).status)
	for level, name := range renditions {
		assert.GreaterOrEqual(t, len(c.fetchPlaylist(t, level%3, name+"/filled.m3u8", true).Entries), 3, name)
	}
}
