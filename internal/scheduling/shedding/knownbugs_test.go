package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// Every 10 s another of 48 servers is saturated for 2 s. See journal/bugs/brief-saturations-shed-the-whole-cluster.md.
func TestBriefSaturationsOfSingleServersKeepHalfOfTheWork(t *testing.T) {
	knownbug.ExpectFailure(t, `admitted share is 0\.\d+ after \d+ saturations`, func(t *testing.T) {
		c := newTestCluster(t, 48, 21)
		for index, server := range c.servers[:6] {
			server.maxWork, server.bottleneck, server.delay = 1, BottleneckWrites, 300*time.Millisecond
			c.advance(2 * time.Second)
			server.maxWork = 0
			c.advance(8 * time.Second)
			share := c.getAdmittedShare()
			require.GreaterOrEqual(t, share, 0.5, "admitted share is %.2f after %d saturations", share, index+1)
		}
	})
}
