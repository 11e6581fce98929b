package shard

import (
	"testing"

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
