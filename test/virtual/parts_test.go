package virtual

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const sourceDirectory = "/hls/news/source/"

var (
	partPattern = regexp.MustCompile(`#EXT-X-PART:DURATION=[\d.]+,URI="(b\d+-(\d+)\.(\d+)\.ts)"|\n(\.\./segments/.*)`)
	hintPattern = regexp.MustCompile(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="(b\d+-(\d+)\.(\d+)\.ts)"`)
)

func setLatencyMode(c *Cluster, mode channel.LatencyMode) (streamKey string) {
	updated, err := c.Admin.PutChannel(c.t.Context(), "news", registry.ChannelUpdate{LatencyMode: &mode})
	require.NoError(c.t, err)
	return updated.StreamKey
}

func fetchFromAny(c *Cluster, path string) (status int, body string) {
	return (&partViewer{Cluster: c}).fetchPath(path)
}

// fetchPath asks a random server, and avoids the one that has failed last, as a load balancer does.
func (v *partViewer) fetchPath(path string) (status int, body string) {
	for range 100 {
		s := v.SelectAny()
		if s == v.failedServer {
			continue
		}
		if status, body = v.FetchURL(s.URL+path, 1500*time.Millisecond); status != 0 && status != http.StatusServiceUnavailable {
			break
		}
		v.failedServer = s
		time.Sleep(50 * time.Millisecond)
	}
	return status, body
}

// partViewer follows the source by blocking reloads, and compares everything that it is given.
type partViewer struct {
	*Cluster
	contents map[string]string // By URI.
	names    []string          // Of the parts, in the order of their first listing.
	query    string

	failedServer *Server
}

func newPartViewer(c *Cluster) *partViewer {
	c.WaitUntil("the source is listed", func() bool {
		status, _ := fetchFromAny(c, sourceDirectory+"filled.m3u8")
		return status == http.StatusOK
	})
	return &partViewer{Cluster: c, contents: map[string]string{}}
}

func (v *partViewer) fetchOnce(uri string) (content string, isNew bool) {
	if content, exists := v.contents[uri]; exists {
		return content, false
	}
	status, content := v.fetchPath(strings.Replace(sourceDirectory+uri, "source/../", "", 1))
	require.Equal(v.t, http.StatusOK, status, "%s: %s", uri, content)
	v.contents[uri] = content
	return content, true
}

// watchFor also returns at the end of the broadcast. It requires that each segment is its parts.
func (v *partViewer) watchFor(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		status, text := v.fetchPath(sourceDirectory + "filled.m3u8" + v.query)
		require.Equal(v.t, http.StatusOK, status, text)
		var joined string
		for _, match := range partPattern.FindAllStringSubmatch(text, -1) {
			content, isNew := v.fetchOnce(match[1] + match[4])
			if match[1] == "" {
				require.True(v.t, joined == "" || joined == content, "%s differs from its parts", match[4])
				joined = ""
			} else if joined += content; isNew {
				v.names = append(v.names, match[1])
			}
		}
		hint := hintPattern.FindStringSubmatch(text)
		if hint == nil {
			require.Contains(v.t, text, "#EXT-X-ENDLIST")
			return
		}
		query := fmt.Sprintf("?_HLS_msn=%s&_HLS_part=%s", hint[2], hint[3])
		require.NotEqual(v.t, v.query, query, "a blocking reload has returned without its part")
		v.query = query
	}
}

// requireContinuity returns the names of the publishers whose frames the parts hold, in order.
func (v *partViewer) requireContinuity() (encoders string) {
	var nextDTS int64
	var nextIndex int
	for _, name := range v.names {
		part, err := mpegts.Demux([]byte(v.contents[name]))
		require.NoError(v.t, err)
		var encoder byte
		var frameIndex int
		first := part.Video[0]
		_, err = fmt.Sscanf(string(first.Data[bytes.LastIndexByte(first.Data, '<'):]), frameLabelFormat, &encoder, &frameIndex)
		require.NoError(v.t, err)
		if encoders != "" {
			require.InDelta(v.t, nextDTS, first.DTS, 1, "DTS of %s", name)
		}
		if strings.HasSuffix(encoders, string(encoder)) {
			require.Equal(v.t, nextIndex, frameIndex, "first frame of %s", name)
		} else {
			require.True(v.t, first.IsKeyframe && strings.HasSuffix(name, ".0.ts"), "%s starts a broadcast", name)
			encoders += string(encoder)
		}
		nextDTS, nextIndex = first.DTS+int64(len(part.Video))*3000, frameIndex+len(part.Video)
	}
	return encoders
}

// requireRecentParts fetches the newest parts again, now that their segments are complete.
func (v *partViewer) requireRecentParts() {
	for _, name := range v.names[len(v.names)-30:] {
		status, content := v.fetchPath(sourceDirectory + name)
		require.True(v.t, status == http.StatusOK && content == v.contents[name], "%s has status %d or other bytes", name, status)
	}
}

func TestPartsContinueThroughTheFailureOfAnotherServer(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{Crash, EmptyDisk, Pause, PeerPartition, DuplicateCommits} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				upload := primaryEncoder.startEncoder(c, c.Servers[0], "news", setLatencyMode(c, channel.LatencyLow), time.Hour)
				viewer := newPartViewer(c)
				for _, s := range c.Servers[1:] {
					viewer.watchFor(5300 * time.Millisecond)
					revert := fault.Inject(c, s)
					viewer.watchFor(8 * time.Second)
					revert()
					repaired, cancel := context.WithCancel(t.Context())
					go func() { defer cancel(); c.WaitUntilRepaired() }()
					for repaired.Err() == nil {
						viewer.watchFor(time.Second)
					}
				}
				viewer.watchFor(5 * time.Second)
				require.Empty(t, upload.answer)
				require.Equal(t, "p", viewer.requireContinuity())
				viewer.requireRecentParts()
			})
		})
	}
}

func TestPartsOfAnIncompleteSegmentSurviveTheirPublisher(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{"crash with a standby": "news", "takeover": "news?takeover=true"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := setLatencyMode(c, channel.LatencyLow)
				primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, time.Hour)
				viewer := newPartViewer(c)
				viewer.watchFor(2 * time.Second)
				backupEncoder.startEncoder(c, c.Servers[1], path, streamKey, 30*time.Second)
				viewer.watchFor(8 * time.Second)
				if path == "news" {
					c.Servers[0].Kill()
				}
				viewer.watchFor(time.Minute)
				require.Equal(t, "pb", viewer.requireContinuity())
				viewer.requireRecentParts()
			})
		})
	}
}

func TestHintedPartIsServedOnceItIsCommittedAndHiddenByABan(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		primaryEncoder.startEncoder(c, c.Servers[0], "news", setLatencyMode(c, channel.LatencyLow), time.Hour)
		newPartViewer(c).watchFor(9 * time.Second)
		var hint []string
		for _, s := range c.Servers {
			_, text := c.FetchURL(s.URL+sourceDirectory+"index.m3u8", time.Second)
			hint = hintPattern.FindStringSubmatch(text)
			status, _ := c.FetchURL(s.URL+sourceDirectory+hint[1], 3*time.Second)
			require.Equal(t, http.StatusOK, status)
			_, text = c.FetchURL(s.URL+sourceDirectory+"index.m3u8", time.Second)
			require.Contains(t, text, hint[1]+`"`)
			require.NotEqual(t, hint[1], hintPattern.FindStringSubmatch(text)[1], "a part was served before its listing")
		}
		sequence, _ := strconv.Atoi(hint[2])
		for path, expected := range map[string]int{
			sourceDirectory + strings.Replace(hint[1], "-"+hint[2], fmt.Sprint("-", sequence+5), 1): http.StatusNotFound,
			sourceDirectory + strings.Replace(hint[1], "-", "-0", 1):                                http.StatusNotFound,
			sourceDirectory + fmt.Sprintf("index.m3u8?_HLS_msn=%d&_HLS_part=0", sequence+5):         http.StatusBadRequest,
			sourceDirectory + "index.m3u8?_HLS_msn=0&_HLS_part=-1":                                  http.StatusBadRequest,
		} {
			status, _ := fetchFromAny(c, path)
			require.Equal(t, expected, status, path)
		}
		c.WaitUntil("a rendition without workers serves the part", func() bool {
			status, _ := fetchFromAny(c, "/hls/news/160p30/"+hint[1])
			return status == http.StatusOK
		})
		_, master := fetchFromAny(c, "/hls/news/master.m3u8")
		_, variant := fetchFromAny(c, "/hls/news/"+regexp.MustCompile(`source/.*`).FindString(master))
		require.Contains(t, variant, "#EXTINF")
		require.Contains(t, variant, "#EXT-X-PART:")

		for _, isDisabled := range []bool{true, false} {
			_, err := c.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{Disabled: &isDisabled})
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
			status, _ := fetchFromAny(c, sourceDirectory+hint[1])
			require.Equal(t, http.StatusGone, status)
		}
	})
}

