package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuarantineOutlastsTheRestartOfEachServer(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Scenario: `
duration: 16s
load: 0.8
channels: [{name: streams, count: 4}]
workers: [{name: runners, count: 5}, {name: faulty, count: 1, wrong_from: 1ms}]
`}).WaitForResult()
		quarantined := c.GetStatus().Verification.Quarantined
		require.Len(t, quarantined, 1)
		for _, s := range c.Servers {
			Crash.Inject(c, s)()
			c.WaitUntilRepaired()
			time.Sleep(2 * time.Second)
			require.Equal(t, quarantined, c.GetStatus().Verification.Quarantined)
		}
	})
}
