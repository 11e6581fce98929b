package admin_test

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin/admintest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// Each request visits every channel, and no limit applies to the admin API, so enough of them take a server's cores.
// Nothing counts the visits. So the test compares this process's CPU time, of which the bug takes over 30 times as much.
func TestDirectoryRequestCostsNothingPerOfflineChannel(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "with 30000 offline channels, a request takes", func(t *testing.T) {
		const channelCount, batchCount, batchSize, maxRatio = 30_000, 4, 10, 4
		server := admintest.Start(t)
		// The least of several batches excludes the first connection and most garbage collections.
		measureRequest := func() time.Duration {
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
		for index := range channelCount {
			_, err := server.Registry.PutChannel(t.Context(), fmt.Sprint("channel-", index), registry.ChannelUpdate{})
			require.NoError(t, err)
		}
		fullTime := measureRequest()
		require.Less(t, fullTime, maxRatio*emptyTime, "with %d offline channels, a request takes %v instead of %v", channelCount, fullTime, emptyTime)
	})
}
