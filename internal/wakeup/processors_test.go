package wakeup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaturatedProcessReachesLimitWithinFourSamples(t *testing.T) {
	s := scaler{limit: 64}
	count := s.addSample(0)
	require.Equal(t, minProcessorCount, count)
	for range 4 {
		count = s.addSample(float64(count))
	}
	require.Equal(t, 64, count)
}

func TestPeakKeepsItsProcessorsForHistoryLength(t *testing.T) {
	s := scaler{limit: 32}
	require.Equal(t, 10, s.addSample(4))
	for range historyLength - 1 {
		require.Equal(t, 10, s.addSample(0.1))
	}
	require.Equal(t, minProcessorCount, s.addSample(0.1))
}

func TestLimitOverridesMinimum(t *testing.T) {
	s := scaler{limit: 1}
	require.Equal(t, 1, s.addSample(1))
}
