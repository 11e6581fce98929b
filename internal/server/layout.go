package server

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// describeLayout adds the hosts of the servers in view, and the hosts and zones of the etcd members, to status.
func (s *server) describeLayout(status *admin.Status, view *cluster.View) {
	for index, host := range redundancy.IdentifyHosts(view.Servers) {
		status.Servers[index].Host = host
	}
	for index := range status.Metadata.Members {
		member := &status.Metadata.Members[index]
		if serverIndex := slices.IndexFunc(status.Servers, func(server admin.ServerStatus) bool { return server.Name == member.Name }); serverIndex >= 0 {
			member.Host, member.Zone = status.Servers[serverIndex].Host, status.Servers[serverIndex].Zone
			continue
		}
		for _, configured := range s.config.Members { // A server with metadata_only never registers.
			if configured.Name == member.Name {
				member.Host = redundancy.ParseHost(configured.PeerURL)
			}
		}
	}
}
