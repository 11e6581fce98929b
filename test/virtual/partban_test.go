package virtual

import (
	"encoding/binary"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// The ban ends before the owner has closed the broadcast, whose open segment still has streams.
func TestRenditionsAfterAShortBanHaveNoPartOfTheBannedBroadcast(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Duration: time.Minute, ChannelCount: 1, WorkerCount: 8})
		streamKey := setLatencyMode(c, channel.LatencyLow)
		putLadder(c, "small", "", media.Rendition{Name: "tiny", Width: 32, Height: 18, FrameRate: 30, Bitrate: 20_000})
		selectLadder(c, "news", "small")
		banned := primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, time.Hour)
		time.Sleep(10700 * time.Millisecond)
		for _, isDisabled := range []bool{true, false} {
			_, err := c.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{Disabled: &isDisabled})
			require.NoError(t, err)
			banned.writer.CloseWithError(http.ErrAbortHandler)
			time.Sleep(100 * time.Millisecond)
		}
		backupEncoder.startEncoder(c, c.Servers[1], "news?takeover=true", streamKey, time.Hour)
		time.Sleep(8 * time.Second)

		_, text := fetchFromAny(c, "/hls/news/tiny/filled.m3u8")
		encodedCount := 0
		for _, match := range partPattern.FindAllStringSubmatch(text, -1) {
			if name := match[1]; name != "" {
				_, source := fetchFromAny(c, sourceDirectory+name)
				status, result := fetchFromAny(c, "/hls/news/tiny/"+name)
				require.Equal(t, http.StatusOK, status, "%s: %s", name, result)
				if result != source {
					checksum := binary.LittleEndian.AppendUint64(nil, object.ComputeChecksum([]byte(source)))
					require.True(t, strings.Contains(result, string(checksum)), "%s is no encode of its source part", name)
					encodedCount++
				}
			}
		}
		require.GreaterOrEqual(t, encodedCount, 8)
	})
}
