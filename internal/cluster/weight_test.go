package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEffectiveWeights(t *testing.T) {
	healthy, weak, failed := Server{State: StateServing}, Server{State: StateServing, Derating: 80}, Server{}
	for name, test := range map[string]struct {
		servers  []Server
		expected []float64
	}{
		"one weak":         {[]Server{healthy, healthy, weak}, []float64{1, 1, 0.2}},
		"all weak":         {[]Server{weak, weak, weak}, []float64{1, 1, 1}},
		"most weak":        {[]Server{healthy, weak, weak}, []float64{1, 0.5, 0.5}},
		"weak and failed":  {[]Server{healthy, weak, failed}, []float64{1, 0.75, 0}},
		"room for both":    {[]Server{healthy, healthy, healthy, healthy, weak, failed}, []float64{1, 1, 1, 1, 0.2, 0}},
		"none is eligible": {[]Server{failed}, []float64{0}},
	} {
		require.InDeltaSlice(t, test.expected, (&View{Servers: test.servers}).ListEffectiveWeights(), 1e-9, name)
	}
}
