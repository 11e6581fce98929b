package virtual

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var wrongWorkerCount = flag.Int("wrong-workers", 2, "wrong workers of TestWrongWorkersAreRemoved, each with 19 right ones and 12 channels")

func TestWrongWorkersAreRemoved(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		result := c.StartLoad(Load{Scenario: fmt.Sprintf(`
duration: 72s
load: 0.8
channels: [{name: streams, count: %d}]
workers:
  - {name: runners, count: %d, speed: [0.6, 1.4], lifetime: 10m}
  - {name: faulty, count: %d, speed: [0.6, 1.4], wrong_from: 14s}
`, 12*(*wrongWorkerCount), 19*(*wrongWorkerCount), *wrongWorkerCount)}).WaitForResult()
		require.NoError(t, result.WriteSummary(t.Output()))
		require.NoError(t, result.Err())
		verification := result.Verification
		require.Positive(t, verification.WrongResultCount)
		require.Equal(t, *wrongWorkerCount, verification.RemovedWrongCount)
		require.Less(t, verification.RemovalSecondsMax, 60.0)
		require.Zero(t, verification.RemovedHonestCount)
	})
}
