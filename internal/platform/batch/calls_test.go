package batch

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallsAreBoundedByTimeAndNeverOlderThanTheirRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := Calls[string, time.Time]{MaxWait: 100 * time.Millisecond}
		var callCount atomic.Int64
		listed := make(chan struct{})
		perform := func(ctx context.Context) (time.Time, error) {
			callCount.Add(1)
			startTime := time.Now()
			<-listed
			return startTime, ctx.Err()
		}
		var requests sync.WaitGroup
		for range 950 {
			requests.Go(func() {
				arrivalTime := time.Now()
				startTime, err := calls.Do(t.Context(), "playlist", perform)
				assert.NoError(t, err)
				assert.WithinRange(t, startTime, arrivalTime, arrivalTime.Add(calls.MaxWait))
			})
			time.Sleep(time.Millisecond)
		}
		listedAt := time.Now()
		close(listed)
		requests.Wait()
		require.Equal(t, listedAt, time.Now(), "the last call must begin when its predecessor ends")
		require.EqualValues(t, 11, callCount.Load())
		require.Empty(t, calls.newest)
	})
}

func TestCallEndsOnlyWithItsLastRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := Calls[int, int]{MaxWait: time.Second}
		var runningCount atomic.Int64
		startRequest := func(key int) context.CancelFunc {
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				_, err := calls.Do(ctx, key, func(ctx context.Context) (int, error) {
					runningCount.Add(1)
					defer runningCount.Add(-1)
					<-ctx.Done()
					return 0, ctx.Err()
				})
				assert.Error(t, ctx.Err(), "the request has ended with %v before its context", err)
			}()
			synctest.Wait()
			return cancel
		}
		cancels := []context.CancelFunc{startRequest(1), startRequest(1), startRequest(1), startRequest(2)}
		require.EqualValues(t, 2, runningCount.Load(), "key 2 must not wait for key 1")
		time.Sleep(calls.MaxWait)
		for index, expectedCount := range []int64{2, 2, 1, 0} {
			cancels[index]()
			synctest.Wait()
			require.Equal(t, expectedCount, runningCount.Load(), "after request %d", index)
		}
		require.Empty(t, calls.newest)
	})
}

func TestPanicOfACallIsRaisedInItsRequest(t *testing.T) {
	var calls Calls[int, int]
	require.Panics(t, func() {
		_, _ = calls.Do(t.Context(), 1, func(context.Context) (int, error) { panic("index out of range") })
	})
	require.Empty(t, calls.newest)
}
