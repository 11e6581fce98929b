package admin_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin/admintest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func createChannels(t *testing.T, server *admintest.Server, count int) {
	for index := range count {
		_, err := server.Registry.PutChannel(t.Context(), fmt.Sprint("channel-", index), registry.ChannelUpdate{})
		require.NoError(t, err)
	}
}

// Nothing counts the visits of channels. So the test compares this process's CPU time, of which a visit of all takes over 30 times as much.
func TestDirectoryRequestCostsNothingPerOfflineChannel(t *testing.T) {
	const channelCount, batchCount, batchSize, maxRatio = 30_000, 4, 10, 4
	server := admintest.Start(t)
	// The least of several batches excludes the first connection.
	measureRequest := func() time.Duration {
		runtime.GC()
		least := time.Duration(math.MaxInt64)
		for range batchCount {
			before := testenv.GetCPUTime(t)
			for range batchSize {
				status, body := sendRequest(t, server, admintest.Token, "GET /v1/channels?live=true&sort=viewers&limit=60", "")
				require.Equal(t, http.StatusOK, status, body)
			}
			least = min(least, (testenv.GetCPUTime(t)-before)/batchSize)
		}
		return least
	}
	emptyTime := measureRequest()
	createChannels(t, server, channelCount)
	fullTime := measureRequest()
	require.Less(t, fullTime, maxRatio*emptyTime, "with %d offline channels, a request takes %v instead of %v", channelCount, fullTime, emptyTime)
}

// stalledWriter belongs to a client that does not read.
type stalledWriter struct {
	http.ResponseWriter
	body *io.PipeWriter
}

func (s stalledWriter) Write(data []byte) (int, error) { return s.body.Write(data) }

// startStalledRequest returns once the response has begun.
func startStalledRequest(t *testing.T, server *admintest.Server, path string) (finishRequest func()) {
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		request := httptest.NewRequest(http.MethodGet, path, nil)
		request.Header.Set("Authorization", "Bearer "+admintest.Token)
		server.Handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), writer}, request)
	}()
	_, err := reader.Read(make([]byte, 1))
	require.NoError(t, err)
	return func() {
		_, err := io.Copy(io.Discard, reader)
		require.NoError(t, err)
	}
}

func TestUnreadListsAreBounded(t *testing.T) {
	const largeList = "/v1/channels?limit=25000"
	server := admintest.Start(t)
	createChannels(t, server, admintest.MaxListingBytes/300) // A channel has 200 to 300 bytes.
	finishRequest := startStalledRequest(t, server, largeList)
	status, body := sendRequest(t, server, admintest.Token, "GET "+largeList, "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "lower limit")
	status, _ = sendRequest(t, server, admintest.Token, "GET /v1/channels", "")
	require.Equal(t, http.StatusOK, status)
	finishRequest()
	status, _ = sendRequest(t, server, admintest.Token, "GET "+largeList, "")
	require.Equal(t, http.StatusOK, status)
}

func TestUnreadBackupsAreBounded(t *testing.T) {
	server := admintest.Start(t)
	createChannels(t, server, 3)
	closeFirst := startStalledRequest(t, server, "/v1/backup")
	defer startStalledRequest(t, server, "/v1/backup")()
	status, _ := sendRequest(t, server, admintest.Token, "GET /v1/backup", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	closeFirst()
	status, body := sendRequest(t, server, admintest.Token, "GET /v1/backup", "")
	require.Equal(t, http.StatusOK, status)
	var backup registry.Backup
	require.NoError(t, json.Unmarshal([]byte(body), &backup))
	require.Len(t, backup.Channels, 3)
	require.Len(t, backup.Tokens, 1)
}
