package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHasFailureSince(t *testing.T) {
	healthy, draining := Server{Live: true}, Server{Live: true, Draining: true}
	for name, test := range map[string]struct {
		before, after Server
		isFailure     bool
	}{
		"no change":          {healthy, healthy, false},
		"silence":            {healthy, Server{}, true},
		"slowness":           {healthy, Server{Live: true, Draining: true, Slow: true}, true},
		"restart":            {healthy, Server{Live: true, StartRevision: 9}, true},
		"requested drain":    {healthy, draining, false},
		"exit after a drain": {draining, Server{Draining: true}, false},
		"return":             {Server{}, Server{Live: true, StartRevision: 9}, false},
	} {
		test.before.ID, test.after.ID = 1, 1
		view, previous := &View{Servers: []Server{test.after}}, &View{Servers: []Server{test.before}}
		require.Equal(t, test.isFailure, view.HasFailureSince(previous), name)
	}
}