func TestLatencyModeAppliesFromTheNextPlaylists(t *testing.T) {
	t.Parallel()
	Test(t, Options{Configure: func(c *config.Config) { c.LatencyMode = channel.LatencyLow }}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		requireMode := func(expected channel.LatencyMode, expectedWarning string) {
			t.Helper()
			time.Sleep(14 * time.Second)
			_, text := fetchFromAny(c, sourceDirectory+"index.m3u8")
			require.Equal(t, expected == channel.LatencyLow, strings.Contains(text, "#EXT-X-PART"), text)
			require.Equal(t, expected == channel.LatencyLow, strings.Contains(text, "PART-HOLD-BACK"), text)
			detail, err := c.Admin.GetChannel(t.Context(), "news")
			require.NoError(t, err)
			require.Equal(t, expected, detail.Input.LatencyMode)
			require.Equal(t, expectedWarning, regexp.MustCompile(`low latency needs \w+ \w+`).FindString(strings.Join(detail.Input.Warnings, " ")))
		}
		primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, time.Hour)
		requireMode(channel.LatencyLow, "")
		setLatencyMode(c, channel.LatencyStandard)
		requireMode(channel.LatencyLow, "")
		longEncoder := testEncoder{name: 'l', keyframeInterval: 10 * time.Second}
		longEncoder.startEncoder(c, c.Servers[1], "news?takeover=true", streamKey, 16*time.Second)
		requireMode(channel.LatencyLow, "") // Its viewers would stall otherwise.
		time.Sleep(10 * time.Second)
		backupEncoder.startEncoder(c, c.Servers[1], "news", streamKey, 16*time.Second)
		requireMode(channel.LatencyStandard, "")
		time.Sleep(10 * time.Second)
		setLatencyMode(c, channel.LatencyDefault)
		longEncoder.startEncoder(c, c.Servers[2], "news", streamKey, time.Hour)
		requireMode(channel.LatencyStandard, "low latency needs an IDR")

		_, err := c.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{LatencyMode: new(channel.LatencyMode("fast"))})
		require.ErrorContains(t, err, `latency_mode is "fast"`)
	})
}

