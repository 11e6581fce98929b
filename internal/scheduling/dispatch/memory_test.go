package dispatch_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// startStalledUpload declares a result of declaredSize bytes, waits until the server reads it, and sends sentSize bytes.
// It returns the reader of the response.
func (s *testServer) startStalledUpload(t *testing.T, granted job.Job, slice media.Slice, declaredSize, sentSize int) *bufio.Reader {
	connection, err := net.Dial("tcp", strings.TrimPrefix(s.identity.PublicURL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: server\r\nAuthorization: Bearer %s\r\n%s: %d:1\r\n%s: 1s\r\nContent-Length: %[4]d\r\nExpect: 100-continue\r\n\r\n",
		workerproto.ResultPath, signGrant(t, clusterSecret, buildGrant("stalled", slice, granted)), workerproto.ResultsHeader, declaredSize, workerproto.EncodeTimeHeader)
	require.NoError(t, err)
	reader := bufio.NewReader(connection)
	requireResponse(t, reader, http.StatusContinue)
	_, _ = connection.Write(make([]byte, sentSize)) // The server may refuse the upload meanwhile.
	return reader
}

func requireResponse(t *testing.T, reader *bufio.Reader, expectedStatus int) {
	t.Helper()
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, expectedStatus, response.StatusCode)
}

func TestEmptyUploadsLeaveTheBuffersToSourcesAndOtherWorkers(t *testing.T) {
	const bufferBytes, declaredSize = 32 << 20, 3 << 20
	c := startCluster(t, func(o *dispatch.Options) { o.BufferBytes = bufferBytes })
	server := c.servers[0]
	for range 8 {
		server.startStalledUpload(t, c.createJobs(c.servers[1], 1)[0], media.Slice{End: media.SliceUnitCount}, declaredSize, 0)
	}
	require.Less(t, server.node.GetStatus().MemoryBytes, int64(bufferBytes/4))
	c.startWorker("healthy", &testWorker{})
	c.requireResult(c.addJob(server), "healthy")
}

func TestSlicesThatWaitToBeForwardedAreBounded(t *testing.T) {
	const spoolBytes = 128 << 10
	c := startCluster(t, func(o *dispatch.Options) { o.BufferBytes, o.MaxSpooledBytes = 1, spoolBytes })
	response := c.servers[1].startStalledUpload(t, c.addJob(c.servers[0]), media.Slice{End: 4}, 1<<20, spoolBytes)
	requireResponse(t, response, http.StatusServiceUnavailable)
}

func TestHeldSlicesAreBounded(t *testing.T) {
	c := startCluster(t, func(o *dispatch.Options) { o.BufferBytes = 6000 })
	server, slice := c.servers[0], media.Slice{End: 4} // A slice of the lowest rendition has 1,935 bytes.
	first, second := c.addJobs(server, 1), c.addJobs(server, 1)
	status, text := server.uploadSlice(t, first, slice, 0)
	require.Equal(t, http.StatusOK, status, text)
	status, text = server.uploadSlice(t, second, slice, 0)
	require.Equal(t, http.StatusServiceUnavailable, status, text)
	require.NoError(t, c.decideJob(first[0].ID, func() {}))
	status, text = server.uploadSlice(t, second, slice, 0)
	require.Equal(t, http.StatusOK, status, text)
}
