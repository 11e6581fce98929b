package batch

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRequestJoinsOnlyAnOperationThatHasNotBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var keyCounts []int
		group := NewGroup(0, func(keys []int) ([]time.Time, error) {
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
