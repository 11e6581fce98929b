package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	surveyBatchSize = 2048
	queryTimeout    = time.Second
)

// placement is an object and the eligible servers that have confirmed a durable copy.
type placement struct {
	ref     object.Ref
	holders []*target
}

// findDeficits returns the refs that lack two copies on eligible servers, in their original order.
// It asks the servers instead of trusting any record, so it is right after hedged writes, earlier
// repairs and returns with an old disk. A server that does not answer counts as having nothing.
func findDeficits(ctx context.Context, set *targetSet, refs []object.Ref) (deficits []placement) {
	reachable := slices.DeleteFunc(slices.Clone(set.targets), func(t *target) bool { return !t.IsEligible() })
	for batch := range slices.Chunk(refs, surveyBatchSize) {
		if ctx.Err() != nil {
			break
		}
		placements := make([]placement, len(batch))
		for index, ref := range batch {
			placements[index].ref = ref
		}
		// The stored holders are nearly always right, so few refs go to all servers.
		for _, askLikely := range []bool{true, false} {
			reachable = queryTargets(ctx, reachable, placements, askLikely)
			placements = slices.DeleteFunc(placements, func(p placement) bool { return len(p.holders) >= copyCount })
		}
		deficits = append(deficits, placements...)
	}
	return deficits
}

// queryTargets asks each target about the placements for which it is (or is not) a likely holder,
// records the answers, and returns the targets that did not fail.
func queryTargets(ctx context.Context, targets []*target, placements []placement, askLikely bool) (reachable []*target) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, t := range targets {
		group.Go(func() {
			var refs refList
			var indexes []int
			for index := range placements {
				ref := placements[index].ref
				if isLikely := t.client == nil || slices.Contains(ref.Holders[:], t.ID); isLikely == askLikely {
					refs, indexes = append(refs, ref), append(indexes, index)
				}
			}
			present := t.queryObjects(ctx, refs)
			if len(present) != len(refs) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			reachable = append(reachable, t)
			for position, index := range indexes {
				if present[position] == 1 {
					placements[index].holders = append(placements[index].holders, t)
				}
			}
		})
	}
	group.Wait()
	return reachable
}

// queryObjects returns 1 for each ref that is durable on t and 0 for the others, or nil on failure.
func (t *target) queryObjects(ctx context.Context, refs refList) []byte {
	if t.client == nil || len(refs) == 0 {
		return t.replica.queryLocally(refs)
	}
	answer := make(chan []byte, 1)
	request := frame{kind: kindQuery, payload: buffer.Wrap(wire.Append(nil, frameVersion, &refs))}
	t.client.startCall(request, func(payload *buffer.Buffer, _ error) {
		if payload == nil {
			answer <- nil
		} else {
			answer <- payload.Bytes() // A query's response is on the heap and needs no release.
		}
	})
	select {
	case present := <-answer:
		return present
	case <-time.After(queryTimeout):
	case <-ctx.Done():
	}
	return nil
}
