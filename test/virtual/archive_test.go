package virtual

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

// archiveCluster has an S3 server, and a channel news whose numbered segments each have other bytes.
type archiveCluster struct {
	*Cluster
	s3        *s3test.Memory
	s3Host    *nettest.Host
	streamKey string

	mutex sync.Mutex
	saved []string // The content of the acknowledged segments, in order.
}

func testWithArchive(t *testing.T, options Options, test func(*testing.T, *archiveCluster)) {
	testWithBucket(t, options, new(s3test.Memory), test)
}

func testWithBucket(t *testing.T, options Options, s3 *s3test.Memory, test func(*testing.T, *archiveCluster)) {
	credentialsFile, configure := s3test.WriteCredentials(t), options.Configure
	options.Seed, options.Configure = *firstSeed, func(c *config.Config) {
		c.Archive.URL, c.Secrets.ArchiveCredentialsFile = s3test.FormatURL("http://bucket:80"), credentialsFile
		if configure != nil {
			configure(c)
		}
	}
	Test(t, options, func(t *testing.T, c *Cluster) {
		host := c.Network.AddHost("bucket")
		process := host.StartProcess()
		listener, err := process.Listen("bucket:80")
		require.NoError(t, err)
		server := &http.Server{Handler: s3, ReadHeaderTimeout: time.Minute}
		go server.Serve(listener) //nolint:errcheck // It ends with the test.
		t.Cleanup(func() {
			process.Kill()
			require.NoError(t, server.Close())
		})
		a := &archiveCluster{Cluster: c, s3: s3, s3Host: host}
		a.streamKey = createChannel(c, "news")
		c.WaitUntil("the archive answers", func() bool { return len(a.listProblems()) == 0 })
		test(t, a)
	})
}

func (a *archiveCluster) listProblems() (titles []string) {
	for _, problem := range a.GetStatus().Problems {
		if strings.HasPrefix(problem.Title, "Archive") || strings.HasPrefix(problem.Title, "Spool") {
			titles = append(titles, problem.Title)
		}
	}
	return titles
}

func (a *archiveCluster) updateChannel(update registry.ChannelUpdate) {
	update.MustExist = true
	_, err := a.Admin.PutChannel(a.t.Context(), "news", update)
	require.NoError(a.t, err)
}

func (a *archiveCluster) setRecord(isRecorded bool) {
	a.updateChannel(registry.ChannelUpdate{Record: &isRecorded})
}

