package replica

// Each copy names the two holders of its object, so a change of one server concerns only the copies
// that name it. Where a hedge or a repair has made that record wrong, holderIndex corrects it (journal/repair-by-holder.md).

import (
	"maps"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// correctionVersion is the first format version in which every writer sends kindHolders.
const correctionVersion = 4

type holderPair = [copyCount]cluster.ServerID

// holderIndex has the holders that differ from those on the local disk. It is in memory, because a
// process surveys all its copies at its start.
type holderIndex struct {
	store *store.Store

	mutex       sync.Mutex
	corrections map[object.Key]object.Ref
	// sweepCount is the size of corrections at which its expired objects are removed.
	sweepCount int
}

func (h *holderIndex) recordHolders(ref object.Ref) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.corrections[ref.Key] = ref; len(h.corrections) >= h.sweepCount {
		maps.DeleteFunc(h.corrections, func(key object.Key, _ object.Ref) bool { return h.store.IsExpired(key) })
		h.sweepCount = 2*len(h.corrections) + surveyBatchSize
	}
}

// selectObjects returns the objects that isSelected accepts, with their corrected holders.
func (h *holderIndex) selectObjects(isSelected func(*object.Ref) bool) []object.Ref {
	h.mutex.Lock()
	corrections := maps.Clone(h.corrections)
	h.mutex.Unlock()
	refs := h.store.SelectObjects(func(ref *object.Ref) bool {
		if !isSelected(ref) {
			return false
		}
		_, isCorrected := corrections[ref.Key]
		return !isCorrected
	})
	for _, ref := range corrections {
		if isSelected(&ref) && !h.store.IsExpired(ref.Key) {
			refs = append(refs, ref)
		}
	}
	return refs
}

// newChangeFilter accepts the objects that may be below redundancy.Full in current, if they were at it in previous.
// previous is nil if nothing is known.
func newChangeFilter(previous, current *targetSet) func(*object.Ref) bool {
	if previous == nil || !isSameProcess(previous.view.GetSelf(), current.view.GetSelf()) {
		return func(*object.Ref) bool { return true }
	}
	verdicts := map[holderPair]bool{}
	return func(ref *object.Ref) bool {
		isAffected, isKnown := verdicts[ref.Holders]
		if !isKnown {
			var spread redundancy.Spread
			for _, id := range ref.Holders {
				if old, t := previous.targets[id], current.targets[id]; old != nil && t != nil && t.IsEligible() && isSameProcess(old.Server, t.Server) {
					spread = spread.Add(t.location)
				}
			}
			isAffected = spread.GetLevel() < redundancy.Full
			verdicts[ref.Holders] = isAffected
		}
		return isAffected
	}
}

func isSameProcess(a, b cluster.Server) bool {
	return a.ID == b.ID && a.StartRevision == b.StartRevision && a.BootID == b.BootID && a.IsEligible() == b.IsEligible() && a.IsSlow() == b.IsSlow()
}

func hasCorrections(format *wire.Format) bool { return format.GetVersion() >= correctionVersion }

func isSamePair(a, b holderPair) bool { return a == b || a == holderPair{b[1], b[0]} }

// nameHolders returns the holders for the copy of p. A peer's copy names the writer while that may become a holder, so
// the peer notices the writer's failure also if it precedes correctHolders.
func (w *replication) nameHolders(p *put) holderPair {
	for _, other := range w.puts {
		if other != p && other.target.client == nil && other.state != putFailed {
			return holderPair{other.target.ID, p.target.ID}
		}
	}
	return w.ref.Holders
}

// correctHolders tells ref's holders about each other, if their puts have named others. This server watches the
// object in place of a holder that it cannot tell.
func (r *Replica) correctHolders(w *replication, ref object.Ref) {
	for _, p := range w.puts {
		switch id := p.target.ID; {
		case id != ref.Holders[0] && id != ref.Holders[1], isSamePair(p.holders, ref.Holders):
		case p.target.client == nil:
			r.repair.holders.recordHolders(ref)
		case hasCorrections(r.options.Format):
			p.target.client.startCall(classWrite, frame{kind: kindHolders, ref: ref}, func(_ *buffer.Buffer, err error) {
				if err != nil {
					r.repair.holders.recordHolders(ref)
				}
			})
		}
	}
}
