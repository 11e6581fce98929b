package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPostedOperationsDoNotWaitAndRunInOrderForTheNextHolder(t *testing.T) {
	var mutex postingMutex
	var values []int
	mutex.Lock()
	for value := range 6 {
		mutex.post(func() { values = append(values, value) })
		if value%2 == 1 {
			require.Len(t, values, value-1)
			mutex.Unlock()
			mutex.Lock()
		}
	}
	require.Equal(t, []int{0, 1, 2, 3, 4, 5}, values)
	mutex.Unlock()
}
