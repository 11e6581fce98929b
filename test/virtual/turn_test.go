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

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// numberedClient sends single requests for the channel news.
type numberedClient struct {
	*Cluster
	streamKey string
}

// sendRequest returns status 0 without a response.
func (c numberedClient) sendRequest(ctx context.Context, s *Server, method, path, startRevision string) (status int, header http.Header) {
	var body io.Reader
	if method == http.MethodPut {
		body = strings.NewReader(path)
	}
	request, _ := http.NewRequestWithContext(ctx, method, s.URL+"/v1/ingest/news"+path, body) // The URL is valid.
	request.Header = http.Header{"Authorization": {"Bearer " + c.streamKey}, "Content-Type": {"application/octet-stream"}, httpapi.StartRevisionHeader: {startRevision}}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	return response.StatusCode, response.Header
}

func (c numberedClient) readStartRevision(s *Server) string {
	status, header := c.sendRequest(c.t.Context(), s, http.MethodGet, "", "")
	require.Equal(c.t, http.StatusOK, status)
	return header.Get(httpapi.StartRevisionHeader)
}

func (c numberedClient) uploadSegment(s *Server, broadcast string, index int, query, startRevision string) (status int) {
	status, _ = c.sendRequest(c.t.Context(), s, http.MethodPut, fmt.Sprintf("/%s/%d?duration=4&source=1080p60%s", broadcast, index, query), startRevision)
	return status
}

func TestSuccessiveReadsOfTheTimelineOrderTheirBroadcasts(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, cluster *Cluster) {
		c := numberedClient{cluster, createChannel(cluster, "news")}
		for round := range 27 {
			first, second, receiver := c.Servers[round%3], c.Servers[round/3%3], c.Servers[round/9]
			earlier, later := c.readStartRevision(first), c.readStartRevision(second)
			require.Equal(t, http.StatusCreated, c.uploadSegment(receiver, fmt.Sprint("later", round), 0, "&takeover=true", later))
			require.Equal(t, http.StatusGone, c.uploadSegment(first, fmt.Sprint("earlier", round), 0, "&takeover=true", earlier), "revisions %s and %s", earlier, later)
		}
	})
}

// The segment is due after 4 s, and the disks accept it only after 7 s.
func TestNumberedPublisherKeepsItsTurnWhileTheClusterDelaysItsSave(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, cluster *Cluster) {
		c := numberedClient{cluster, createChannel(cluster, "news")}
		require.Equal(t, http.StatusCreated, c.uploadSegment(c.Servers[0], "live", 0, "", ""))
		c.tasks.Go(func() {
			for t.Context().Err() == nil && c.uploadSegment(c.Servers[1], "standby", 0, "", "") != http.StatusCreated {
				time.Sleep(pollInterval)
			}
		})
		time.Sleep(4 * time.Second)
		for _, s := range c.Servers {
			time.AfterFunc(3*time.Second, FullDisk.Inject(cluster, s))
		}
		status := c.uploadSegment(c.Servers[0], "live", 1, "", "")
		for ; status == http.StatusServiceUnavailable; status = c.uploadSegment(c.Servers[0], "live", 1, "", "") {
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, http.StatusCreated, status)
	})
}

// One of the failing servers owns the channel.
func TestFilesOnOneServerKeepTheirOrderThroughAFailover(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				const names = "abcde"
				streamKey, receiver := createChannel(c, "news"), c.Servers[(index+1)%3]
				defer PowerLoss.Inject(c, c.Servers[index])()
				var uploads []stream
				for _, name := range []byte(names) {
					uploads = append(uploads, testEncoder{name: name, keyframeInterval: time.Second}.startEncoder(c, receiver, "news", streamKey, time.Second))
					time.Sleep(20 * time.Millisecond)
				}
				for _, upload := range uploads {
					require.Regexp(t, "^200 ", <-upload.answer)
				}
				var listed []byte
				for _, segment := range fetchListedSegments(c, receiver) {
					listed = append(listed, segment.encoder)
				}
				require.Equal(t, names, string(listed))
			})
		})
	}
}

// One of the failing servers owns the channel. The files reach its successor in the order of their servers' retries.
func TestFilesOnSeveralServersKeepTheirOrderThroughAFailover(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the files are out of order", func(t *testing.T) {
		for _, index := range slices.Repeat([]int{0, 1, 2}, 4) { // One round keeps the order by chance in about 1% of the runs.
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				const names = "abcdefgh"
				streamKey := createChannel(c, "news")
				defer PowerLoss.Inject(c, c.Servers[index])()
				var uploads []stream
				for number, name := range []byte(names) {
					receiver := c.Servers[(index+1+number%2)%3]
					uploads = append(uploads, testEncoder{name: name, keyframeInterval: time.Second}.startEncoder(c, receiver, "news", streamKey, 200*time.Millisecond))
					time.Sleep(20 * time.Millisecond)
				}
				for _, upload := range uploads {
					require.Regexp(t, "^200 ", <-upload.answer)
				}
				var listed []byte
				for _, segment := range fetchListedSegments(c, c.Servers[(index+1)%3]) {
					listed = append(listed, segment.encoder)
				}
				require.Equal(t, names, string(listed), "the files are out of order")
			})
		}
	})
}

