package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongListingsTakeHalfACoreAndTheRestIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, duration = 200, 30 * time.Millisecond
		pacer, start := NewPacer(1), time.Now()
		var servedCount, refusedCount atomic.Int64
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				if pacer.RunListing(t.Context(), func() { time.Sleep(duration); servedCount.Add(1) }) != nil {
					refusedCount.Add(1)
				}
			})
		}
		requests.Wait()
		require.InDelta(t, int(listingTimeout/(2*duration)), servedCount.Load(), 1)
		require.Equal(t, requestCount-servedCount.Load(), refusedCount.Load())
		require.LessOrEqual(t, time.Since(start), listingTimeout+duration)
	})
}

func TestListingsBeyondTheirShareFollowTheHigherRenditions(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		const duration = 100 * time.Millisecond // It exceeds the share's burst.
		var runCount atomic.Int64
		for _, expectedCount := range []int64{1, 2, 2} {
			s.sendRequests(ClassSheddable, 100)
			s.requests.Go(func() { _ = s.RunListing(t.Context(), func() { runCount.Add(1); time.Sleep(duration) }) })
			synctest.Wait()
			for range 5 {
				s.runRound()
			}
			require.Equal(t, expectedCount, runCount.Load())
			time.Sleep(3 * duration)
		}
	})
}

func TestFloodsOfReadsLeaveTheShareOfAdminWrites(t *testing.T) {
	for _, class := range []Class{ClassAnonymous, ClassAPIRead} {
		runBusyServer(t, func(t *testing.T, s *busyServer) {
			s.sendRequests(class, 2000)
			s.sendRequests(ClassSheddable, 20)
			s.sendRequests(ClassAdmin, 1)
			var started []Class
			for !slices.Contains(started, ClassSheddable) {
				started = append(started, s.runRound()...)
			}
			require.Contains(t, started, ClassAdmin)
		})
	}
}

func TestPauseDuringAListingRefusesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(1)
		require.NoError(t, pacer.RunListing(t.Context(), func() { time.Sleep(30 * time.Second) }))
		require.NoError(t, pacer.RunListing(t.Context(), func() {}))
	})
}