// sendIngestRequest tries the servers in turn until one answers with a status below 500.
func (a *archiveCluster) sendIngestRequest(method, target, body string) (status int) {
	for attempt := 0; (status == 0 || status >= http.StatusInternalServerError) && monotonic.Sleep(a.t.Context(), time.Millisecond); attempt++ {
		ctx, cancel := context.WithTimeout(a.t.Context(), 1500*time.Millisecond)
		request, _ := http.NewRequestWithContext(ctx, method, a.Servers[attempt%len(a.Servers)].URL+"/v1/ingest/news/"+target, strings.NewReader(body))
		request.Header = http.Header{"Authorization": {"Bearer " + a.streamKey}, "Content-Type": {"application/octet-stream"}}
		if response, err := a.HTTPClient.Do(request); err == nil {
			status = response.StatusCode
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		cancel()
	}
	return status
}

// publishSegments sends count segments of a new broadcast in real time, and returns after the last or a refusal.
func (a *archiveCluster) publishSegments(broadcast string, count int) {
	for index, start := 0, time.Now(); index < count && monotonic.Sleep(a.t.Context(), time.Until(start.Add(time.Duration(index)*4*time.Second))); index++ {
		content := strings.Repeat(fmt.Sprintf("<%s %03d>", broadcast, index), 1000)
		if a.sendIngestRequest(http.MethodPut, fmt.Sprintf("%s/%d?duration=4&source=1080p60", broadcast, index), content)/100 != 2 {
			return
		}
		a.mutex.Lock()
		a.saved = append(a.saved, content)
		a.mutex.Unlock()
	}
}

func (a *archiveCluster) endBroadcast(broadcast string) {
	require.Equal(a.t, http.StatusNoContent, a.sendIngestRequest(http.MethodDelete, broadcast, ""))
}

// startBroadcast returns a function that waits for the last segment, and ends the broadcast.
func (a *archiveCluster) startBroadcast(broadcast string, count int) (finish func()) {
	done := make(chan struct{})
	a.tasks.Go(func() {
		defer close(done)
		a.publishSegments(broadcast, count)
	})
	return func() {
		<-done
		a.endBroadcast(broadcast)
	}
}

func (a *archiveCluster) listItems(kind catalog.Kind) []archive.Summary {
	page, err := a.Admin.ListRecordings(a.t.Context(), "news", kind, "", 0)
	require.NoError(a.t, err)
	return *page.GetList(kind)
}

// waitUntilReady returns the channel's count items of a kind, newest first.
func (a *archiveCluster) waitUntilReady(kind catalog.Kind, count int) (items []archive.Summary) {
	a.t.Helper()
	a.WaitUntil(fmt.Sprintf("%d of kind %s are ready", count, kind), func() bool {
		items = a.listItems(kind)
		return len(items) == count && !slices.ContainsFunc(items, func(item archive.Summary) bool { return item.State != "ready" })
	})
	return items
}

func (a *archiveCluster) findOwner() (owner *Server) {
	detail, err := a.Admin.GetChannel(a.t.Context(), "news")
	require.NoError(a.t, err)
	id, err := channel.ParseID(detail.ID)
	require.NoError(a.t, err)
	a.WaitUntil("the channel has an owner", func() bool {
		status := a.GetStatus()
		for _, server := range status.Servers {
			if slices.Contains(server.Shards, id.GetShard(status.ShardCount)) {
				owner = a.FindServer(server.Name)
			}
		}
		return owner != nil
	})
	return owner
}

func (a *archiveCluster) fetchOK(urlPath string) string {
	a.t.Helper()
	status, body := fetchFromAny(a.Cluster, urlPath)
	require.Equal(a.t, http.StatusOK, status, "%s: %s", urlPath, body)
	return body
}

// fetchSegments returns the content of each entry of a media playlist, or "" for one that must not be fetched.
func (a *archiveCluster) fetchSegments(playlistPath string) (contents []string) {
	a.t.Helper()
	isGap := false
	for line := range strings.FieldsSeq(a.fetchOK(playlistPath)) {
		switch {
		case line[0] == '#':
			isGap = isGap || line == "#EXT-X-GAP"
		case isGap:
			contents, isGap = append(contents, ""), false
		default:
			contents = append(contents, a.fetchOK(path.Join(path.Dir(playlistPath), line)))
		}
	}
	return contents
}

func getTrackPath(item archive.Summary, trackName string) string {
	return path.Join(path.Dir(item.PlaylistURL), trackName, "filled.m3u8")
}

// requireSources checks an item's source playlist, without printing the contents.
func (a *archiveCluster) requireSources(item archive.Summary, expected []string) {
	a.t.Helper()
	shorten := func(contents []string) (labels []string) {
		for _, content := range contents {
			labels = append(labels, fmt.Sprintf("%.20s%d", content, len(content)))
		}
		return labels
	}
	contents := a.fetchSegments(getTrackPath(item, "source"))
	require.Equal(a.t, shorten(expected), shorten(contents))
	require.True(a.t, slices.Equal(expected, contents), "segments have other bytes")
}

func (a *archiveCluster) sumSpoolBytes() (size int64) {
	for _, server := range a.GetStatus().Servers {
		if server.Archive != nil {
			size += server.Archive.SpoolBytes
		}
	}
	return size
}

func (a *archiveCluster) exportSource(id string) string {
	var output strings.Builder
	require.NoError(a.t, a.Admin.ExportRecording(a.t.Context(), id, "source.ts", &output))
	return output.String()
}
