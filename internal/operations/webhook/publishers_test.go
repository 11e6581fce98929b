package webhook

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

// Two reporters stand for a shard's owner and its deposed predecessor.
func TestStarvationAndRefusalsAreReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		var pace atomic.Value
		var group sync.WaitGroup
		t.Cleanup(group.Wait)
		var reporter *Reporter
		for range 2 {
			started := NewReporter(ReporterOptions{
				IsEnabled: func() bool { return true }, IsLive: func(channel.ID) bool { return pace.Load() != channel.Pace("") },
				ListPublishers: func() []channel.Publisher {
					if current := pace.Load().(channel.Pace); current != "" {
						return []channel.Publisher{{ID: 1, Name: "news", Broadcast: "b1", Health: channel.Health{Pace: current}, OwnerKey: "owner"}}
					}
					return nil
				},
				Store: store.NewClient(), Logger: slog.New(slog.DiscardHandler),
			})
			reporter = started
			group.Go(func() { started.Run(t.Context()) })
		}
		const offline = channel.Pace("")
		for _, next := range []channel.Pace{
			channel.PaceSteady, channel.PaceUncertain, channel.PaceStarving, channel.PaceUncertain, channel.PaceStarving, channel.PaceSteady, channel.PaceStarving, offline,
		} {
			pace.Store(next)
			time.Sleep(3*reportInterval + time.Millisecond)
		}
		for range 90 {
			reporter.RecordRefusal(channel.Channel{ID: 1, Name: "news"}, "wrong key")
			time.Sleep(time.Second)
		}

		entries, _, err := store.NewClient().List(t.Context(), "v1/")
		require.NoError(t, err)
		slices.SortFunc(entries, func(a, b kv.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
		var types []string
		for _, entry := range entries {
			var event channel.Event
			require.NoError(t, json.Unmarshal(entry.Value, &event), entry.Key)
			types = append(types, event.Type)
		}
		require.Equal(t, []string{channel.EventStarving, channel.EventRecovered, channel.EventStarving, channel.EventRefused, channel.EventRefused}, types)
	})
}

func TestFormerOwnerReportsNoStarvation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore().NewClient()
		_, epoch, err := store.Commit(t.Context(), kv.Transaction{Puts: []kv.Entry{{Key: "owner"}}})
		require.NoError(t, err)
		reporter := NewReporter(ReporterOptions{IsEnabled: func() bool { return true }})
		for measuredEpoch, isReported := range map[int64]bool{epoch + 1: false, epoch: true} {
			publisher := channel.Publisher{ID: channel.ID(measuredEpoch), Health: channel.Health{Pace: channel.PaceStarving}, OwnerKey: "owner", Epoch: measuredEpoch}
			transactions, _ := reporter.buildTransactions([]channel.Publisher{publisher})
			results, _, err := store.Commit(t.Context(), transactions...)
			require.NoError(t, err)
			require.Equal(t, isReported, results[0].Succeeded)
		}
	})
}
