package etcd

import (
	"math/rand/v2"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// memberID is a Raft identity. It is created with an empty log and never given to another, so no
// voter can forget what it has acknowledged. The high half is the server's ID; the rest is random.
type memberID uint64

func newMemberID(name string) memberID {
	return memberID(cluster.ComputeServerID(name))<<32 | memberID(rand.Uint32())
}

func (id memberID) getServerID() cluster.ServerID { return cluster.ServerID(id >> 32) }

func (id memberID) belongsTo(name string) bool {
	return id.getServerID() == cluster.ComputeServerID(name)
}

// configuration maps each member of the Raft group to whether it votes.
type configuration map[memberID]bool

// findID returns the identity of the named server, or 0. A log may list a learner that etcd has refused beside a voter.
func (c configuration) findID(name string) (found memberID) {
	for id := range c {
		if id.belongsTo(name) && !c[found] {
			found = id
		}
	}
	return found
}

func (c configuration) hasServer(server cluster.ServerID) bool {
	for id := range c {
		if id.getServerID() == server {
			return true
		}
	}
	return false
}

func (c configuration) countVoters() (count int) {
	for _, isVoter := range c {
		if isVoter {
			count++
		}
	}
	return count
}
