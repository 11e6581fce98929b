package virtual

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/push"
)

// testEncoder is a source of 30 frames per second, each of which says who sent it and when.
type testEncoder struct {
	name             byte
	keyframeInterval time.Duration
}

var (
	primaryEncoder = testEncoder{name: 'p', keyframeInterval: 2 * time.Second}
	backupEncoder  = testEncoder{name: 'b', keyframeInterval: 2 * time.Second}
)

const frameLabelFormat = "<%c%06d>"

// writeFrames writes in real time, until duration has passed or a write fails.
func (e testEncoder) writeFrames(ctx context.Context, writer io.Writer, duration time.Duration) {
	const framesPerWrite = 6
	for index := int64(0); index < int64(duration*30/time.Second) && ctx.Err() == nil; {
		input := mpegts.Stream{Layout: mpegts.NewLayout(0, false)}
		for range framesPerWrite {
			frame := mpegtstest.NewVideoFrame(index*3000, index*3000, index%int64(e.keyframeInterval*30/time.Second) == 0, 100)
			frame.Data = fmt.Appendf(frame.Data, frameLabelFormat, e.name, index)
			input.Video, index = append(input.Video, frame), index+1
		}
		time.Sleep(framesPerWrite * time.Second / 30)
		if _, err := writer.Write(mpegts.Mux(nil, input)); err != nil {
			return
		}
	}
}

// startEncoder publishes to path for duration, and then ends the stream cleanly.
func (e testEncoder) startEncoder(c *Cluster, s *Server, path, streamKey string, duration time.Duration) stream {
	upload := startStream(c, s, path, streamKey, 0)
	go func() {
		e.writeFrames(c.t.Context(), upload.writer, duration)
		upload.writer.Close()
	}()
	return upload
}

// listedSegment describes a source segment by its first frame.
type listedSegment struct {
	encoder    byte
	frameIndex int
	first      media.Sample
	frameCount int
}

func fetchListedSegments(c *Cluster, s *Server) (segments []listedSegment) {
	_, text := c.FetchURL(s.URL+"/hls/news/source/index.m3u8", time.Second)
	for line := range strings.Lines(text) {
		if path, isURI := strings.CutPrefix(strings.TrimSpace(line), ".."); isURI {
			_, body := c.FetchURL(s.URL+"/hls/news"+path, time.Second)
			frames, err := mpegts.Demux([]byte(body))
			require.NoError(c.t, err)
			segment := listedSegment{first: frames.Video[0], frameCount: len(frames.Video)}
			_, err = fmt.Sscanf(string(segment.first.Data[bytes.LastIndexByte(segment.first.Data, '<'):]), frameLabelFormat, &segment.encoder, &segment.frameIndex)
			require.NoError(c.t, err)
			segments = append(segments, segment)
		}
	}
	return segments
}

// requireHandover requires continuous timestamps, and that the listed segments change once, to backupEncoder. It returns that one's first.
func requireHandover(c *Cluster, s *Server) listedSegment {
	segments := fetchListedSegments(c, s)
	index := slices.IndexFunc(segments, func(s listedSegment) bool { return s.encoder == backupEncoder.name })
	require.Positive(c.t, index, "index of the second publisher's first segment")
	for previousIndex, segment := range segments[1:] {
		previous := segments[previousIndex]
		require.InDelta(c.t, previous.first.DTS+int64(previous.frameCount)*3000, segment.first.DTS, 1, "DTS of segment %d", previousIndex+1)
		if previousIndex+1 != index {
			require.Equal(c.t, []any{previous.encoder, previous.frameIndex + previous.frameCount}, []any{segment.encoder, segment.frameIndex})
		}
	}
	require.True(c.t, segments[index].first.IsKeyframe)
	return segments[index]
}

func TestStandbyContinuesTheChannelWithItsNewestMedia(t *testing.T) {
	t.Parallel()
	for _, keyframeInterval := range []time.Duration{2 * time.Second, 10 * time.Second} {
		for name, fault := range map[string]Fault{"crash": Crash, "pause": Pause, "partition from clients": ClientPartition} {
			t.Run(fmt.Sprint(name, " ", keyframeInterval), func(t *testing.T) {
				t.Parallel()
				Test(t, Options{}, func(t *testing.T, c *Cluster) {
					streamKey := createChannel(c, "news")
					primary := primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, time.Hour)
					time.Sleep(time.Second)
					backup := testEncoder{backupEncoder.name, keyframeInterval}.startEncoder(c, c.Servers[1], "news", streamKey, time.Hour)
					time.Sleep(65 * time.Second)
					require.Empty(t, primary.answer)
					require.Empty(t, backup.answer)
					defer fault.Inject(c, c.Servers[0])()
					time.Sleep(5 * time.Second)
					startTime := time.Duration(requireHandover(c, c.Servers[2]).frameIndex) * time.Second / 30
					require.GreaterOrEqual(t, startTime, 65*time.Second-keyframeInterval-media.TargetDuration)
					time.Sleep(8 * time.Second)
					requireHandover(c, c.Servers[2])
					require.Empty(t, backup.answer)
				})
			})
		}
	}
}

