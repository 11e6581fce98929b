package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

// A blocking reload looks up its channel after the commit that lists its entry, so this wait delays the listing.
func TestLookupWaitsOnlyForTheReadLatencyBeyondMaxStaleness(t *testing.T) {
	for readLatency, expectedMaxWait := range map[time.Duration]time.Duration{1500 * time.Millisecond: 0, 2500 * time.Millisecond: 900 * time.Millisecond} {
		t.Run(readLatency.String(), func(t *testing.T) {
			runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
				a.putChannel(t, "news", ChannelUpdate{})
				time.Sleep(time.Second)
				b.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{ResponseDelay: readLatency} })
				var maxWait time.Duration
				for range 500 {
					time.Sleep(30 * time.Millisecond)
					start := time.Now()
					require.NoError(t, getError(b.FindChannel(t.Context(), "news")))
					maxWait = max(maxWait, time.Since(start))
				}
				require.LessOrEqual(t, maxWait, expectedMaxWait)
			})
		})
	}
}

func TestSlowReadFromBeforeABanDoesNotHideIt(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		a.putChannel(t, "news", ChannelUpdate{})
		b.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{ResponseDelay: 2800 * time.Millisecond} })
		time.Sleep(10*time.Second + refreshInterval/4)
		b.client.SetWatchPaused(true)
		a.putChannel(t, "news", ChannelUpdate{Disabled: new(true)})
		time.Sleep(maxStaleness)
		time.AfterFunc(2*time.Second, func() { b.client.SetWatchPaused(false) })
		require.ErrorIs(t, getError(b.FindChannel(t.Context(), "news")), channel.ErrGone)
	})
}
