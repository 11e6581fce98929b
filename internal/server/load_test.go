package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCPUEstimatesAreAboutTwoThirdsOfTheMeasuredCosts(t *testing.T) {
	const sourceSize = 3_000_000
	for usesTLS, measuredMilliseconds := range map[bool]float64{false: 20.9, true: 44.1} { // Release 0.2.0; see journal/release-runs.md.
		require.InDelta(t, 2.0/3, 1000*estimateCPUSeconds(sourceSize, usesTLS)/measuredMilliseconds, 0.05, "usesTLS %t", usesTLS)
	}
}
