package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsesAreAShareOfTheSuccessesBeyondTheReserve(t *testing.T) {
	b := New(5, 3)
	countUses := func(successCount int) (useCount int) {
		for range successCount {
			b.RecordSuccess()
		}
		for b.TryWithdraw() {
			useCount++
		}
		return useCount
	}
	require.Equal(t, 3, countUses(0))
	require.Equal(t, 0, countUses(4))
	require.Equal(t, 2, countUses(6))
	require.Equal(t, 3, countUses(1000), "successes refill only the reserve")
}
