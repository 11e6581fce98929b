package admission

import (
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// Layout is a cluster's capacity, in servers of full weight.
type Layout struct {
	ServerCount int // Registered servers.
	// ZoneSize is the number of servers in the largest zone whose loss the cluster can survive, or 0.
	ZoneSize int
	// UnusedWeight is the capacity that failures, drains and deratings have taken out of use.
	UnusedWeight float64
	// HasPendingTakeover is set until the others carry the channels of that capacity.
	HasPendingTakeover bool
}

// DescribeLayout returns the layout of view. memberZones has the zone of each etcd member.
func DescribeLayout(view *cluster.View, memberZones []string) Layout {
	layout := Layout{ServerCount: len(view.Servers)}
	zoneSizes := map[string]int{}
	for index, weight := range view.ListEffectiveWeights() {
		layout.UnusedWeight += 1 - weight
		zoneSizes[view.Servers[index].Zone]++
	}
	for zone, size := range zoneSizes {
		// The servers outside the zone must keep etcd's quorum, and store two copies.
		if zone != "" && !redundancy.HoldsQuorum(memberZones, zone) && layout.ServerCount-size >= 2 {
			layout.ZoneSize = max(layout.ZoneSize, size)
		}
	}
	return layout
}

// computeUsableShare returns the share of a server's limit that leaves room for the loss of one server or of the
// largest zone. Capacity that is already out of use counts toward that loss, so the cluster admits as much as before.
func (l Layout) computeUsableShare() float64 {
	serverCount := float64(max(3, l.ServerCount)) // Fewer than three servers survive no loss, but need room for bursts all the same.
	reserve := float64(max(1, l.ZoneSize))
	if l.HasPendingTakeover {
		return (serverCount - reserve) / serverCount
	}
	return (serverCount - reserve) / (serverCount - min(l.UnusedWeight, reserve))
}
