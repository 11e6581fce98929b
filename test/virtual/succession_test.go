package virtual

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// sendBurst sends segmentCount times 4 s of media at once, and then stays connected.
func sendBurst(c *Cluster, s *Server, name, streamKey string, segmentCount int64) stream {
	upload := startStream(c, s, name, streamKey, 0)
	for index := range segmentCount {
		_, err := upload.writer.Write(mpegtstest.NewSegment(c.t, index, 10))
		require.NoError(c.t, err)
	}
	return upload
}

func TestPacedStreamDoesNotDelayItsSuccessor(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		segmentCount int64 // The lead of 5 minutes is 75 segments, and the queue holds 8.
		isReset      bool
		query        string // Of the successor.
	}{
		"connected, with a full queue": {segmentCount: 86, query: "?takeover=true"},
		"reset":                        {segmentCount: 83, isReset: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				paced := sendBurst(c, c.Servers[0], "news", streamKey, test.segmentCount)
				time.Sleep(8 * time.Second)
				if test.isReset {
					paced.writer.CloseWithError(io.ErrClosedPipe)
				}
				successor := sendBurst(c, c.Servers[0], "news"+test.query, streamKey, 1)
				successor.writer.Close()
				time.Sleep(6 * time.Second) // The successor inherits the lead, so it is paced for one segment.
				require.Len(t, successor.answer, 1, "the successor is still waiting")
				require.Regexp(t, `^200 .*"segment_count":1\b`, <-successor.answer)
			})
		})
	}
}

func fetchSourcePlaylist(c *Cluster, name string) string {
	_, text := c.FetchURL(c.Servers[2].URL+"/hls/"+name+"/source/index.m3u8", time.Second)
	return text
}

// createEndedChannel returns right after the playlists of a first broadcast have ended.
func createEndedChannel(c *Cluster, name string) (streamKey string) {
	streamKey = createChannel(c, name)
	sendBurst(c, c.Servers[0], name, streamKey, 1).writer.Close()
	c.WaitUntil("the playlists end", func() bool { return strings.Contains(fetchSourcePlaylist(c, name), "#EXT-X-ENDLIST") })
	return streamKey
}

func TestBroadcastAfterAnEndedOneSavesNothingAfterItsKeyRotation(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		sendBurst(c, c.Servers[0], "news", createEndedChannel(c, "news"), 1).writer.Close()
		time.Sleep(time.Second)
		_, err := c.Admin.RotateStreamKey(t.Context(), "news")
		require.NoError(t, err)
		expected := fetchSourcePlaylist(c, "news")
		time.Sleep(8 * time.Second)
		require.Contains(t, fetchSourcePlaylist(c, "news"), expected, "the window was replaced after the rotation")
	})
}

func TestShortStreamAfterAnEndedOneIsSavedWhole(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createEndedChannel(c, "news")
		var uploads []stream
		for _, s := range c.Servers {
			upload := sendBurst(c, s, "news", streamKey, 2)
			upload.writer.Close()
			uploads = append(uploads, upload)
			time.Sleep(time.Second)
		}
		for _, upload := range uploads {
			require.Regexp(t, `^200 .*"segment_count":2\b`, <-upload.answer)
		}
	})
}

// The successor has its first segment 0.5 s after the first stream's end, which a partition delays.
func TestCleanlyEndedStreamIsSavedBeforeItsSuccessorOnAnotherServer(t *testing.T) {
	t.Parallel()
	// A longer partition looks like a crash, and the channel must continue.
	for duration, expectedAnswer := range map[time.Duration]string{1200 * time.Millisecond: "^200 ", 4 * time.Second: "^410 "} {
		t.Run(duration.String(), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				first := sendBurst(c, c.Servers[0], "news", streamKey, 2)
				time.Sleep(2 * time.Second)
				time.AfterFunc(duration, PeerPartition.Inject(c, c.Servers[0]))
				first.writer.Close()
				time.Sleep(500 * time.Millisecond)
				successor := sendBurst(c, c.Servers[1], "news", streamKey, 1)
				successor.writer.Close()
				require.Regexp(t, "^200 ", <-successor.answer)
				require.Regexp(t, expectedAnswer, <-first.answer)
			})
		})
	}
}

