package virtual

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// stream is a continuous MPEG-TS upload.
type stream struct {
	writer *io.PipeWriter
	answer chan string
}

func createChannel(c *Cluster, name string) (streamKey string) {
	created, err := c.Admin.PutChannel(c.t.Context(), name, registry.ChannelUpdate{})
	require.NoError(c.t, err)
	return created.StreamKey
}

// startStream sends segmentCount times 4 s of media, each once it would have been recorded, and then stays connected.
func startStream(c *Cluster, s *Server, name, streamKey string, segmentCount int64) stream {
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, s.URL+"/v1/ingest/"+name, reader)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+streamKey)
	var segments [][]byte
	for index := range segmentCount {
		segments = append(segments, mpegtstest.NewSegment(c.t, index, 100))
	}
	go func() {
		for _, segment := range segments {
			select {
			case <-time.After(4 * time.Second):
				_, _ = writer.Write(segment) // The answer has the cause of a failure.
			case <-c.t.Context().Done():
			}
		}
		<-c.t.Context().Done()
		writer.CloseWithError(io.ErrClosedPipe)
	}()
	answer := make(chan string, 1)
	go func() {
		response, err := c.HTTPClient.Do(request)
		if err != nil {
			answer <- err.Error()
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		answer <- fmt.Sprintf("%d %s", response.StatusCode, body)
	}()
	return stream{writer, answer}
}

func TestOnlyAnIsolatedServerDisconnectsItsStreams(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		leader := c.FindLeader()
		streams := map[*Server]stream{}
		for _, s := range c.Servers {
			streams[s] = startStream(c, s, s.Name, createChannel(c, s.Name), 20)
		}
		time.Sleep(9 * time.Second)
		endFault := PeerPartition.Inject(c, leader)
		time.Sleep(3 * time.Second)
		endFault()
		time.Sleep(8 * time.Second)
		require.Empty(t, streams[leader].answer, "a short partition disconnects nobody")

		leader = c.FindLeader()
		defer PeerPartition.Inject(c, leader)()
		time.Sleep(7 * time.Second)
		require.Len(t, streams[leader].answer, 1, "the isolated server keeps its stream")
		require.Regexp(t, "^503 .*cut off", <-streams[leader].answer)
		time.Sleep(20 * time.Second)
		for s, other := range streams {
			require.Empty(t, other.answer, s.Name)
		}
	})
}

// The server cannot tell this outage from its own partition.
func TestIsolatedServerSavesWhatItHasReceivedAfterTheOutage(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		upload := startStream(c, c.Servers[0], "news", createChannel(c, "news"), 3)
		time.Sleep(9 * time.Second)
		reverts := []func(){Pause.Inject(c, c.Servers[1]), Pause.Inject(c, c.Servers[2])}
		time.Sleep(7 * time.Second)
		require.Len(t, upload.answer, 1, "the disconnect does not wait for the saves")
		for _, revert := range reverts {
			revert()
		}
		time.Sleep(8 * time.Second)
		_, text := c.FetchURL(c.Servers[0].URL+"/hls/news/source/index.m3u8", time.Second)
		require.Equal(t, 3, strings.Count(text, "#EXTINF"), text)
		require.NotContains(t, text, "#EXT-X-ENDLIST")
	})
}

func TestConnectedPublisherExtendsTheReconnectWindow(t *testing.T) {
	t.Parallel()
	for name, segmentCount := range map[string]int64{"with frames": 10, "without frames": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				first := startStream(c, c.Servers[0], "news", streamKey, 2)
				time.Sleep(9 * time.Second)
				first.writer.CloseWithError(io.ErrClosedPipe)
				time.Sleep(29 * time.Second)
				startStream(c, c.Servers[1], "news", streamKey, segmentCount)
				fetchPlaylist := func() string {
					status, body := c.FetchURL(c.Servers[2].URL+"/hls/news/source/index.m3u8", time.Second)
					require.Equal(t, http.StatusOK, status)
					return body
				}
				time.Sleep(7 * time.Second)
				require.NotContains(t, fetchPlaylist(), "#EXT-X-ENDLIST")
				time.Sleep(15 * time.Second)
				if segmentCount == 0 {
					require.Contains(t, fetchPlaylist(), "#EXT-X-ENDLIST", "the extension is bounded")
				} else {
					require.NotContains(t, fetchPlaylist(), "#EXT-X-ENDLIST")
				}
			})
		})
	}
}

func TestServerThatReachesOnlyANonMemberDisconnectsItsStreams(t *testing.T) {
	t.Parallel()
	Test(t, Options{ServerCount: 5}, func(t *testing.T, c *Cluster) {
		separated := c.Servers[0]
		upload := startStream(c, separated, "news", createChannel(c, "news"), 20)
		other := startStream(c, c.Servers[4], "sports", createChannel(c, "sports"), 20)
		time.Sleep(9 * time.Second)
		for _, s := range c.Servers[1:4] {
			defer c.Network.AddRules(nettest.Rule{From: separated.Host, To: s.Host, LossShare: 1}, nettest.Rule{From: s.Host, To: separated.Host, LossShare: 1})()
		}
		time.Sleep(9 * time.Second)
		require.Len(t, upload.answer, 1, "the separated server keeps its stream")
		require.Regexp(t, "^503 .*cut off", <-upload.answer)
		require.Empty(t, other.answer)
	})
}

func TestServerWithoutEtcdDisconnectsItsStreamsOnlyIfOthersHaveIt(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		var streams []stream
		for _, s := range c.Servers {
			streams = append(streams, startStream(c, s, s.Name, createChannel(c, s.Name), 20))
		}
		time.Sleep(9 * time.Second)
		for _, isPartitioned := range []bool{true, false} {
			for _, s := range c.Servers {
				s.Metadata.SetPartitioned(isPartitioned)
			}
			time.Sleep(12 * time.Second)
		}
		require.Empty(t, streams[0].answer, "an outage of etcd disconnects nobody")
		defer MetadataPartition.Inject(c, c.Servers[0])()
		time.Sleep(9 * time.Second)
		require.Len(t, streams[0].answer, 1, "the server without etcd keeps its stream")
		require.Regexp(t, "^503 .*cut off", <-streams[0].answer)
		require.Empty(t, streams[1].answer)
		require.Empty(t, streams[2].answer)
	})
}
