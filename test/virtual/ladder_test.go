package virtual

import (
	"bytes"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

var (
	rendition144p  = media.Rendition{Name: "144p30", Width: 256, Height: 144, FrameRate: 30, Bitrate: 200_000}
	rendition540p  = media.Rendition{Name: "540p30", Width: 960, Height: 540, FrameRate: 30, Bitrate: 1_800_000}
	rendition1080p = media.Rendition{Name: "1080p60", Width: 1920, Height: 1080, FrameRate: 60, Bitrate: 6_000_000}
	variantPattern = regexp.MustCompile(`(?m)^([^#/\n]+)/\S+\.m3u8$`)
)

// putLadder adds an audio-only variant unless audioName is empty.
func putLadder(c *Cluster, name, audioName string, video ...media.Rendition) {
	ladder := registry.Ladder{Name: name}
	for _, rendition := range video {
		ladder.Renditions = append(ladder.Renditions, registry.LadderRendition{Rendition: rendition})
	}
	if audioName != "" {
		ladder.Renditions = append(ladder.Renditions, registry.LadderRendition{Rendition: media.Rendition{Name: audioName}, AudioOnly: true})
	}
	_, err := c.Admin.PutLadder(c.t.Context(), ladder)
	require.NoError(c.t, err)
}

func selectLadder(c *Cluster, channelName, ladderName string) (streamKey string) {
	updated, err := c.Admin.PutChannel(c.t.Context(), channelName, registry.ChannelUpdate{Ladder: &ladderName})
	require.NoError(c.t, err)
	return updated.StreamKey
}

// sendIngestRequest tries one server after another until it is not answered with 503. It may run in any goroutine.
func sendIngestRequest(c *Cluster, method, requestPath, streamKey string) (status int) {
	for attempt := 0; attempt < 20 && (status == 0 || status == http.StatusServiceUnavailable); attempt++ {
		var body string
		if method == http.MethodPut {
			body = strings.Repeat(requestPath, 30)
		}
		request, _ := http.NewRequestWithContext(c.t.Context(), method, c.Servers[attempt%len(c.Servers)].URL+"/v1/ingest/"+requestPath, strings.NewReader(body))
		request.Header = http.Header{"Authorization": {"Bearer " + streamKey}, "Content-Type": {"application/octet-stream"}}
		if response, err := c.HTTPClient.Do(request); err == nil {
			status = response.StatusCode
			_ = response.Body.Close() // The status is the result.
		}
	}
	return status
}

func upload1440pSegment(c *Cluster, name, streamKey, broadcast string, index int) (status int) {
	return sendIngestRequest(c, http.MethodPut, fmt.Sprintf("%s/%s/%d?duration=4&source=1440p60&takeover=true", name, broadcast, index), streamKey)
}

// fetchVariants returns the names in the multivariant playlist of channel news, and the paths of their playlists.
func fetchVariants(c *Cluster) (names, paths []string) {
	status, text := c.FetchURL(c.Servers[0].URL+"/hls/news/master.m3u8", conditionTimeout)
	require.Equal(c.t, http.StatusOK, status, text)
	for _, match := range variantPattern.FindAllStringSubmatch(text, -1) {
		names, paths = append(names, match[1]), append(paths, "/hls/news/"+match[0])
	}
	return names, paths
}

func fetchText(c *Cluster, urlPath string) string {
	status, text := c.FetchURL(c.SelectAny().URL+urlPath, conditionTimeout)
	require.Equal(c.t, http.StatusOK, status, "%s: %.200s", urlPath, text)
	return text
}

func TestChangeOfALadderAppliesToTheNextBroadcastOnly(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Scenario: `
duration: 3m
load: 0.05
channels: [{name: streams, count: 1}]
workers: [{name: runners, count: 8}]
`})
		putLadder(c, "large", "", rendition144p, rendition540p, rendition1080p)
		streamKey := selectLadder(c, "news", "large")
		publish := func(broadcast string, firstIndex, count int) {
			for index := range count {
				require.Equal(t, http.StatusCreated, upload1440pSegment(c, "news", streamKey, broadcast, firstIndex+index))
				time.Sleep(4 * time.Second)
			}
		}
		publish("first", 0, 3)
		names, paths := fetchVariants(c)
		require.Equal(t, []string{"source", "1080p60", "540p30", "144p30"}, names)
		require.Contains(t, fetchText(c, "/hls/news/master.m3u8"), "RESOLUTION=1920x1080,FRAME-RATE=60.000")
		status, body := c.FetchURL(c.SelectAny().URL+"/hls/news/720p60/index.m3u8", time.Second)
		require.Equal(t, http.StatusNotFound, status, body)

		putLadder(c, "large", "", rendition144p)
		publish("first", 3, 1)
		putLadder(c, "small", "", media.NewDefaultLadder()[0])
		selectLadder(c, "news", "small")
		require.NoError(t, c.Admin.DeleteLadder(t.Context(), "large"))
		publish("reconnect", 0, 2)
		for index, s := range c.Servers { // One of them is the owner.
			restart := Restart.Inject(c, s)
			publish("reconnect", 2+index, 1)
			restart()
			c.WaitUntilRepaired()
		}
		laterNames, laterPaths := fetchVariants(c)
		require.Equal(t, [][]string{names, paths}, [][]string{laterNames, laterPaths})
		detail, err := c.Admin.GetChannel(t.Context(), "news")
		require.NoError(t, err)
		require.Equal(t, [2]string{"large", "small"}, [2]string{detail.BroadcastLadder, detail.Ladder})
		require.WithinDuration(t, time.Now().Add(-45*time.Second), detail.StartedAt, 10*time.Second, "a reconnect keeps the start")

		require.Equal(t, http.StatusCreated, upload1440pSegment(c, "news", streamKey, "reconnect", 5))
		require.Equal(t, http.StatusNoContent, sendIngestRequest(c, http.MethodDelete, "news/reconnect", streamKey))
		publish("next", 0, 2)
		for _, playlistPath := range paths {
			text := fetchText(c, playlistPath)
			require.True(t, strings.HasSuffix(text, "#EXT-X-ENDLIST\n"), text)
			fetchText(c, path.Join(path.Dir(playlistPath), strings.Fields(text)[len(strings.Fields(text))-2]))
		}
		names, _ = fetchVariants(c)
		require.Equal(t, []string{"source", "160p30"}, names)
		history, err := c.Admin.GetChannelHistory(t.Context(), "news")
		require.NoError(t, err)
		require.Equal(t, []string{"160p30", "144p30", "540p30", "1080p60"}, history.Renditions)
	})
}