func TestReconnectWindowCountsFromTheCrashOfTheServer(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		sendBurst(c, c.Servers[0], "news", createChannel(c, "news"), 2)
		time.Sleep(3900 * time.Millisecond)
		defer Crash.Inject(c, c.Servers[0])()
		time.Sleep(29 * time.Second)
		text := fetchSourcePlaylist(c, "news")
		require.Contains(t, text, "#EXTINF")
		require.NotContains(t, text, "#EXT-X-ENDLIST", "the broadcast has ended 29 s after the crash")
	})
}

// The channels have different owners, and some return to the restarted server. That is over
// before the window's last 3 s, in which a handover would extend it.
func TestOnlyAFailureBeforeTheNextSegmentMovesTheReconnectWindow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault                            Fault
		delay, duration, expectedEndTime time.Duration
	}{
		"immediate restart": {Crash, 3900 * time.Millisecond, 0, 33900 * time.Millisecond},
		"later restart":     {Crash, 3900 * time.Millisecond, 10 * time.Second, 33900 * time.Millisecond},
		"unrelated crash":   {Crash, 7 * time.Second, 0, 30 * time.Second},
		"graceful restart":  {Restart, 3 * time.Second, 0, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKeys := map[string]string{}
				for _, name := range strings.Fields("a b c d e f g h") {
					streamKeys[name] = createChannel(c, name)
				}
				savedAt := time.Now()
				for name, streamKey := range streamKeys {
					if upload := sendBurst(c, c.Servers[0], name, streamKey, 2); test.expectedEndTime == 30*time.Second {
						time.AfterFunc(200*time.Millisecond, func() { upload.writer.CloseWithError(io.ErrClosedPipe) })
					}
				}
				time.Sleep(test.delay)
				endFault := test.fault.Inject(c, c.Servers[0])
				time.Sleep(test.duration)
				endFault()
				for _, offset := range []time.Duration{-200 * time.Millisecond, 1500 * time.Millisecond} {
					time.Sleep(time.Until(savedAt.Add(test.expectedEndTime + offset)))
					for name := range streamKeys {
						text := fetchSourcePlaylist(c, name)
						require.Contains(t, text, "#EXTINF")
						require.Equal(t, offset > 0, strings.Contains(text, "#EXT-X-ENDLIST"), "end tag of channel %s at offset %v", name, offset)
					}
				}
			})
		})
	}
}

// The first stream has its first segment only after later streams have connected.
func TestDelayedStreamNeitherFollowsNorReplacesALaterOne(t *testing.T) {
	t.Parallel()
	for name, hasEndedBroadcast := range map[string]bool{"after a later broadcast": true, "older than the shard's floor": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				delayed, data := sendBurst(c, c.Servers[0], "news", streamKey, 0), mpegtstest.NewSegment(t, 0, 10)
				for part := range slices.Chunk(data, len(data)/8+1) {
					_, err := delayed.writer.Write(part)
					require.NoError(t, err)
					time.Sleep(5 * time.Second)
				}
				if hasEndedBroadcast {
					sendBurst(c, c.Servers[1], "news", streamKey, 1).writer.Close()
					time.Sleep(time.Second)
				}
				latest := sendBurst(c, c.Servers[1], "news", streamKey, 1)
				time.Sleep(time.Second)
				if _, err := delayed.writer.Write(mpegtstest.NewSegment(t, 1, 10)); !hasEndedBroadcast { // Otherwise it is disconnected by now.
					require.NoError(t, err)
				}
				time.Sleep(time.Second)
				require.Equal(t, 1, strings.Count(fetchSourcePlaylist(c, "news"), "#EXTINF"))
				latest.writer.Close()
				require.Regexp(t, "^200 ", <-latest.answer)
				require.Regexp(t, "^410 ", <-delayed.answer)
			})
		})
	}
}

func TestSilentStreamSavesItsTailBeforeAReconnectToAnotherServer(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		silent := sendBurst(c, c.Servers[0], "news", streamKey, 2)
		time.Sleep(4 * time.Second)
		require.Empty(t, silent.answer, "a stream's own announcement does not replace it")
		successor := sendBurst(c, c.Servers[1], "news", streamKey, 1)
		time.Sleep(3 * time.Second)
		successor.writer.Close()
		require.Regexp(t, "^200 ", <-successor.answer)
		require.Regexp(t, "^410 ", <-silent.answer)
		require.Equal(t, 3, strings.Count(fetchSourcePlaylist(c, "news"), "#EXTINF"))
	})
}

