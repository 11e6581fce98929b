package dispatch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// createSessions returns a dispatcher that has only sessions, in 10 pools.
func createSessions(count int) *Dispatcher {
	d := &Dispatcher{sessions: map[scheduler.WorkerID]*session{}}
	for index := range count {
		s := &session{identity: workerproto.Identity{Pool: fmt.Sprint("pool-", index%10), Name: fmt.Sprint("runner-", index)}}
		s.listedID = formatListedID(s)
		d.sessions[scheduler.WorkerID(index)] = s
	}
	return d
}

func TestPagesListEachWorkerOnceAndInOrder(t *testing.T) {
	d := createSessions(1000)
	for query, expectedCount := range map[lending.WorkerQuery]int{{Limit: 7}: 1000, {Limit: 50, Pool: "pool-3"}: 100, {Limit: 1, Search: "-99"}: 11} {
		var ids []string
		for hasMore := true; hasMore; query.After = ids[len(ids)-1] {
			page := d.ListWorkers(query)
			require.Equal(t, expectedCount, page.Total)
			for _, worker := range page.Workers {
				ids = append(ids, worker.ID)
			}
			hasMore = page.HasMore
		}
		require.True(t, slices.IsSorted(ids))
		require.Len(t, slices.Compact(ids), expectedCount)
	}
}

func BenchmarkListWorkers(b *testing.B) {
	d := createSessions(50_000)
	for _, limit := range []int{100, 25_000} {
		b.Run(fmt.Sprint("limit=", limit), func(b *testing.B) {
			for b.Loop() {
				d.ListWorkers(lending.WorkerQuery{Limit: limit})
			}
		})
	}
}
