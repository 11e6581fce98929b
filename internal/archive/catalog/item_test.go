package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestDeletionOfEvidenceInVersion4CountsAsRequested(t *testing.T) {
	for _, test := range []struct {
		version     byte
		deletedAt   int64
		isRequested bool
	}{{AccessVersion - 1, 1, true}, {AccessVersion - 1, 0, false}, {AccessVersion, 1, false}} {
		var decoded Item
		require.NoError(t, wire.Decode(wire.Append(nil, test.version, &Item{ID: 1, Kind: KindEvidence, DeletedAt: test.deletedAt}), wire.LatestVersion, &decoded))
		require.Equal(t, test.isRequested, decoded.IsDeletedByRequest, "%+v", test)
	}
}