func TestRefusedTakeoverLeavesTheLiveStream(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the refused takeover has disconnected the stream", func(t *testing.T) {
		Test(t, Options{}, func(t *testing.T, cluster *Cluster) {
			c := numberedClient{cluster, createChannel(cluster, "news")}
			live := primaryEncoder.startEncoder(cluster, c.Servers[0], "news", c.streamKey, 20*time.Second)
			time.Sleep(9 * time.Second)
			var segment bytes.Buffer
			backupEncoder.writeFrames(t.Context(), &segment, 2*time.Second)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Servers[1].URL+"/v1/ingest/news/next/0?takeover=true&must_continue=true", &segment) // The URL is valid.
			request.Header.Set("Authorization", "Bearer "+c.streamKey)
			response, err := c.HTTPClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusPreconditionFailed, response.StatusCode)
			require.Regexp(t, "^200 ", <-live.answer, "the refused takeover has disconnected the stream")
		})
	})
}

func TestStreamKeepsItsUnsavedEndThroughAPartitionOfItsServer(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `410 .*to match "\^200 "`, func(t *testing.T) {
		Test(t, Options{}, func(t *testing.T, c *Cluster) {
			streamKey := createChannel(c, "news")
			first := sendBurst(c, c.Servers[0], "news", streamKey, 2)
			time.Sleep(2 * time.Second)
			time.AfterFunc(4*time.Second, PeerPartition.Inject(c, c.Servers[0]))
			first.writer.Close()
			sendBurst(c, c.Servers[1], "news", streamKey, 1).writer.Close()
			require.Regexp(t, "^200 ", strings.TrimSpace(<-first.answer))
		})
	})
}

func TestRequestThatWasAbandonedAtAPausedServerStartsNoBroadcast(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the abandoned segment is listed", func(t *testing.T) {
		Test(t, Options{}, func(t *testing.T, cluster *Cluster) {
			c := numberedClient{cluster, createChannel(cluster, "news")}
			c.readStartRevision(c.Servers[0]) // It leaves a connection open.
			resume := Pause.Inject(cluster, c.Servers[0])
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			c.sendRequest(ctx, c.Servers[0], http.MethodPut, "/abandoned/0?duration=4&source=1080p60", "")
			resume()
			time.Sleep(3 * time.Second)
			require.NotContains(t, fetchSourcePlaylist(cluster, "news"), "#EXTINF", "the abandoned segment is listed")
		})
	})
}

// The key of a live channel is deleted in the transaction of its event broadcast.ended.
func TestRecreatedChannelStartsAfterItsPredecessorHasEnded(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, cluster *Cluster) {
		countLiveChannels := func() int {
			entries, _, err := cluster.Servers[0].Metadata.List(t.Context(), channel.LiveKeyPrefix)
			require.NoError(t, err)
			return len(entries)
		}
		for round := range 6 {
			c := numberedClient{cluster, createChannel(cluster, "news")}
			require.Equal(t, http.StatusCreated, c.uploadSegment(c.Servers[round%3], "live", 0, "", ""))
			require.Zero(t, countLiveChannels(), "round %d", round)
			c.WaitUntil("the channel is announced", func() bool { return countLiveChannels() == 1 })
			require.NoError(t, c.Admin.DeleteChannel(t.Context(), "news"))
		}
	})
}

// The first files use up the channel's lead over real time, so the last ones wait for half a minute.
func TestFilesBeyondTheStandbyLimitWaitInOrder(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey, answers := createChannel(c, "news"), make(chan string, 18)
		for index := range cap(answers) {
			c.tasks.Go(func() {
				upload := sendBurst(c, c.Servers[0], "news", streamKey, 5)
				upload.writer.Close()
				answers <- fmt.Sprint(index, " ", <-upload.answer)
			})
			time.Sleep(20 * time.Millisecond)
		}
		for index := range cap(answers) {
			require.Regexp(t, fmt.Sprintf(`^%d 200 .*"segment_count":5\b`, index), <-answers)
		}
	})
}

func TestNoticeOfAnUploadKeepsTheTurn(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, cluster *Cluster) {
		c := numberedClient{cluster, createChannel(cluster, "news")}
		require.Equal(t, http.StatusCreated, c.uploadSegment(c.Servers[0], "live", 0, "", ""))
		time.Sleep(5 * time.Second)
		status, _ := c.sendRequest(t.Context(), c.Servers[1], http.MethodGet, "?uploading=live", "")
		require.Equal(t, http.StatusNoContent, status)
		for _, expected := range []int{http.StatusServiceUnavailable, http.StatusCreated} {
			time.Sleep(2 * time.Second)
			require.Equal(t, expected, c.uploadSegment(c.Servers[2], "standby", 0, "", ""))
		}
	})
}
