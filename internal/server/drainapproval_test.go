package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func TestDrainMustLeaveTwoHosts(t *testing.T) {
	view := &cluster.View{HasQuorum: true}
	var metadata admin.MetadataStatus
	for name, host := range map[string]string{"a1": "a", "a2": "a", "b1": "b"} {
		view.Servers = append(view.Servers, cluster.Server{ID: cluster.ComputeServerID(name), Name: name, PeerURL: "https://" + host, State: cluster.StateServing})
		metadata.Members = append(metadata.Members, admin.MemberStatus{Name: name, State: "running", Role: admin.EtcdFollower})
	}
	require.NoError(t, checkDrain("a1", view, metadata, nil, registry.Drains{}))
	require.ErrorContains(t, checkDrain("b1", view, metadata, nil, registry.Drains{}), "fewer than two servers on different hosts")
}
