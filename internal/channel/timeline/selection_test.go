package timeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestSourceRecordKeepsEconomyAndProtection(t *testing.T) {
	record := Record{Kind: KindSource, source: &sourceRecord{isEconomy: true, isProtected: true}}
	var decoded Record
	require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, &record), wire.LatestVersion, &decoded))
	require.True(t, decoded.source.isEconomy && decoded.source.isProtected)
}
