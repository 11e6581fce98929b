package origin

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func TestStalledTransfersHoldBoundedMemoryAndGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTransferSet("segments", 250)
		var interrupted []uint64
		var removals []func()
		add := func(nonce uint64) error {
			held, err := s.add(contentKey{object: object.Key{Nonce: nonce}}, 100, func() { interrupted = append(interrupted, nonce) })
			if err == nil {
				removals = append(removals, held.end)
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
		require.Empty(t, s.contents)
	})
}

func TestGeneratedContentIsSharedAndCountsWithItsRealSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, generationCount := newTransferSet("playlists", 100_000), 0
		add := func(key string) (*transfer, error) {
			return s.addGenerated(generation{key, 80_000, func(context.Context) ([]byte, error) {
				generationCount++
				time.Sleep(time.Millisecond)
				return make([]byte, 10_000), nil
			}}, func() { t.Error("a new transfer was interrupted") })
		}
		var transfers []*transfer
		for range 100 {
			held, err := add("first")
			require.NoError(t, err)
			transfers = append(transfers, held)
		}
		_, err := add("second")
		require.ErrorContains(t, err, "limit of 100000 bytes of playlists")
		for _, held := range transfers {
			data, err := held.waitForContent(t.Context())
			require.NoError(t, err)
			require.Len(t, data, 10_000)
			held.end()
		}
		require.InDelta(t, 10_000, s.usedBytes, 1000)
		held, err := add("first")
		require.NoError(t, err)
		held.end()
		require.Equal(t, 1, generationCount)

		time.Sleep(generatedLifetime)
		synctest.Wait()
		require.Zero(t, s.usedBytes)
		require.Empty(t, s.contents)
	})
}

func TestUnreadGeneratedContentYieldsItsMemory(t *testing.T) {
	s := newTransferSet("playlists", 15_000)
	for _, key := range []string{"first", "second", "third"} {
		held, err := s.addGenerated(generation{key, 10_000, func(context.Context) ([]byte, error) { return make([]byte, 10_000), nil }}, nil)
		require.NoError(t, err)
		_, err = held.waitForContent(t.Context())
		require.NoError(t, err)
		held.end()
	}
}

func TestFailedOrAbandonedGenerationIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, errRead := newTransferSet("playlists", 1), errors.New("read failed")
		add := func(generate func(context.Context) ([]byte, error)) *transfer {
			held, err := s.addGenerated(generation{"key", 0, generate}, nil)
			require.NoError(t, err)
			return held
		}
		add(func(ctx context.Context) ([]byte, error) {
			<-ctx.Done() // The test fails with a deadlock unless the last transfer ends it.
			return []byte("abandoned"), nil
		}).end()
		failed := add(func(context.Context) ([]byte, error) { return nil, errRead })
		_, err := failed.waitForContent(t.Context())
		require.ErrorIs(t, err, errRead)
		repeated := add(func(context.Context) ([]byte, error) { return []byte("text"), nil })
		failed.end()
		data, err := repeated.waitForContent(t.Context())
		require.NoError(t, err)
		require.Equal(t, "text", string(data))
		require.Len(t, s.contents, 1)
	})
}
