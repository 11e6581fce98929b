package timeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestSourceRecordKeepsEffortAndProtection(t *testing.T) {
	for _, c := range []struct {
		version          byte
		effort, expected media.Effort
	}{
		{version: 3, effort: media.EffortEconomy, expected: media.EffortEconomy},
		{version: 3, effort: media.EffortSlow, expected: media.EffortFull},
		{version: wire.LatestVersion, effort: media.EffortEconomy, expected: media.EffortEconomy},
		{version: wire.LatestVersion, effort: media.EffortSlow, expected: media.EffortSlow},
	} {
		record := Record{Kind: KindSource, source: &sourceRecord{effort: c.effort, isProtected: true}}
		var decoded Record
		require.NoError(t, wire.Decode(wire.Append(nil, c.version, &record), c.version, &decoded))
		require.Equal(t, c.expected, decoded.source.effort)
		require.True(t, decoded.source.isProtected)
	}
}