func TestPartsKeepThePromisesThroughAFailureOfEachServer(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{PowerLoss, Pause} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Duration: 80 * time.Second, ChannelCount: 6, LatencyMode: "low"})
				for _, s := range c.Servers {
					r.RunFault(fault, s, 5*time.Second)
				}
				result := r.RequirePromises()
				require.Greater(t, result.Coverage.PartCount, 7*result.Coverage.SegmentCount)
			})
		})
	}
}

// A publisher that exits leaves an open segment, which the next broadcast or the end of the reconnect window completes.
func TestPartsKeepThePromisesWhenPublishersExit(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		result := c.StartLoad(Load{Scenario: `
duration: 90s
load: 0.5
channels: [{name: streams, count: 8, latency_mode: low}]
workers: [{name: runners, count: 12, slots: 4}]
viewers: {count: 16, link_mbps: [20, 30]}
events:
  - {at: 18s, action: restart, target: streams, fraction: 0.5, duration: 5s, ramp: 3s}
  - {at: 41s, action: kill, target: streams, fraction: 0.25, ramp: 2s}
  - {at: 46s, action: kill, target: streams, fraction: 0.25, ramp: 2s, exit: notice}
`}).RequirePromises()
		require.Positive(t, result.Coverage.PartCount)
		require.Less(t, result.ViewerDelayMsP50, int64(8000))
	})
}

// stallingWriter sleeps before one write.
type stallingWriter struct {
	io.Writer
	remainingCount int
	stallDuration  time.Duration
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	if w.remainingCount--; w.remainingCount == 0 {
		time.Sleep(w.stallDuration)
	}
	return w.Writer.Write(data)
}

func TestStreamRepeatsASegmentThatWasSealedDuringItsStall(t *testing.T) {
	t.Parallel()
	// The third segment has writes 41 to 60. After the later stall, its next part is its last.
	for _, writeCount := range []int{50, 60} {
		t.Run(fmt.Sprint(writeCount), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{Configure: func(c *config.Config) { c.ReconnectWindow = 5 * time.Second }}, func(t *testing.T, c *Cluster) {
				upload := startStream(c, c.Servers[0], "news", setLatencyMode(c, channel.LatencyLow), 0)
				primaryEncoder.writeFrames(t.Context(), &stallingWriter{upload.writer, writeCount, 13 * time.Second}, 22*time.Second)
				require.Empty(t, upload.answer)
				segments := fetchListedSegments(c, c.Servers[1])
				require.GreaterOrEqual(t, len(segments), 3)
				for index, segment := range segments[len(segments)-3:] {
					require.Equal(t, []int{240 + 120*index, 120}, []int{segment.frameIndex, segment.frameCount})
				}
			})
		})
	}
}
