package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

const (
	surveyBatchSize = 2048
	queryTimeout    = timing.Failure
	// candidateCount servers are asked about an object that its stored holders lack. A copy on any other
	// server goes unnoticed, which only costs a third one.
	candidateCount = 3
)

// placement is an object and the eligible servers that have confirmed a durable copy.
type placement struct {
	ref     object.Ref
	holders []*target
	// isUncertain is set if an eligible holder has not answered. It is more likely busy than without the
	// copy, and a repair would add to its load; if it has failed, the view will say so.
	isUncertain bool
}

func (p placement) getLevel() redundancy.Level { return measureSpread(p.holders...).GetLevel() }

func (p placement) newSelection(excluded []*target) selection {
	return selection{ref: p.ref, spread: measureSpread(p.holders...), goal: redundancy.Full, excluded: excluded, isRepair: true}
}

// survey asks servers which objects they have. It asks no server again that has failed to answer.
type survey struct {
	set    *targetSet
	silent map[*target]bool
}

// findDeficits returns the refs whose copies on eligible servers are below redundancy.Full, in their original order.
// It asks the servers instead of trusting any record, so it is right after hedged writes, earlier
// repairs and returns with an old disk. The number of questions per object is constant. It records the holders that it finds.
func (p *repairer) findDeficits(ctx context.Context, set *targetSet, refs []object.Ref) (deficits []placement) {
	s := survey{set: set, silent: map[*target]bool{}}
	p.surveyedCount.Add(int64(len(refs)))
	recordIfFull := func(found placement) bool {
		if found.getLevel() < redundancy.Full {
			return false
		}
		if holders := selectHolders(found.holders); !isSamePair(holders, found.ref.Holders) {
			found.ref.Holders = holders
			p.holders.recordHolders(found.ref)
		}
		return true
	}
	for batch := range slices.Chunk(refs, surveyBatchSize) {
		if ctx.Err() != nil {
			break
		}
		placements := make([]placement, len(batch))
		for index, ref := range batch {
			placements[index].ref = ref
		}
		for _, listTargets := range []func(placement) []*target{s.listStoredHolders, s.listCandidates} {
			s.queryTargets(ctx, placements, listTargets)
			placements = slices.DeleteFunc(placements, recordIfFull)
		}
		for _, deficit := range placements {
			deficit.isUncertain = slices.ContainsFunc(s.listStoredHolders(deficit), func(t *target) bool { return s.silent[t] })
			deficits = append(deficits, deficit)
		}
	}
	return deficits
}

// listStoredHolders includes this server.
func (s *survey) listStoredHolders(p placement) (holders []*target) {
	for _, id := range append(p.ref.Holders[:], s.set.view.Self) {
		if t := s.set.targets[id]; t != nil && t.IsEligible() && !slices.Contains(holders, t) {
			holders = append(holders, t)
		}
	}
	return holders
}

// listCandidates returns the servers that a hedge or a repair would have chosen first.
func (s *survey) listCandidates(p placement) []*target {
	asked := s.listStoredHolders(p)
	holderCount := len(asked)
	for range candidateCount {
		if t := s.set.selectTarget(p.newSelection(asked)); t != nil {
			asked = append(asked, t)
		}
	}
	return asked[holderCount:]
}

// queryTargets sends one query to each server that listTargets names, and records the answers.
func (s *survey) queryTargets(ctx context.Context, placements []placement, listTargets func(placement) []*target) {
	indexesByTarget := map[*target][]int{}
	for index, p := range placements {
		for _, t := range listTargets(p) {
			if !s.silent[t] {
				indexesByTarget[t] = append(indexesByTarget[t], index)
			}
		}
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for t, indexes := range indexesByTarget {
		refs := make(refList, len(indexes))
		for position, index := range indexes {
			refs[position] = placements[index].ref
		}
		group.Go(func() {
			present := t.queryObjects(ctx, classWrite, refs)
			mutex.Lock()
			defer mutex.Unlock()
			if len(present) != len(refs) {
				s.silent[t] = true
				return
			}
			for position, index := range indexes {
				if present[position] == 1 {
					placements[index].holders = append(placements[index].holders, t)
				}
			}
		})
	}
	group.Wait()
}

// queryObjects returns 1 for each ref that is durable on t and 0 for the others, or nil on failure.
func (t *target) queryObjects(ctx context.Context, class streamClass, refs refList) []byte {
	answer := make(chan []byte, 1)
	t.startQuery(class, refs, func(present []byte) { answer <- present })
	select {
	case present := <-answer:
		return present
	case <-time.After(queryTimeout):
	case <-ctx.Done():
	}
	return nil
}

// startQuery calls done exactly once, with the result that queryObjects describes.
func (t *target) startQuery(class streamClass, refs refList, done func(present []byte)) {
	if t.client == nil {
		done(t.replica.queryLocally(refs))
		return
	}
	request := frame{kind: kindQuery, payload: buffer.Wrap(wire.Append(nil, refListVersion, &refs))}
	t.client.startCall(class, request, func(payload *buffer.Buffer, _ error) {
		if payload == nil {
			done(nil)
		} else {
			done(payload.Bytes()) // A query's response is on the heap and needs no release.
		}
	})
}
