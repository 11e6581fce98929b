package membership

// A reboot changes a machine's boot ID, so a dead server's ID differs from the live ones' even if it ran beside
// them. Each heartbeat therefore states whether the cluster has one kernel, and the last one of a dead server
// says whether its ID is evidence of a second machine (journal/bugs/reboot-merges-hosts.md).

import "github.com/pocket-arena/sparecast/internal/cluster"

// hasOneKernel reports whether several servers of view have bootID, and no other may run on another kernel.
func hasOneKernel(view *cluster.View, bootID uint64) bool {
	serverCount := 0
	for _, server := range view.Servers {
		if server.BootID == bootID {
			serverCount++
		} else if server.IsLive() || server.BootID != 0 {
			return false
		}
	}
	return bootID != 0 && serverCount > 1
}

// getBootID returns cluster.Server.BootID for the view.
func (r *record) getBootID(isLive bool) uint64 {
	if !isLive && r.hasSeenOneKernel {
		return 0
	}
	return r.server.BootID
}
