package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestSignedItemIsNotRestoredInAFormatThatDropsItsFlag(t *testing.T) {
	f := newFixture(t)
	f.options.Format = new(wire.Format)
	f.options.Format.Raise(catalog.AccessVersion - 1)
	backup := Backup{Recordings: []*catalog.Item{{ID: 1, Kind: catalog.KindClip, ChannelName: "news", IsSigned: true}}}
	_, err := f.RestoreBackup(t.Context(), backup, RestoreOptions{ChannelIDs: map[string]channel.ID{"news": offlineID}})
	require.ErrorIs(t, err, ErrConflict)
}
