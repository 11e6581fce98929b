package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestStarvedServerFailsProbesAndAccusesNoBusyPeer(t *testing.T) {
	m := newTestMonitor()
	m.isStarved = true
	_, err := m.receiveProbe(t.Context(), wire.Append(nil, wire.LatestVersion, &probe{sender: healthy}))
	require.ErrorIs(t, err, errStarved)
	require.False(t, m.runTicks(2*maxLateCount, true))
	var sent probe
	require.NoError(t, wire.Decode(m.encodeProbe(), wire.LatestVersion, &sent))
	require.True(t, sent.hasLateLinks)
}
