package usage

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
)

// startLedger lends one core to each pool, and uses half of it.
func startLedger(t *testing.T, name string, client *kvtest.Client, pools ...string) (ledger *Ledger, stop func()) {
	ledger = New(Options{ServerName: name, Store: client, GetTime: time.Now, Logger: slog.New(slog.DiscardHandler), TakeUsage: func() map[string]lending.CoreSeconds {
		usages := map[string]lending.CoreSeconds{}
		for _, pool := range pools {
			usages[pool] = lending.CoreSeconds{Lent: Interval.Seconds(), Used: Interval.Seconds() / 2}
		}
		return usages
	}})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { ledger.Run(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return ledger, stop
}

func TestEachBatchCountsOnceThroughFaultsAndRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, start := kvtest.NewStore(), time.Now()
		faulty := store.NewClient()
		faults := []kvtest.Fault{{}, {}, {ApplyTwice: true}, {ApplyTwice: true, ApplyAfter: time.Minute}, {RequestDelay: 7 * time.Second}, {ResponseDelay: 7 * time.Second}}
		faulty.SetFaultHook(func(kvtest.Call) kvtest.Fault { return faults[rand.N(len(faults))] })
		reader, _ := startLedger(t, "a", store.NewClient(), "ci", "ci-2")
		_, stop := startLedger(t, "b", faulty, "ci")
		time.Sleep(70 * time.Minute)
		faulty.SetFaultHook(nil)
		time.Sleep(20*time.Minute + time.Second)
		stop()
		startLedger(t, "b", store.NewClient(), "ci")
		time.Sleep(30 * time.Minute)

		readLent := func(pool string, from, to time.Duration) float64 {
			total, err := reader.ReadUsage(t.Context(), pool, start.Add(from), start.Add(to))
			require.NoError(t, err)
			require.InDelta(t, total.Lent/2, total.Used, 0.01)
			return total.Lent
		}
		require.InDelta(t, 2*7200, readLent("ci", -time.Hour, 48*time.Hour), 0.001)
		require.InDelta(t, 7200, readLent("ci-2", 0, 2*time.Hour), 0.001)
		require.InDelta(t, 2*3600, readLent("ci", 0, time.Hour), 0.001)
		require.InDelta(t, 2*7200, readLent("ci", 0, 1234*time.Second)+readLent("ci", 1234*time.Second, 2*time.Hour), 0.01)
		require.InDelta(t, 2*20, readLent("ci", 7180*time.Second, 2*time.Hour), 0.001)
		require.Zero(t, readLent("ci", -time.Hour, 0))

		entries, _, err := store.NewClient().List(t.Context(), keyPrefix+"ci/")
		require.NoError(t, err)
		require.Len(t, entries, 3, "one day and two servers")
		for _, entry := range entries {
			require.Less(t, len(entry.Value), 4000)
		}
	})
}
