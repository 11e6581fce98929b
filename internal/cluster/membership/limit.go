package membership

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// Each slow server adds its channels, workers and repairs to the others' load, which can make the next one slow.
// So at most one of serversPerSlowServer is slow, but at least one. Beyond that, all must be in one zone, and at
// most half of the servers: admission leaves room for the loss of a zone.
const serversPerSlowServer = 10

// slowSelection is a set of slow servers within that limit.
type slowSelection struct {
	live    map[cluster.ServerID]record
	accused []finding
	reasons map[cluster.ServerID]cluster.Reason
}

func newSlowSelection(records map[string]record, accused []finding) *slowSelection {
	s := &slowSelection{live: map[cluster.ServerID]record{}, accused: accused, reasons: map[cluster.ServerID]cluster.Reason{}}
	for _, stored := range records {
		if stored.isLive() {
			s.live[stored.server.ID] = stored
		}
	}
	return s
}

// tryAdd makes the server slow if the limit allows it.
func (s *slowSelection) tryAdd(id cluster.ServerID) {
	candidate, isLive := s.live[id]
	if !isLive || s.reasons[id] != "" {
		return
	}
	maxCount := max(1, len(s.live)/serversPerSlowServer)
	if s.isOnlyAffectedZone(candidate.server.Zone) {
		maxCount = max(1, len(s.live)/2)
	}
	if len(s.reasons) < maxCount && s.hasSuccessor(candidate.server) {
		s.reasons[id] = cluster.ReasonLateProbes
	}
}

// isOnlyAffectedZone reports whether zone has every slow server, but not every live one.
func (s *slowSelection) isOnlyAffectedZone(zone string) (hasOtherZone bool) {
	for id, other := range s.live {
		if other.server.Zone != zone && s.reasons[id] != "" {
			return false
		}
		hasOtherZone = hasOtherZone || other.server.Zone != zone
	}
	return hasOtherZone && zone != ""
}

// hasSuccessor reports whether a healthy server can take over the shards of candidate. After a partition between
// two zones, each accuses the other, so an accusation does not count against a server in another zone.
func (s *slowSelection) hasSuccessor(candidate cluster.Server) bool {
	for id, other := range s.live {
		isAccused := slices.ContainsFunc(s.accused, func(f finding) bool {
			return f.subject == id && (f.isSelfReported || other.server.Zone == candidate.Zone)
		})
		if id != candidate.ID && !other.isDraining && s.reasons[id] == "" && !isAccused {
			return true
		}
	}
	return false
}
