package replica

// This file chooses among servers. What a set of copies must achieve is in package redundancy.

import (
	"math/rand/v2"
	"slices"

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
}

// measureDistance returns how far from the goal a copy on t leaves the object. isUseful is false if it adds nothing.
func (s *selection) measureDistance(t *target) (distance uint64, isUseful bool) {
	level := s.spread.Add(t.location).GetLevel()
	isUseful = (s.spread.IsEmpty() || level > s.spread.GetLevel()) && !containsServer(s.excluded, t.ID)
	return uint64(max(s.goal-level, level-s.goal)), isUseful
}

// getWeight ranks the servers for one object. This is rendezvous hashing, so all servers agree.
func (t *target) getWeight(ref object.Ref) uint64 {
	return rand.NewPCG(ref.Nonce, uint64(t.ID)).Uint64()
}

// selectTarget returns the eligible server that brings the object closest to the goal, or nil if none raises its level.
// Among equals, the best is not suspect, is this one, is the preferred one, and has the lowest weight.
func (s *targetSet) selectTarget(request selection) (best *target) {
	type rank struct{ distance, suspicion, remoteness, weight uint64 }
	isBetter := func(a, b rank) bool {
		return slices.Compare([]uint64{a.distance, a.suspicion, a.remoteness, a.weight}, []uint64{b.distance, b.suspicion, b.remoteness, b.weight}) < 0
	}
	var bestRank rank
	for _, t := range s.ordered {
		distance, isUseful := request.measureDistance(t)
		if !isUseful || !t.IsEligible() {
			continue
		}
		current := rank{distance: distance, weight: t.getWeight(request.ref)}
		if t.client != nil && t.ID == request.preferred {
			current.remoteness = 1
		} else if t.client != nil {
			current.remoteness = 2
		}
		if best != nil && !isBetter(current, bestRank) {
			continue // This spares most servers the lookup of their health.
		}
		if t.isSuspect() {
			current.suspicion = 1
		}
		if best == nil || isBetter(current, bestRank) {
			best, bestRank = t, current
		}
	}
	return best
}

// selectDrainingTarget returns a live server that drains and raises the object's level, or nil. It is the last
// resort of a write: of three servers, one failure during a drain would otherwise leave only one.
// A slow server comes last.
func (s *targetSet) selectDrainingTarget(request selection) (best *target) {
	for _, t := range s.ordered {
		if _, isUseful := request.measureDistance(t); isUseful && t.IsLive() && t.IsDraining() && (best == nil || best.IsSlow()) {
			best = t
		}
	}
	return best
}
