package virtual

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/worker"
)

var wrongWorkerCount = flag.Int("wrong-workers", 2, "wrong workers of TestWrongWorkersAreRemoved, each with 19 right ones and 12 channels")

func TestWrongWorkersAreRemoved(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		result := c.StartLoad(Load{Scenario: fmt.Sprintf(`
duration: 72s
load: 0.8
channels: [{name: streams, count: %d}]
workers:
  - {name: runners, count: %d, speed: [0.6, 1.4], lifetime: 10m}
  - {name: faulty, count: %d, speed: [0.6, 1.4], wrong_from: 14s}
`, 12*(*wrongWorkerCount), 19*(*wrongWorkerCount), *wrongWorkerCount)}).WaitForResult()
		require.NoError(t, result.WriteSummary(t.Output()))
		require.NoError(t, result.Err())
		verification := result.Verification
		require.Positive(t, verification.WrongResultCount)
		require.Equal(t, *wrongWorkerCount, verification.RemovedWrongCount)
		require.Less(t, verification.RemovalSecondsMax, 60.0)
		require.Zero(t, verification.RemovedHonestCount)
	})
}

func TestStatusCountsOnlyWorkersThatCanVerify(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		var routines sync.WaitGroup
		defer routines.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startWorker := func(name string) *worker.Worker {
			w, err := worker.New(worker.Options{
				Servers: c.ListURLs(), JoinToken: joinToken, Name: name, Slots: 1, DialContext: c.Clients.DialContext,
				NewEncoder: func(encoder.Settings) (encoder.Encoder, error) { return struct{ encoder.Encoder }{}, nil }, // There are no jobs.
			})
			require.NoError(t, err)
			routines.Go(func() { _ = w.Run(ctx) })
			return w
		}
		requireStatus := func(workerCount int, isPoolTooSmall bool) {
			t.Helper()
			time.Sleep(5 * time.Second)
			status := c.GetStatus()
			require.Equal(t, workerCount, status.CountWorkers())
			require.Equal(t, isPoolTooSmall, status.Verification.IsPoolTooSmall)
		}
		startWorker("first")
		startWorker("second")
		third := startWorker("third")
		requireStatus(3, false)
		third.SetSlots(0)
		requireStatus(3, true)
		startWorker("second")
		requireStatus(4, true)
		third.SetSlots(1)
		requireStatus(4, false)
	})
}
