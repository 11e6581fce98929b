package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkSteadyAtFullCounts(b *testing.B) {
	plan := loadPlan(b, "steady", 1, 0)
	for b.Loop() {
		_, err := Run(b.Context(), plan, Options{})
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N)*plan.Duration.Seconds()/b.Elapsed().Seconds(), "x-real-time")
}
