package origin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func TestStalledTransfersHoldBoundedMemoryAndGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := transferSet{maxBytes: 250, readerCount: map[object.Key]int{}}
		var interrupted []uint64
		var removals []func()
		add := func(nonce uint64) error {
			remove, err := s.add([]object.Ref{{Key: object.Key{Nonce: nonce}, Size: 100}}, func() { interrupted = append(interrupted, nonce) })
			if err == nil {
				removals = append(removals, remove)
			}
			return err
		}
		for _, nonce := range []uint64{1, 1, 2, 2} {
			require.NoError(t, add(nonce))
		}
		require.ErrorContains(t, add(3), "limit of 250 bytes")
		require.Empty(t, interrupted)

		time.Sleep(slowTransferAge)
		require.NoError(t, add(3))
		require.Equal(t, []uint64{1, 1}, interrupted)
		for _, remove := range removals {
			remove()
		}
		require.Zero(t, s.usedBytes)
		require.Empty(t, s.readerCount)
	})
}
