package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func quarantineOneWorker(t *testing.T, c *Cluster) []string {
	c.StartLoad(Load{Scenario: `
duration: 16s
load: 0.8
channels: [{name: streams, count: 4}]
workers: [{name: runners, count: 5}, {name: faulty, count: 1, wrong_from: 1ms}]
`}).WaitForResult()
	quarantined := c.GetStatus().Verification.Quarantined
	require.Len(t, quarantined, 1)
	return quarantined
}

func TestQuarantineOutlastsTheRestartOfEachServer(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		quarantined := quarantineOneWorker(t, c)
		for _, s := range c.Servers {
			Crash.Inject(c, s)()
			c.WaitUntilRepaired()
			time.Sleep(2 * time.Second)
			require.Equal(t, quarantined, c.GetStatus().Verification.Quarantined)
		}
	})
}

func TestQuarantineOutlastsAPowerLossOfAllServers(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		quarantined := quarantineOneWorker(t, c)
		for range 2 {
			restartAllServers(c, PowerLoss)
			time.Sleep(2 * time.Second)
			require.Equal(t, quarantined, c.GetStatus().Verification.Quarantined)
		}
		time.Sleep(10 * time.Minute)
		restartAllServers(c, PowerLoss)
		time.Sleep(2 * time.Second)
		require.Empty(t, c.GetStatus().Verification.Quarantined)
	})
}

func restartAllServers(c *Cluster, fault Fault) {
	for _, s := range c.Servers {
		fault.Inject(c, s)
	}
	time.Sleep(time.Second)
	for _, s := range c.Servers {
		s.Start()
	}
	for _, s := range c.Servers {
		c.WaitUntil(s.Name+" is ready", func() bool { return c.IsReady(s) })
	}
}
