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

func TestServerIsBusyIfItLacksCPUTimeLikeHalfOfItsPeers(t *testing.T) {
	for name, test := range map[string]struct{ selfLacks, peerLacks, expectedIsBusy bool }{
		"shared shortage":  {selfLacks: true, peerLacks: true, expectedIsBusy: true},
		"only this server": {selfLacks: true},
		"only a peer":      {peerLacks: true},
	} {
		m := newTestMonitor()
		m.options.LacksCPUTime = func() bool { return test.selfLacks }
		request := wire.Append(nil, wire.LatestVersion, &probe{sender: faulty, traffic: traffic{lacksCPUTime: test.peerLacks}})
		_, err := m.receiveProbe(t.Context(), request)
		require.NoError(t, err)
		m.isStarved = test.selfLacks
		m.updateTraffic(0)
		require.Equal(t, test.expectedIsBusy, m.IsBusy(), name)
		require.False(t, m.AreLinksBusy(), name)
	}
}
