package replica

// This file chooses among servers. What a set of copies must achieve is in package redundancy.

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// selection asks for the server of a further copy.
type selection struct {
	ref       object.Ref
	spread    redundancy.Spread // Of the servers that have a copy, or are expected to get one.
	goal      redundancy.Level
	preferred cluster.ServerID
	excluded  []*target
	isRepair  bool
}

// measureDistance returns how far from the goal a copy on t leaves the object. isUseful is false if it adds nothing.
func (s *selection) measureDistance(t *target) (distance uint64, isUseful bool) {
	level := s.spread.Add(t.location).GetLevel()
	isUseful = s.spread.IsRaisedBy(t.location) && !containsServer(s.excluded, t.ID)
	return uint64(max(s.goal-level, level-s.goal)), isUseful
}

// hashObject returns a uniform value in (0, 1] on which all servers agree.
func (t *target) hashObject(ref object.Ref) float64 {
	var random rand.PCG
	random.Seed(ref.Nonce, uint64(t.ID))
	return float64(random.Uint64()>>11+1) / (1 << 53)
}

// computeScore orders the servers for one object, lowest first. This is rendezvous hashing, weighted
// by the server's weight and free space. Servers agree on it as far as they do on those.
func (t *target) computeScore(ref object.Ref) float64 {
	return -math.Log(t.hashObject(ref)) / (t.weight * t.state.space.getRatio())
}

// computeReadScore orders an object's holders by their weights. It is independent of computeScore, by which they became holders.
func (t *target) computeReadScore(ref object.Ref) float64 {
	ref.Nonce = ^ref.Nonce
	return -math.Log(t.hashObject(ref)) / t.weight
}

// affinity orders servers by the bytes and connections that a copy on them saves.
type affinity int

const (
	affinityLocal     affinity = iota
	affinityPreferred          // It would otherwise read the object.
	affinityCopyset
	affinityNone
	affinityDeclined // See declinesObject.
)

// rank orders the servers for one selection, field by field. The lowest is the best.
type rank struct {
	distance  uint64
	suspicion int // 1 for a suspect server.
	affinity  affinity
	score     float64
}

func (a rank) isBetter(b rank) bool {
	return cmp.Or(cmp.Compare(a.distance, b.distance), cmp.Compare(a.suspicion, b.suspicion), cmp.Compare(a.affinity, b.affinity), cmp.Compare(a.score, b.score)) < 0
}

func (t *target) getAffinity(request *selection) affinity {
	switch {
	case request.isRepair && t.client != nil: // All holders must choose the same server.
		return affinityNone
	case t.client != nil && t.ID != request.preferred && t.isInCopyset:
		return affinityCopyset
	case t.client != nil && t.ID != request.preferred:
		return affinityNone
	case !request.isRepair && t.declinesObject(request.ref):
		return affinityDeclined
	case t.client != nil:
		return affinityPreferred
	}
	return affinityLocal
}

// selectTarget returns the eligible server with the best rank, or nil if none raises the object's level.
func (s *targetSet) selectTarget(request selection) (best *target) {
	var bestRank rank
	consider := func(t *target) {
		distance, isUseful := request.measureDistance(t)
		if !isUseful || !t.IsEligible() {
			return
		}
		current := rank{distance: distance, affinity: t.getAffinity(&request)}
		if best != nil && !current.isBetter(bestRank) {
			return
		}
		if current.score = t.computeScore(request.ref); best != nil && !current.isBetter(bestRank) {
			return // This spares most servers the lookup of their health.
		}
		if t.isSuspect() {
			current.suspicion = 1
		}
		if best == nil || current.isBetter(bestRank) {
			best, bestRank = t, current
		}
	}
	if t := s.targets[request.preferred]; t != nil {
		consider(t)
	}
	for _, t := range s.copyset {
		consider(t)
	}
	if best != nil && (bestRank.distance == 0 || request.spread.IsEmpty()) && bestRank.suspicion == 0 && bestRank.affinity <= affinityCopyset {
		return best // No other server can have a better rank.
	}
	for _, t := range s.ordered {
		consider(t)
	}
	return best
}

// selectDrainingTarget returns the last resort of a write, or nil.
func (s *targetSet) selectDrainingTarget(request selection) *target {
	best, _ := redundancy.SelectLastResort(request.spread, s.ordered, func(t *target) bool {
		_, isUseful := request.measureDistance(t)
		return isUseful
	})
	return best
}