type segmentKey struct {
	channelName string
	sequence    int64
}

// shedObservation is what the owner decided for one segment.
type shedObservation struct {
	savedAt                 time.Time
	highestKept, lowestShed float64 // Pixel rates above the lowest rendition; 0 if there is none.
	lowestShedName          string
}

func TestOneCutLineShedsMixedLaddersByPixelRate(t *testing.T) {
	t.Parallel()
	defaultLadder := media.NewDefaultLadder()
	ladders := map[string]media.Ladder{
		"default": defaultLadder,
		"large":   {rendition144p, rendition540p, defaultLadder[3], rendition1080p},
		"sparse":  {defaultLadder[0], rendition1080p},
		"lowest":  {rendition144p},
	}
	// In default ladders, the demand is 11.5, without 1080p60 it is 5, and without 720p60 too it is 1.3. The workers cover 8.1, then 3.1, then 0.6.
	const scenario = `
duration: 130s
load: 0.123
channels: [{name: streams, count: 1}]
workers: [{name: first, count: 8}, {name: second, count: 4}, {name: third, count: 1}]
events: [{at: 45s, action: kill, target: first}, {at: 80s, action: kill, target: second}]
`
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Scenario: scenario})
		ladderOf, streamKeys := map[string]media.Ladder{}, map[string]string{}
		var names []string
		for ladderName, ladder := range ladders {
			if ladderName != channel.DefaultLadder {
				putLadder(c, ladderName, "", ladder...)
			}
			for index := range 2 {
				name := fmt.Sprint(ladderName, index)
				names, ladderOf[name], streamKeys[name] = append(names, name), ladder, selectLadder(c, name, ladderName)
			}
		}
		slices.Sort(names)
		savedAt, observations := map[segmentKey]time.Time{}, map[segmentKey]shedObservation{}
		for index := 0; time.Until(r.EndTime) > 10*time.Second; index++ {
			for _, name := range names {
				due := time.Now().Add(4 * time.Second / time.Duration(len(names)))
				require.Equal(t, http.StatusCreated, upload1440pSegment(c, name, streamKeys[name], "a", index))
				savedAt[segmentKey{name, int64(index)}] = time.Now()
				detail, err := c.Admin.GetChannel(t.Context(), name)
				require.NoError(t, err)
				for _, segment := range detail.Segments[:max(0, len(detail.Segments)-2)] {
					key := segmentKey{name, segment.Sequence}
					observation := shedObservation{savedAt: savedAt[key]}
					for rendition, entry := range segment.Renditions {
						require.Equal(t, ladderOf[name][rendition].Name, entry.Name)
						switch rate := ladderOf[name][rendition].GetPixelRate(); {
						case entry.Reason == "shed" && observation.lowestShed == 0:
							require.Positive(t, rendition, "the lowest rendition of %v is shed", key)
							observation.lowestShed, observation.lowestShedName = rate, entry.Name
						case entry.Reason != "shed" && rendition > 0:
							require.Zero(t, observation.lowestShed, "%v has a job above a shed rendition", key)
							observation.highestKept = rate
						}
					}
					observations[key] = observation
				}
				time.Sleep(time.Until(due))
			}
		}
		requireShedOrder(t, observations)
	})
}

