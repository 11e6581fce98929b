package health

import (
	"maps"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// Report is what a server knows from its probes and from those that it has received. It is evidence;
// package membership derives the states from it.
type Report struct {
	// Accusations holds the accused servers by accuser, this server included. It is nil if there are none.
	Accusations map[cluster.ServerID][]cluster.ServerID
	OwnLinks
}

// OwnLinks is the evidence about this server itself.
type OwnLinks struct {
	// HasSilentLink is set while nothing arrives from a peer that is not down.
	HasSilentLink bool
	// IsIsolated is set while nothing arrives from any of at least two peers.
	IsIsolated bool
	// HasLostPeersTogether is set with IsIsolated, unless the last peer fell silent alone. The clients of those that had
	// failed before may be delaying its probes.
	HasLostPeersTogether bool
	// HearsMembers is set while probes arrive from most etcd members, this server included, and no peer accuses it. Late
	// heartbeats then show a slow cluster, in which no other server can have taken this one's work.
	HearsMembers bool
	// IsSelfAtFault is set while most links of this server are bad, and most links of each peer are clean.
	// Accusations must cross the bad links, so two may not arrive together for seconds.
	IsSelfAtFault bool
	// IsEgressBlocked is set, with IsSelfAtFault, while the peers' probes arrive but no new call gets a response, not even late.
	IsEgressBlocked bool
	// IsAccusationConfirmed is set while most links of this server are bad, and one peer accuses it, unless it lacks CPU time like its neighbors.
	IsAccusationConfirmed bool
	// IsAccused is set while MinAccuserCount peers accuse this server although most of its links are clean.
	IsAccused bool
}

// Equals reports whether both reports have the same content.
func (r *Report) Equals(other Report) bool {
	return r.OwnLinks == other.OwnLinks && maps.EqualFunc(r.Accusations, other.Accusations, slices.Equal)
}

func (r *Report) addAccusations(accuser cluster.ServerID, accused ...cluster.ServerID) {
	for _, id := range accused {
		if r.Accusations == nil {
			r.Accusations = map[cluster.ServerID][]cluster.ServerID{}
		}
		r.Accusations[accuser] = append(r.Accusations[accuser], id)
	}
}

func (r *Report) countAccusers(id cluster.ServerID) (count int) {
	for _, accused := range r.Accusations {
		if slices.Contains(accused, id) {
			count++
		}
	}
	return count
}
