package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Four servers admit 600 channels each, so three must admit 800.
func TestFailedServerDoesNotLowerTheCapacityOfTheCluster(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.AddSample(m.now, Sample{Layout: Layout{ServerCount: 4, UnusedWeight: 1}})
	count, _ := m.admitUntilRefused(Request{}, true)
	require.InDelta(t, 800, count, 1)
}
