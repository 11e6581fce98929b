package buffer_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const poolSize = 1 << 20

func newPool(t *testing.T) *buffer.Pool {
	pool, err := buffer.NewPool(poolSize)
	require.NoError(t, err)
	return pool
}

func TestReferencedAndCachedBytesNeverChange(t *testing.T) {
	type heldBuffer struct {
		*buffer.Buffer
		fill byte
	}
	for seed := range uint64(10) {
		pool, random := newPool(t), rand.New(rand.NewPCG(seed, 0))
		var held []heldBuffer
		var refs []object.Ref
		hitCount := 0
		for step := range uint64(3000) {
			switch action := random.IntN(4); {
			case action == 0:
				size := 1 + random.IntN(1<<random.IntN(18))
				b, err := pool.Allocate(size+random.IntN(20_000), buffer.Purpose(random.IntN(2)))
				if err != nil {
					require.ErrorIs(t, err, buffer.ErrExhausted)
					continue
				}
				b.Truncate(size)
				copy(b.Bytes(), bytes.Repeat([]byte{byte(step)}, size))
				refs = append(refs, object.Ref{Key: object.Key{Nonce: step}, Size: size})
				pool.AddToCache(refs[len(refs)-1], b)
				held = append(held, heldBuffer{b, byte(step)})
			case action == 1 && len(refs) > 0:
				ref := refs[max(0, len(refs)-1-random.IntN(60))]
				if b := pool.FindCached(ref); b != nil {
					held, hitCount = append(held, heldBuffer{b, byte(ref.Nonce)}), hitCount+1
				}
			case len(held) > int(seed)*4:
				index := random.IntN(len(held))
				require.Equal(t, len(held[index].Bytes()), bytes.Count(held[index].Bytes(), []byte{held[index].fill}))
				held[index].Release()
				held = slices.Delete(held, index, index+1)
			}
			require.LessOrEqual(t, pool.GetUsedBytes(), int64(poolSize))
		}
		for _, b := range held {
			b.Release()
		}
		require.Zero(t, pool.GetUsedBytes())
		require.Positive(t, hitCount)
	}
}

func TestReadersCannotStarveWrites(t *testing.T) {
	pool := newPool(t)
	for {
		if _, err := pool.Allocate(buffer.Alignment, buffer.ForRead); err != nil {
			require.ErrorIs(t, err, buffer.ErrExhausted)
			break
		}
	}
	for nonce := range uint64(10) {
		b, err := pool.Allocate(poolSize/8, buffer.ForWrite)
		require.NoError(t, err)
		ref := object.Ref{Key: object.Key{Nonce: nonce}, Size: poolSize / 8}
		pool.AddToCache(ref, b)
		require.Nil(t, pool.FindCached(ref), "a reader must not acquire the memory reserved for writes")
		b.Release()
	}
}

func TestRingHoldsOnlyRecentObjects(t *testing.T) {
	const size, interval = 1 << 20, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		pool, err := buffer.NewPool(1 << 30)
		require.NoError(t, err)
		addresses := map[*byte]bool{}
		for index := range uint64(1000) {
			time.Sleep(interval)
			b, err := pool.Allocate(size, buffer.ForWrite)
			require.NoError(t, err)
			addresses[&b.Bytes()[0]] = true
			pool.AddToCache(object.Ref{Key: object.Key{Nonce: index}, Size: size}, b)
			b.Release()
			recent := pool.FindCached(object.Ref{Key: object.Key{Nonce: index - min(index, uint64(10*time.Second/interval))}, Size: size})
			require.NotNil(t, recent)
			recent.Release()
		}
		require.InDelta(t, 120, len(addresses), 2)
	})
}
