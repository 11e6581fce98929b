package shard

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
)

func TestBusyShardsBeginTheirSnapshotsInDifferentBatches(t *testing.T) {
	countsByPosition := map[int64]int{}
	for index := range 200 {
		s := &shard{index: index, channels: map[channel.ID]*channelState{1: nil, 2: nil, 3: nil, 4: nil, 5: nil}}
		for !s.needsSnapshotPart() {
			s.head.nextPosition++
		}
		countsByPosition[s.head.nextPosition]++
		require.LessOrEqual(t, countsByPosition[s.head.nextPosition], 2)
		require.InDelta(t, 350, s.head.nextPosition, 50)
	}
}

func TestShardsTakeTurnsAtSnapshotParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 6
		c := startTestCluster(t, 100, nil)
		owner := slices.MaxFunc(c.servers, func(a, b *testServer) int { return len(a.listShards()) - len(b.listShards()) })
		shards := owner.listShards()[:2]
		var publishers sync.WaitGroup
		for _, s := range shards {
			id := channel.ID(1)
			for id.GetShard(testShardCount) != s.index {
				id++
			}
			c.save(c.newSource(id, 0))
			s.mutex.Lock()
			s.snapshot = &snapshotProgress{remaining: slices.Repeat([]channel.ID{id}, partCount*maxSnapshotPart)}
			s.mutex.Unlock()
		}
		for _, s := range shards {
			id := s.snapshot.remaining[0]
			publishers.Go(func() {
				for index := range int64(partCount) { // Both shards have a record in the same commits.
					_, err := owner.AppendSource(t.Context(), c.newSource(id, index+1))
					assert.NoError(t, err)
				}
			})
		}
		publishers.Wait()
		for _, s := range shards {
			s.mutex.Lock()
			remainingCount := len(s.snapshot.remaining)
			s.mutex.Unlock()
			require.InDelta(t, partCount/2, remainingCount/maxSnapshotPart, 1)
		}
	})
}
