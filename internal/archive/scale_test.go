package archive

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// addManyRecordings commits ready recordings without files, in turn to channelCount channels from firstChannel on.
func (f *fixture) addManyRecordings(count int, firstChannel channel.ID, channelCount int) {
	entries, now := make([]kv.Entry, count), time.Now().UnixNano()
	for index := range entries {
		item := catalog.Item{
			ID: recording.ID(1 + uint64(index)*0x9e3779b97f4a7c15), Kind: catalog.KindRecording, State: catalog.StateReady, Order: int64(index),
			Channel: firstChannel + channel.ID(index%channelCount), ChannelName: "news", WrittenAt: now - int64(index),
			Pages: slices.Repeat([]recording.PageRef{{Count: 900, Duration: time.Hour, Checksum: 1}}, 2),
		}
		entries[index] = kv.Entry{Key: "v1/archive/items/" + item.ID.String(), Value: wire.Append(nil, wire.LatestVersion, &item)}
	}
	_, _, err := f.options.Store.Commit(f.t.Context(), kv.Transaction{Puts: append(entries, kv.Entry{Key: "v1/archive/version"})})
	require.NoError(f.t, err)
	f.waitForCatalog(f.catalog)
}

func (f *fixture) waitForCatalog(items *catalog.Catalog) {
	for items.Confirm(f.t.Context()) != nil {
		require.NoError(f.t, f.t.Context().Err())
	}
}

// emptyRegistry has no channel, and counts its linearizable reads.
type emptyRegistry struct {
	Registry
	readCount int
}

func (*emptyRegistry) GetChannel(channel.ID) (channel.Channel, bool) { return channel.Channel{}, false }

func (r *emptyRegistry) IsDeleted(context.Context, channel.ID) (bool, error) {
	r.readCount++
	return true, nil
}

func TestDeletedChannelsShareOneReadOfTheRegistry(t *testing.T) {
	const channelCount = 100
	f := newFixture(t)
	f.addManyRecordings(channelCount, 10, channelCount)
	registry := &emptyRegistry{Registry: f}
	f.options.Registry = registry
	require.NoError(t, f.purgeItems(t.Context(), f.options.Clock.Read(t.Context())))
	require.False(t, slices.ContainsFunc(f.catalog.ListAll(), (*catalog.Item).IsListed))
	require.Len(t, f.copyBackup().Deleted, channelCount)
	require.Equal(t, 2, registry.readCount)
}

// The times of throttled loops include their pauses. See journal/metadata-at-scale.md.
func BenchmarkCatalogOf2400000Recordings(b *testing.B) {
	f := newFixture(b)
	f.addManyRecordings(2_400_000, 10, 300_000)
	for _, operation := range []struct {
		name string
		run  func(ctx context.Context) error
	}{
		{"list", func(ctx context.Context) error {
			_, _, err := f.ListItems(ctx, 10, "news", catalog.KindRecording, "", DefaultListSize)
			return err
		}},
		{"purge", func(ctx context.Context) error { return f.purgeItems(ctx, f.options.Clock.Read(ctx)) }},
		{"sample", func(ctx context.Context) error {
			_, _, err := f.storage.sampleItems(ctx, f.catalog.ListAll())
			return err
		}},
		{"backup", func(ctx context.Context) error {
			_, err := f.CreateBackup(ctx)
			return err
		}},
		{"load", func(ctx context.Context) error {
			loaded := catalog.New(f.options.Store, f.options.Format, slog.New(slog.DiscardHandler))
			go loaded.Run(ctx)
			f.waitForCatalog(loaded)
			return nil
		}},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, operation.run(b.Context()))
			}
		})
	}
}

func TestServerWithoutTheArchiveSamplesALargeCatalogRarely(t *testing.T) {
	f := newFixture(t)
	running := f.startStorage(f.directory)
	require.NoError(t, running.verifyArchive(t.Context()))
	f.addManyRecordings(10_000, 10, 10)
	mount, start := unmountDirectory(t, f.directory), monotonic.Now()
	refusal := running.verifyArchive(t.Context())
	require.ErrorIs(t, refusal, errWrongArchive)
	require.GreaterOrEqual(t, running.marker.resampleAt, start+10_000*resampleDelayPerItem)
	running.marker.resampleAt += time.Hour
	require.Same(t, refusal, running.verifyArchive(t.Context()))
	mount()
	require.NoError(t, running.verifyArchive(t.Context()), "the marker's return needs no sample")
}
