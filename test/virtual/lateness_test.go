package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A publisher's timeout alone would take 1 s.
func TestHedgeFollowsTheVerdictOnASilentServer(t *testing.T) {
	for _, fault := range []Fault{Pause, PeerPartition, PowerLoss} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				index := 0
				if c.FindLeader() == c.Servers[0] {
					index = 1
				}
				p, _ := startPublisher(t, c, "news", index)
				fault.Inject(c, c.Servers[index])
				start := time.Now()
				_, err := p.Publish(t.Context(), opaqueSegment)
				require.NoError(t, err)
				require.Less(t, time.Since(start), 900*time.Millisecond)
			})
		})
	}
}
