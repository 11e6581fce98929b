package audit

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// encodeSegment returns 4 s of MPEG-TS that starts at offsetSeconds, the DTS at which ffprobe sees it end,
// and the delay of its first picture, which is constant.
func encodeSegment(t *testing.T, offsetSeconds int) (segment []byte, endTicks, delayTicks int64) {
	arguments := fmt.Sprintf("-f lavfi -i color=s=160x90:r=10:d=4 -c:v libx264 -g 40 -output_ts_offset %d -f mpegts -", offsetSeconds)
	segment, err := exec.Command("ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	probe := exec.Command("ffprobe", strings.Fields("-v error -show_entries packet=pts,dts -of csv=p=0 -")...)
	probe.Stdin = bytes.NewReader(segment)
	output, err := probe.Output()
	require.NoError(t, err)
	var pts, dts int64
	_, err = fmt.Sscanf(string(output), "%d,%d", &pts, &dts)
	require.NoError(t, err)
	return segment, dts + 4*90_000, pts - dts
}

// Every server reports the end of the newest saved segment, also right after its own pause.
func TestAPITimeline(t *testing.T) {
	c := startCluster(t)
	key, otherKey := c.createChannel(t, "a"), c.createChannel(t, "other")
	getIngestState := func(server int, token string) response {
		return c.sendTo(server, request{url: "/v1/ingest/a", token: token})
	}
	assert.JSONEq(t, "{}", string(getIngestState(1, key).body))
	for _, token := range []string{"", otherKey, c.AdminToken, c.JoinToken} {
		assertError(t, 401, getIngestState(2, token), "timeline without the stream key")
	}
	assertError(t, 404, c.sendTo(0, request{url: "/v1/ingest/unknown", token: key}), "timeline of an unknown channel")

	for index, paused := range c.servers {
		segment, endTicks, delayTicks := encodeSegment(t, 100+4*index)
		// A server that is not congested accepts a hedged upload.
		upload := request{method: http.MethodPut, url: fmt.Sprint("/v1/ingest/a/b/", index), token: key, body: segment, headers: map[string]string{"Sparecast-Hedge": "true"}}
		require.NoError(t, paused.Pause())
		waitUntil(t, 15*time.Second, "the segment is saved", func() bool { return isSuccess(c.sendTo((index+1)%3, upload).status) })
		require.NoError(t, paused.Resume())
		for offset := range c.servers {
			var result response
			waitUntil(t, 15*time.Second, "a final answer", func() bool {
				result = getIngestState((index+offset)%3, key)
				return !isRetryable(result.status)
			})
			assert.JSONEq(t, fmt.Sprintf(`{"end_ticks": %d, "pts_delay": %d, "video_only": true}`, endTicks, delayTicks), string(result.body))
			assert.Equal(t, "no-store", result.header.Get("Cache-Control"))
		}
		waitUntil(t, 15*time.Second, "the paused server is ready", func() bool { return paused.IsReady(t.Context()) })
	}

	require.Equal(t, http.StatusOK, c.sendAdmin(0, http.MethodPut, "/v1/channels/a", `{"disabled": true}`).status)
	time.Sleep(banLimit)
	assertError(t, 410, getIngestState(1, key), "timeline of a banned channel")
}