// fetchStartTicks returns the first DTS of each listed source segment of the channel news.
func fetchStartTicks(t *testing.T, c *Cluster) (startTicks []int64) {
	for line := range strings.Lines(fetchSourcePlaylist(c, "news")) {
		if path, isURI := strings.CutPrefix(strings.TrimSpace(line), ".."); isURI {
			_, body := c.FetchURL(c.Servers[2].URL+"/hls/news"+path, time.Second)
			segment, err := mpegts.Demux([]byte(body))
			require.NoError(t, err)
			startTicks = append(startTicks, segment.Video[0].DTS)
		}
	}
	return startTicks
}

// The first stream's segment is committed while the successor's first one is being stored.
func TestTimestampsContinueInATakeoverFromAnotherServer(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		first := sendBurst(c, c.Servers[0], "news", streamKey, 2)
		time.Sleep(300 * time.Millisecond)
		successor := sendBurst(c, c.Servers[1], "news", streamKey, 1)
		time.Sleep(300 * time.Millisecond)
		for _, s := range c.Servers {
			s.SetSyncLatency(80 * time.Millisecond)
		}
		_, err := successor.writer.Write(mpegtstest.NewSegment(t, 1, 10))
		require.NoError(t, err)
		successor.writer.Close()
		time.Sleep(70 * time.Millisecond)
		resume := Pause.Inject(c, c.Servers[1])
		first.writer.Close()
		require.Regexp(t, "^200 ", <-first.answer)
		resume()
		require.Regexp(t, "^200 ", <-successor.answer)
		startTicks := fetchStartTicks(t, c)
		require.IsIncreasing(t, startTicks, "the successor repeats the timestamps")
		require.Len(t, startTicks, 4)
	})
}

func TestSilentStreamYieldsOnlyToASuccessorThatSendsFrames(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		segmentCount int64
		isReset      bool
	}{"connected without a frame": {0, false}, "reset without a frame": {0, true}, "reset after frames": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				live := sendBurst(c, c.Servers[0], "news", streamKey, 2)
				time.Sleep(4 * time.Second)
				_, err := live.writer.Write(mpegtstest.NewSegment(t, 2, 10))
				require.NoError(t, err)
				time.Sleep(600 * time.Millisecond)
				other := sendBurst(c, c.Servers[1], "news", streamKey, test.segmentCount)
				time.Sleep(200 * time.Millisecond)
				if test.isReset {
					other.writer.CloseWithError(io.ErrClosedPipe)
				}
				time.Sleep(5 * time.Second)
				live.writer.Close()
				require.Regexp(t, "^200 ", <-live.answer)
			})
		})
	}
}

// The lead of 5 minutes is 75 segments, and the queue holds 8, so the end is still in the socket.
func TestUnreadCleanEndOfAPacedStreamIsSavedBeforeItsSuccessor(t *testing.T) {
	t.Parallel()
	for name, serverIndex := range map[string]int{"same server": 0, "another server": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				paced := sendBurst(c, c.Servers[0], "news", streamKey, 88)
				paced.writer.Close()
				time.Sleep(3 * time.Second)
				successor := backupEncoder.startEncoder(c, c.Servers[serverIndex], "news", streamKey, 80*time.Second)
				require.Regexp(t, `^200 .*"segment_count":88\b`, <-paced.answer)
				require.Regexp(t, `^200 .*"segment_count":20\b`, <-successor.answer)
			})
		})
	}
}

func TestSilentStreamOutlastsASuccessorThatEndsWithoutASegment(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		live := sendBurst(c, c.Servers[0], "news", streamKey, 2)
		time.Sleep(4 * time.Second)
		_, err := live.writer.Write(mpegtstest.NewSegment(t, 2, 10))
		require.NoError(t, err)
		time.Sleep(600 * time.Millisecond)
		other := startStream(c, c.Servers[1], "news", streamKey, 0)
		var frames []media.Sample
		for index := range int64(5) {
			frames = append(frames, mpegtstest.NewVideoFrame(index*3000, index*3000, false, 2000))
		}
		_, err = other.writer.Write(mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: frames}))
		require.NoError(t, err)
		time.Sleep(200 * time.Millisecond)
		other.writer.Close()
		time.Sleep(5 * time.Second)
		live.writer.Close()
		require.Regexp(t, "^200 ", <-live.answer)
	})
}
