package priority

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueOrdersByLevelThenArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue Queue[string]
		queue.Push(2, "old")
		time.Sleep(2 * time.Second)
		queue.Push(200, "last")
		queue.Push(2, "third")
		removed := queue.Push(Highest, "removed")
		queue.Push(Highest, "first")
		queue.Push(Highest, "second")
		require.True(t, queue.Remove(removed))
		require.False(t, queue.Remove(removed))
		require.Equal(t, []string{"old"}, queue.RemoveOlderThan(time.Second))
		var values []string
		for item := queue.Peek(); item != nil; item = queue.Peek() {
			queue.Remove(item)
			values = append(values, item.Value)
		}
		require.Equal(t, []string{"first", "second", "third", "last"}, values)
	})
}
