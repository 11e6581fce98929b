package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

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

func TestUsedAndDiscardedTimeStayWithinTheLentTime(t *testing.T) {
	d := createSessions(1)
	s := d.sessions[0]
	s.slots, s.usage = 2, new(lending.CoreSeconds)
	lendFor := func(seconds int) {
		for range seconds {
			s.recordMessage(s.lastHeard + time.Second)
		}
	}
	lendFor(4)
	d.recordSlotTime(0, 7, true)
	d.recordSlotTime(0, 2, false)
	require.Equal(t, lending.CoreSeconds{Lent: 8, Used: 7, Discarded: 1}, *s.usage)

	lendFor(3600)
	s.slots = 0 // Running attempts still count.
	lendFor(1)
	d.recordSlotTime(0, 1000, true)
	require.Equal(t, 7+2*maxUnspentTime.Seconds(), s.usage.Used, "an idle hour allows no later excess")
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
