package batch

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRequestJoinsOnlyAnOperationThatHasNotBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var keyCounts []int
		group := NewGroup(0, time.Hour, func(keys []int) ([]time.Time, error) {
			keyCounts = append(keyCounts, len(keys))
			startTimes := make([]time.Time, len(keys))
			for index := range keys {
				startTimes[index] = time.Now()
			}
			time.Sleep(time.Second)
			return startTimes, nil
		})
		var requests sync.WaitGroup
		for index := range 9 {
			requests.Go(func() {
				arrivalTime := time.Now()
				startTime, err := group.Do(t.Context(), index%2)
				assert.NoError(t, err)
				assert.False(t, startTime.Before(arrivalTime))
			})
			time.Sleep(100 * time.Millisecond)
		}
		requests.Wait()
		assert.Equal(t, []int{1, 2}, keyCounts)
	})
}

func TestSlowOperationDelaysTheNextByAtMostMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxWait, operationDuration = 100 * time.Millisecond, time.Second
		var operationCount atomic.Int64
		group := NewGroup(0, maxWait, func(keys []int) ([]time.Time, error) {
			operationCount.Add(1)
			startTimes := slices.Repeat([]time.Time{time.Now()}, len(keys))
			time.Sleep(operationDuration)
			return startTimes, nil
		})
		var requests sync.WaitGroup
		for index := range 300 { // 2.1 s, so that operations also end while requests arrive.
			requests.Go(func() {
				arrivalTime := time.Now()
				startTime, err := group.Do(t.Context(), index%2)
				assert.NoError(t, err)
				assert.WithinRange(t, startTime, arrivalTime, arrivalTime.Add(maxWait))
			})
			time.Sleep(7 * time.Millisecond)
		}
		requests.Wait()
		assert.EqualValues(t, 22, operationCount.Load(), "one operation per maxWait")
	})
}
