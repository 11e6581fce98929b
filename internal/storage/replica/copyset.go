package replica

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// copysetPeerCount bounds the peers that get a server's freely placed copies. So its busy connections, and the frames
// that share a system call on each, do not depend on the cluster's size.
const copysetPeerCount = 5

// selectCopyset returns self, and the eligible servers that get its copies unless another has a reason to.
//
// The servers of one failure domain take evenly spaced windows of the ring of the other domains' servers,
// so every server is in about as many copysets.
func selectCopyset(ordered []*target, self *target) []*target {
	if self == nil {
		return nil
	}
	var peers []*target
	var domainSize, selfIndex, firstPeerIndex int
	for _, t := range ordered {
		switch {
		case t != self && !t.IsEligible():
		case measureSpread(self, t).GetLevel() == redundancy.Full:
			peers = append(peers, t)
		default:
			if domainSize == 0 {
				firstPeerIndex = len(peers)
			}
			if t == self {
				selfIndex = domainSize
			}
			domainSize++
		}
	}
	if len(peers) > copysetPeerCount {
		start := (firstPeerIndex + selfIndex*len(peers)/domainSize) % len(peers)
		peers = slices.Concat(peers[start:], peers[:start])[:copysetPeerCount]
	}
	return append([]*target{self}, peers...)
}
