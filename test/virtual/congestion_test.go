package virtual

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/push"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

func TestMembersWithSlowDisksElectALeader(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, s := range c.Servers {
			s.SetSyncLatency(400 * time.Millisecond)
		}
		paused := c.FindLeader()
		Pause.Inject(c, paused)
		time.Sleep(5 * time.Second)
		for _, s := range c.Servers {
			require.Equal(t, s != paused, c.IsReady(s), s.Name)
		}
	})
}

var opaqueSegment = push.Segment{Data: []byte("segment"), OpaqueSource: "1080p60", Duration: 2 * time.Second}

// startPublisher returns a publisher of broadcast "a" that has saved one segment on the given server.
func startPublisher(t *testing.T, c *Cluster, name string, serverIndex int) (p *push.Publisher, streamKey string) {
	created, err := c.Admin.PutChannel(t.Context(), name, registry.ChannelUpdate{})
	require.NoError(t, err)
	p, err = push.New(push.Options{
		Servers: c.ListURLs(), FirstServerIndex: serverIndex, Channel: name, Broadcast: "a", StreamKey: created.StreamKey, HTTPClient: c.HTTPClient,
	})
	require.NoError(t, err)
	_, err = p.Publish(t.Context(), opaqueSegment)
	require.NoError(t, err)
	return p, created.StreamKey
}

// startCongestion congests the second and third server, with writes so even that every sample shows it.
func startCongestion(t *testing.T, c *Cluster) {
	publishers := make([]*push.Publisher, 80)
	for index := range publishers {
		publishers[index], _ = startPublisher(t, c, "load-"+strconv.Itoa(index), 1+index%2)
	}
	for _, s := range c.Servers {
		s.Disk.SetHook(func(operation vfstest.Operation) error {
			if operation == vfstest.Sync {
				time.Sleep(admission.SampleInterval * 6 / 5) // No sample includes two batches.
			}
			return nil
		})
	}
	for _, p := range publishers {
		time.Sleep(opaqueSegment.Duration / time.Duration(len(publishers)))
		c.tasks.Go(func() {
			for ticks := time.Tick(opaqueSegment.Duration); t.Context().Err() == nil; <-ticks {
				_, _ = p.Publish(t.Context(), opaqueSegment) // It fails at the end of the test.
			}
		})
	}
}

func TestPauseBesideACongestedServerMakesNoSourceLate(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		// The server gets no copies, whose repair would make the others' latency uneven.
		Drain.Inject(c, c.Servers[0])
		time.Sleep(time.Second)
		p, streamKey := startPublisher(t, c, "news", 0)
		startCongestion(t, c)
		Pause.Inject(c, c.Servers[0])
		start := time.Now()
		_, err := p.Publish(t.Context(), opaqueSegment)
		require.NoError(t, err)
		require.Less(t, time.Since(start), maxSourceMs*time.Millisecond)

		// An upload in progress on a healthy server still makes the others refuse its hedge.
		uploadSegment := func(s *Server, isHedge bool, body io.Reader) (status int) {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, s.URL+"/v1/ingest/news/a/2?duration=4&source=1080p60", body)
			assert.NoError(t, err)
			request.Header = http.Header{
				"Authorization": {"Bearer " + streamKey}, "Content-Type": {"application/octet-stream"}, httpapi.HedgeHeader: {strconv.FormatBool(isHedge)},
			}
			response, err := c.HTTPClient.Do(request)
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			return response.StatusCode
		}
		require.Equal(t, http.StatusBadRequest, uploadSegment(c.Servers[2], true, nil), "an accepted hedge without a body")
		reader, writer := io.Pipe()
		defer writer.Close()
		go uploadSegment(c.Servers[1], false, io.MultiReader(strings.NewReader("start"), reader))
		c.WaitUntil("the hedge is refused", func() bool { return uploadSegment(c.Servers[2], true, nil) == http.StatusServiceUnavailable })
	})
}
