package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestSecondEncoderWithTheSameKeyIsAStandby(t *testing.T) {
	t.Parallel()
	const name = "finals"
	c := startCluster(t, localcluster.Options{})
	streamKey, servers := c.createChannel(name), c.GetServers()
	var detail admin.ChannelDetail
	waitForChannel := func(description string, condition func() bool) {
		c.waitUntil(description, func() bool {
			var err error
			detail, err = c.Admin.GetChannel(t.Context(), name)
			return err == nil && len(detail.Segments) > 0 && condition()
		})
	}
	primary := c.publishRTMP(servers[0].RTMPURL, streamKey)
	waitForChannel("the first encoder has a segment", func() bool { return true })
	broadcast := detail.Broadcast

	backup := c.publishRTMP(servers[1].RTMPURL, streamKey)
	waitForChannel("three more segments are saved", func() bool { return detail.Segments[len(detail.Segments)-1].Sequence >= 3 })
	require.Equal(t, broadcast, detail.Broadcast)
	waitForChannel("the standby is shown", func() bool { return detail.StandbyCount == 1 })
	require.True(t, primary.IsRunning() && backup.IsRunning())

	primary.Kill()
	waitForChannel("the standby continues", func() bool { return detail.Broadcast != broadcast })
	require.True(t, backup.IsRunning())
	broadcast = detail.Broadcast

	c.publishRTMP(servers[2].RTMPURL, streamKey+"?takeover=true")
	waitForChannel("the third encoder takes over", func() bool { return detail.Broadcast != broadcast })
	c.waitUntil("the replaced encoder is disconnected", func() bool { return !backup.IsRunning() })
}