// requireShedOrder finds three consecutive segments of a channel with the same lowest shed rendition. No segment that is
// saved in between may keep a rendition of a higher pixel rate, except in the 2 s at each end, in which channels may differ.
func requireShedOrder(t *testing.T, observations map[segmentKey]shedObservation) {
	const changeAllowance = 2 * time.Second
	shedNames, comparisonCount := map[string]bool{}, 0
	for key, first := range observations {
		second, third := observations[segmentKey{key.channelName, key.sequence + 1}], observations[segmentKey{key.channelName, key.sequence + 2}]
		if first.lowestShed == 0 || second.lowestShed != first.lowestShed || third.lowestShed != first.lowestShed {
			continue
		}
		shedNames[first.lowestShedName] = true
		for otherKey, other := range observations {
			if other.savedAt.Sub(first.savedAt) > changeAllowance && third.savedAt.Sub(other.savedAt) > changeAllowance {
				comparisonCount++
				require.LessOrEqual(t, other.highestKept, first.lowestShed, "%v keeps a higher rendition while %v lacks %s", otherKey, key, first.lowestShedName)
			}
		}
	}
	require.Greater(t, comparisonCount, 200)
	for _, name := range []string{"1080p60", "720p60", "540p30"} {
		require.True(t, shedNames[name], "the line never stayed at %s; it did at %v", name, shedNames)
	}
}

var audioURIPattern = regexp.MustCompile(`(?m)^#EXT-X-PART:.*URI="([^"]+)"|^(\.\./segments/.*)`)

func TestAudioOnlyVariantNeedsNoWorker(t *testing.T) {
	t.Parallel()
	for _, mode := range []channel.LatencyMode{channel.LatencyStandard, channel.LatencyLow} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				putLadder(c, "radio", "sound", rendition144p)
				streamKey := selectLadder(c, "news", "radio")
				setLatencyMode(c, mode)
				startStream(c, c.Servers[0], "news", streamKey, 6)
				time.Sleep(21 * time.Second)
				names, paths := fetchVariants(c)
				require.Equal(t, []string{"source", "144p30", "sound"}, names)
				require.Regexp(t, `#EXT-X-STREAM-INF:BANDWIDTH=\d+,CODECS="mp4a.40.2",AVERAGE-BANDWIDTH=\d+\nsound/`, fetchText(c, "/hls/news/master.m3u8"))
				require.NotContains(t, fetchText(c, paths[2]), "GAP")

				text := fetchText(c, "/hls/news/sound/index.m3u8")
				var segments, parts [][]byte
				var joinedParts []byte
				for _, match := range audioURIPattern.FindAllStringSubmatch(text, -1) {
					uriPath := path.Join("/hls/news/sound", match[1]+match[2])
					audio := []byte(fetchText(c, uriPath))
					extract := mpegts.ExtractAudio
					if mode == channel.LatencyLow {
						extract = mpegts.ExtractPartAudio
					}
					expected, err := extract([]byte(fetchText(c, strings.Replace(uriPath, "audio.", "", 1))))
					require.NoError(t, err)
					require.Equal(t, expected, audio)
					if match[1] != "" {
						parts, joinedParts = append(parts, audio), append(joinedParts, audio...)
					} else {
						require.True(t, joinedParts == nil || bytes.Equal(joinedParts, audio), "%s is not its parts", uriPath)
						segments, joinedParts = append(segments, audio), nil
					}
				}
				require.GreaterOrEqual(t, len(segments), 3, text)
				mpegtstest.RequireContinuousCounters(t, segments...)
				mpegtstest.RequireContinuousCounters(t, parts...)
				require.Equal(t, mode == channel.LatencyLow, len(parts) > 0, text)
				if mode == channel.LatencyLow {
					require.Contains(t, text, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="../source/audio.b`)
					require.Contains(t, text, `#EXT-X-RENDITION-REPORT:URI="../source/index.m3u8"`)
					require.NotContains(t, text, "../sound/")
					require.Contains(t, fetchText(c, "/hls/news/source/index.m3u8"), `#EXT-X-RENDITION-REPORT:URI="../sound/index.m3u8"`)
				}
			})
		})
	}
}
