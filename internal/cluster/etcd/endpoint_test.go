package etcd

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientsCallTheLeaderAndSpreadWatchesOverTheFollowers(t *testing.T) {
	watchCounts := map[string]int{}
	for index := range 60 {
		s := &Store{options: Options{Name: fmt.Sprint("client-", index)}, poller: &poller{latest: reports{}}}
		for position, name := range []string{"a", "b", "c"} {
			e := &endpoint{name: name}
			e.penaltyEnd.Store(&time.Time{})
			s.endpoints = append(s.endpoints, e)
			s.poller.latest[name] = &report{Name: name, State: StateRunning, ID: memberID(position + 1), LeaderID: 2, IsCaughtUp: true}
		}
		require.Equal(t, "b", s.rankEndpoints(false)[0].name)
		watchCounts[s.rankEndpoints(true)[0].name]++
	}
	require.Zero(t, watchCounts["b"])
	require.InDelta(t, 30, watchCounts["a"], 10)
}
