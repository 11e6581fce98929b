package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func TestResponsesToAStalledPeerLeaveRoomForOthers(t *testing.T) {
	const objectSize = 1 << 20
	r := &Replica{options: Options{MaxMemoryBytes: MinMemoryBytes}}
	fillStream := func(level priority.Level) (objectCount uint64) {
		responses, calls := newSender(nil), &cancelableCalls{cancels: map[uint64]func(){}}
		t.Cleanup(responses.close)
		for r.sendObject(frame{kind: kindSuccess, callID: objectCount, ref: object.Ref{Size: objectSize}, level: level}, responses, calls) == nil {
			objectCount++
		}
		return objectCount
	}
	const viewerLevel = priority.Highest + 1
	fillStream(viewerLevel)
	fillStream(priority.Highest)
	require.Positive(t, fillStream(viewerLevel), "objects for another peer's viewers")
	require.Positive(t, fillStream(priority.Highest), "objects for another peer's workers")
	for range 100 {
		fillStream(priority.Highest)
	}
	require.LessOrEqual(t, r.sendingBytes.Load(), int64(MinMemoryBytes*5/8))
}
