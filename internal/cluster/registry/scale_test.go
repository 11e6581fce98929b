package registry

import (
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// buildLargeRegistry returns the keys of channelCount channels, each with a read token. One in 100 is live.
func buildLargeRegistry(channelCount int) (entries []kv.Entry) {
	for index := range channelCount {
		name, id := fmt.Sprint("streamer-", index), channel.ID(1+uint64(index)*0x9e3779b97f4a7c15)
		keyHash, tokenHash := hashSecret(name), hashSecret("token of "+name)
		entries = append(entries,
			kv.Entry{Key: settingsPrefix + "channels/" + name, Value: fmt.Appendf(nil, `{"id":%d,"name":%q,"stream_key_sha256":%q}`, id, name, keyHash)},
			kv.Entry{Key: settingsPrefix + "keys/" + keyHash, Value: fmt.Appendf(nil, "%q", name)},
			kv.Entry{Key: settingsPrefix + "tokens/" + tokenHash, Value: fmt.Appendf(nil,
				`{"id":%q,"role":"read","channel":%q,"channel_id":%d,"sha256":%q}`, tokenHash[:tokenIDLength], name, id, tokenHash)},
		)
		if index%100 == 0 {
			entries = append(entries, kv.Entry{Key: channel.LiveKeyPrefix + id.String()})
		}
	}
	return entries
}

func readHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// The times of throttled loops include their pauses. See journal/metadata-at-scale.md.
func BenchmarkRegistryOf300000Channels(b *testing.B) {
	const channelCount = 300_000
	store, format := kvtest.NewStore().NewClient(), &wire.Format{}
	format.Raise(wire.LatestVersion)
	_, _, err := store.Commit(b.Context(), kv.Transaction{Puts: buildLargeRegistry(channelCount)})
	require.NoError(b, err)
	r, err := New(Options{ServerName: "a", Store: store, Logger: slog.New(slog.DiscardHandler), Seed: Seed{AdminToken: testAdminToken}, Format: format})
	require.NoError(b, err)
	heapSize, start := readHeapSize(), time.Now()
	var group sync.WaitGroup
	group.Go(func() { r.Run(b.Context()) })
	b.Cleanup(group.Wait)
	require.NoError(b, r.WaitUntilLoaded(b.Context()))
	b.Logf("the mirror loads in %v, and takes %.0f MB", time.Since(start), (readHeapSize()-heapSize)/1e6)
	entries, _, err := store.List(b.Context(), settingsPrefix)
	require.NoError(b, err)
	directory, callCount := Directory{r.mirror}, 0
	selectChannels := func(selection ChannelSelection) func() error {
		return func() error { directory.SelectChannels(selection); return nil }
	}
	updateViewers := func(step int) func() error {
		return func() error {
			viewers := map[string]int{}
			for index := 0; index < channelCount; index += step {
				viewers[fmt.Sprint("streamer-", index)] = (index + callCount) % 1000
			}
			return getError(r.UpdateViewers(b.Context(), viewers))
		}
	}
	for _, operation := range []struct {
		name string
		run  func() error
	}{
		{"viewers_of_3000", updateViewers(100)},
		{"live_by_viewers", selectChannels(ChannelSelection{Live: new(true), Order: OrderByViewers, Limit: 60})},
		{"all_by_viewers", selectChannels(ChannelSelection{Order: OrderByViewers, Limit: 60})},
		{"page_of_25000", selectChannels(ChannelSelection{After: &ChannelPosition{Name: "streamer-2"}, Limit: 25_000})},
		{"search", selectChannels(ChannelSelection{Search: "-29999", Limit: 60})},
		{"counts", func() error { r.CountChannels(); return nil }},
		{"viewers_of_all", updateViewers(1)},
		{"all_by_viewers_of_all", selectChannels(ChannelSelection{Order: OrderByViewers, Limit: 60})},
		{"revoke_token", func() error {
			return r.RevokeToken(b.Context(), ComputeTokenID(fmt.Sprint("token of streamer-", callCount%channelCount)))
		}},
		{"list_tokens", func() error { directory.ListTokens(); return nil }},
		{"saved_revocations", func() error { r.GetRevocations(); return nil }},
		{"expiry", func() error {
			r.deleteExpiredTombstones(b.Context())
			r.deleteObsoleteReadTokens(b.Context())
			return nil
		}},
		{"backup", func() error { return getError(r.CreateBackup(b.Context())) }},
		{"repeated_snapshot", func() error { r.mirror.apply(kv.Change{IsSnapshot: true, Entries: entries}); return nil }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				callCount++
				require.NoError(b, operation.run())
			}
		})
	}
}

func TestLongReadLetsTheMirrorAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, hasAdvanced := newMirror(slog.New(slog.DiscardHandler)), make(chan struct{})
		m.mutex.RLock()
		defer m.mutex.RUnlock()
		go func() {
			defer close(hasAdvanced)
			for ; !m.mutex.TryLock(); time.Sleep(time.Millisecond) { // Virtual time would stop while Lock waits.
				if t.Context().Err() != nil {
					return
				}
			}
			m.mutex.Unlock()
		}()
		var throttle monotonic.Throttle
		for range 1000 {
			time.Sleep(10 * time.Microsecond)
			m.countReadStep(&throttle)
		}
		select {
		case <-hasAdvanced:
		default:
			require.Fail(t, "a read of 10 ms has never released the mutex")
		}
	})
}

func TestRevocationVisitsNoOtherToken(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		created, secret, err := a.CreateToken(t.Context(), Token{Role: RoleAdmin})
		require.NoError(t, err)
		a.mirror.tokens.records.Store("unvisited", (*token)(nil)) // A visit would panic.
		require.NoError(t, a.RevokeToken(t.Context(), created.ID))
		require.False(t, a.IsAdminToken(secret))
	})
}
