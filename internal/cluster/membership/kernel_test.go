package membership

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

func TestDeadServerCountsAsASecondKernelOnlyIfItSawOne(t *testing.T) {
	type bootIDs map[string]uint64 // By server name. Each server has its own address.
	for name, test := range map[string]struct {
		phases   []bootIDs // All servers crash between two phases.
		expected redundancy.Level
	}{
		"reboot of the only machine":          {[]bootIDs{{"a": 1, "b": 1, "c": 1}, {"a": 2, "b": 2}}, redundancy.Full},
		"two reboots":                         {[]bootIDs{{"a": 1, "b": 1, "c": 1, "d": 1}, {"a": 2, "b": 2, "c": 2}, {"a": 3, "b": 3}}, redundancy.Full},
		"new server after a reboot":           {[]bootIDs{{"a": 1, "b": 1, "c": 1}, {"a": 2, "d": 2}}, redundancy.Full},
		"loss of the second machine":          {[]bootIDs{{"a": 1, "b": 1, "c": 2}, {"a": 1, "b": 1}}, redundancy.Insufficient},
		"loss of one, reboot of the other":    {[]bootIDs{{"a": 1, "b": 1, "c": 2}, {"a": 3, "b": 3}}, redundancy.Insufficient},
		"server moved to the last machine":    {[]bootIDs{{"a": 1, "b": 1, "c": 2}, {"a": 2, "c": 2}}, redundancy.Insufficient},
		"loss of the first machine, once two": {[]bootIDs{{"a": 1, "b": 1}, {"a": 1, "b": 1, "c": 2, "d": 2}, {"c": 2, "d": 2}}, redundancy.Insufficient},
		"loss of the first server to start":   {[]bootIDs{{"a": 1}, {"b": 2, "c": 2}}, redundancy.Insufficient},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := kvtest.NewStore()
			var view *cluster.View
			for _, phase := range test.phases {
				ctx, crash := context.WithCancel(t.Context())
				var tracker *Tracker
				for serverName, bootID := range phase {
					started, err := New(Options{Store: store.NewClient(), Name: serverName, PeerURL: "https://" + serverName, BootID: bootID, Logger: slog.New(slog.DiscardHandler)})
					require.NoError(t, err)
					go func() { _ = started.Run(ctx) }()
					tracker = started
				}
				time.Sleep(3 * time.Second)
				view, _ = tracker.GetView()
				crash()
				synctest.Wait()
			}
			require.Equal(t, test.expected, redundancy.MeasureLevel(view.Servers, cluster.Server.IsEligible), name)
		})
	}
}
