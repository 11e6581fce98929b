package dispatch_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// uploadSlowBundle completes two jobs with the slice from start on, and pauses its body until the lowest rendition is stored.
func uploadSlowBundle(t *testing.T, c *testCluster, start int) (int, []workerproto.Outcome) {
	server := c.servers[0]
	jobs := c.addJobs(server, 2)
	if start > 0 {
		status, text := server.uploadSlice(t, jobs, media.Slice{End: start}, 0)
		require.Equal(t, http.StatusOK, status, text)
	}
	grant := buildGrant("one", media.Slice{Start: start, End: media.SliceUnitCount}, jobs...)
	results := synthetic.GenerateAll(grant.BuildRequest(), 0)
	body, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.identity.PublicURL+workerproto.ResultPath, body)
	require.NoError(t, err)
	request.Header = buildTransferHeader(signGrant(t, clusterSecret, grant), results...)
	receipts := make(chan workerproto.Receipt, 1)
	var status int
	go func() {
		var receipt workerproto.Receipt
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = json.NewDecoder(response.Body).Decode(&receipt) // A failure leaves it without outcomes.
			status = response.StatusCode
			response.Body.Close()
		}
		receipts <- receipt
	}()
	sentSize := len(results[1]) / 2
	_, err = bodyWriter.Write(append(results[0], results[1][:sentSize]...))
	require.NoError(t, err)
	testenv.WaitUntil(t, time.Minute, "the lowest rendition is stored", func() bool { return server.writeCount.Load() > 0 })

	_, err = bodyWriter.Write(results[1][sentSize:])
	require.NoError(t, err)
	require.NoError(t, bodyWriter.Close())
	outcomes := (<-receipts).Outcomes
	return status, outcomes
}

// On a link that has just become full, the rest of a bundle's upload takes seconds.
func TestLowestRenditionDoesNotWaitForTheRestOfItsBundle(t *testing.T) {
	for name, start := range map[string]int{"whole segment": 0, "last slice": 4} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			_, outcomes := uploadSlowBundle(t, c, start)
			require.Len(t, outcomes, 2)
			for _, outcome := range outcomes {
				require.Equal(t, http.StatusCreated, outcome.Status)
			}
			require.EqualValues(t, 2, c.servers[0].writeCount.Load())
		})
	}
}

func TestSliceIsNotRefusedAfterItsOwnCommitTimedOut(t *testing.T) {
	c := startCluster(t)
	c.isNextAcceptanceLost.Store(true)
	status, outcomes := uploadSlowBundle(t, c, 4)
	require.Equal(t, http.StatusServiceUnavailable, status, "outcomes: %v", outcomes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Len(t, c.results, 2)
}
