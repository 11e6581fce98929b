package dispatch_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/worker"
)

func (s *testServer) requestSession(t *testing.T, workerName string) int {
	status, _ := s.sendRequest(t, http.MethodGet, workerproto.SessionPath, buildJoinHeader(workerName, "2-2"), nil)
	return status
}

func TestAdoptedQuarantineIsNotProlongedByItsEchoes(t *testing.T) {
	server := startCluster(t).servers[0]
	one, ending := dispatch.WorkerName{Pool: poolName, Name: "one"}, dispatch.WorkerName{Pool: poolName, Name: "ending"}
	server.AdoptQuarantines([]dispatch.Quarantine{{WorkerName: one, Remaining: time.Minute}, {WorkerName: ending, Remaining: time.Second}})
	server.AdoptQuarantines([]dispatch.Quarantine{{WorkerName: one, Remaining: time.Minute + time.Second}})
	server.SetRemoteQuarantine(nil)
	require.Equal(t, http.StatusForbidden, server.requestSession(t, "one"))
	quarantines := server.GetStatus().Quarantines
	require.Len(t, quarantines, 1)
	require.LessOrEqual(t, quarantines[0].Remaining, time.Minute)
}

func TestServerAdmitsNoWorkerBeforeItKnowsTheQuarantines(t *testing.T) {
	var hasStatus atomic.Bool
	c := startCluster(t, func(o *dispatch.Options) { o.HasClusterStatus = hasStatus.Load })
	require.Equal(t, http.StatusServiceUnavailable, c.servers[0].requestSession(t, "one"))
	hasStatus.Store(true)
	c.startWorker("one", &testWorker{})
}

// Only a worker's pool is authenticated, and a result is checked after it is published.
func TestQuarantinedWorkerPublishesNothingUnderANewName(t *testing.T) {
	knownbug.ExpectFailure(t, "published by renamed", func(t *testing.T) {
		c := startCluster(t)
		wrong := &pictureEncoder{hasWrongPictures: true}
		c.startPool(wrong, &pictureEncoder{}, &pictureEncoder{})
		require.Len(t, c.servers[0].GetStatus().Quarantined, 1)
		c.startWorker("renamed", &testWorker{}, func(o *worker.Options) {
			o.NewEncoder = func(encoder.Settings) (encoder.Encoder, error) { return wrong, nil }
		})
		added := c.addJob(c.servers[0])
		c.waitUntil("the new name is quarantined", func() bool { return len(c.servers[0].GetStatus().Quarantined) == 2 })
		c.mutex.Lock()
		defer c.mutex.Unlock()
		author := c.results[added.ID].Worker
		require.NotEqual(t, "renamed", author, "published by %s", author)
	})
}
