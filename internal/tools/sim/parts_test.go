package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLowLatencyChannelsAreEncodedByStreams(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "server-faults", 0.02, 70*time.Second) // A server is killed after 30 s.
	standard := runPlan(t, plan, Options{})
	for index := range plan.Channels {
		plan.Channels[index].HasLowLatency = true
	}
	result := runPlan(t, plan, Options{})
	require.Empty(t, result.Violations)
	require.Greater(t, result.CapacityShare, 0.85)
	require.Less(t, result.Renditions["160p30"].PublishMsP99, standard.Renditions["160p30"].PublishMsP99, "parts do not wait for the listing offset")
	require.Equal(t, result, runPlan(t, plan, Options{}), "a run is deterministic")
}