// One of the two servers that fail in turn owns the channel, unless the incumbent's does.
func TestFailureOfAnotherServerGivesAStandbyNoTurn(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		t.Run(fmt.Sprint("incumbent on server ", index), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey, ingest := createChannel(c, "news"), c.Servers[index]
				primary := primaryEncoder.startEncoder(c, ingest, "news", streamKey, time.Hour)
				time.Sleep(time.Second)
				backup := backupEncoder.startEncoder(c, ingest, "news", streamKey, time.Hour)
				for _, fault := range []Fault{Crash, Pause, PeerPartition} {
					for _, other := range c.Servers {
						if time.Sleep(12 * time.Second); other != ingest {
							time.AfterFunc(5*time.Second, fault.Inject(c, other))
						}
					}
				}
				time.Sleep(12 * time.Second)
				require.Empty(t, primary.answer)
				require.Empty(t, backup.answer)
			})
		})
	}
}

func TestStreamWithTakeoverReplacesALiveOneWithoutLosingAFrame(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		primary := primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, time.Hour)
		time.Sleep(9 * time.Second)
		backupEncoder.startEncoder(c, c.Servers[1], "news?takeover=true", streamKey, time.Hour)
		time.Sleep(6 * time.Second)
		require.Len(t, primary.answer, 1)
		require.Regexp(t, "^410 .*took over", <-primary.answer)
		require.Zero(t, requireHandover(c, c.Servers[2]).frameIndex)
	})
}

func TestStandbyThatEndsIsToldThatNothingWasSaved(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		primary := primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, 30*time.Second)
		time.Sleep(time.Second)
		require.Regexp(t, "^409 .*takeover=true", <-backupEncoder.startEncoder(c, c.Servers[1], "news", streamKey, 10*time.Second).answer)
		require.Regexp(t, `^200 .*"segment_count":8\b`, <-primary.answer)
	})
}

func TestTakeoverThatWasAbandonedAtAPausedServerEvictsNobody(t *testing.T) {
	t.Parallel()
	const sized, chunked = "Content-Length: %d\r\n\r\n%s", "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
	for name, test := range map[string]struct{ path, bodyFormat string }{
		"stream":                   {"POST /v1/ingest/news?takeover=true", sized},
		"numbered segment":         {"PUT /v1/ingest/news/old/0?takeover=true", sized},
		"chunked numbered segment": {"PUT /v1/ingest/news/old/0?takeover=true", chunked},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				conn, err := c.HTTPClient.Transport.(*http.Transport).DialContext(t.Context(), "tcp", strings.TrimPrefix(c.Servers[0].URL, "http://"))
				require.NoError(t, err)
				resume := Pause.Inject(c, c.Servers[0])
				body := mpegtstest.NewSegment(t, 0, 10)
				_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n"+test.bodyFormat, test.path, streamKey, len(body), body)
				require.NoError(t, err)
				time.Sleep(3 * time.Second)
				conn.Close()
				later := primaryEncoder.startEncoder(c, c.Servers[1], "news", streamKey, 20*time.Second)
				time.Sleep(6 * time.Second)
				resume()
				require.Regexp(t, `^200 .*"segment_count":5\b`, <-later.answer)
				time.Sleep(5 * time.Second)
				require.Len(t, fetchListedSegments(c, c.Servers[2]), 5)
			})
		})
	}
}

func TestLivePushWaitsAsAStandbyAndSkipsItsOldMedia(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, 20*time.Second)
		time.Sleep(5 * time.Second)
		broadcast, err := push.New(push.Options{Servers: []string{c.Servers[1].URL}, Channel: "news", StreamKey: streamKey, HTTPClient: c.HTTPClient})
		require.NoError(t, err)
		reader, writer := io.Pipe()
		go func() {
			backupEncoder.writeFrames(t.Context(), writer, 200*time.Second)
			writer.Close()
		}()
		result := make(chan error, 1)
		go func() { result <- broadcast.RunLive(t.Context(), reader) }()
		time.Sleep(10 * time.Second)
		later := primaryEncoder.startEncoder(c, c.Servers[0], "news?takeover=true", streamKey, 170*time.Second)
		require.Regexp(t, "^200 ", <-later.answer)
		time.Sleep(6 * time.Second)
		require.GreaterOrEqual(t, requireHandover(c, c.Servers[2]).frameIndex, 172*30)
		require.NoError(t, <-result)
	})
}

func TestPushOfAFileWaitsAndThenPlaysItInRealTime(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		var file bytes.Buffer
		backupEncoder.writeFrames(t.Context(), &file, 12*time.Second)
		primary := primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, 40*time.Second)
		startTime := time.Now()
		time.Sleep(5 * time.Second)
		broadcast, err := push.New(push.Options{Servers: []string{c.Servers[1].URL}, Channel: "news", StreamKey: streamKey, HTTPClient: c.HTTPClient})
		require.NoError(t, err)
		source, err := broadcast.NewStreamSource(t.Context(), &file, nil)
		require.NoError(t, err)
		require.NoError(t, broadcast.Run(t.Context(), source))
		require.Regexp(t, "^200 ", <-primary.answer)
		require.InDelta(t, 49, time.Since(startTime).Seconds(), 1)
		require.Zero(t, requireHandover(c, c.Servers[2]).frameIndex)
	})
}

func TestTakeoverWhoseServerFailsBeforeItsFirstSegmentEvictsNobody(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		primary := primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, 24*time.Second)
		time.Sleep(6 * time.Second)
		delayed := backupEncoder.startEncoder(c, c.Servers[1], "news?takeover=true", streamKey, time.Hour)
		time.Sleep(2500 * time.Millisecond)
		time.AfterFunc(4*time.Second, PeerPartition.Inject(c, c.Servers[1]))
		require.Regexp(t, "^503 .*connect again", <-delayed.answer)
		require.Regexp(t, `^200 .*"segment_count":6\b`, <-primary.answer)
	})
}
