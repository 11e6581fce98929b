package faults

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/admin"
	"github.com/pocket-arena/sparecast/internal/localcluster"
)

func TestRollingRestartAndReplacement(t *testing.T) {
	requireFaultSet(t, "short")
	r := startRun(t, localcluster.Options{ServerCount: 4, MemberCount: 3}, 60*time.Second)
	servers := r.GetServers()
	sources := r.fetchSources(servers[0])

	// Each server stops as soon as the previous one passes /readyz.
	for _, server := range servers {
		recordRecovery := r.recordFault(server.URL, restart.name)
		require.NoError(t, restart.inject(r, server)())
		require.NoError(t, server.WaitUntilReady(t.Context()))
		recordRecovery()
	}

	added, err := r.AddServer()
	require.NoError(t, err)
	r.waitUntil("the added server has shards and workers", func() bool {
		return slices.ContainsFunc(r.getStatus().Servers, func(server admin.ServerStatus) bool {
			return server.Name == added.Name && server.ShardCount > 3 && server.WorkerCount > 0
		})
	})

	removed := servers[3]
	r.recordFault(removed.URL, "removal")
	output, err := exec.CommandContext(t.Context(), removed.Command[0], "server", "drain", removed.Name, "--client", r.ClientFile).CombinedOutput()
	require.NoError(t, err, "%s", output)
	restart.inject(r, removed)
	require.NoError(t, removed.Wipe())
	require.NoError(t, r.Admin.RemoveServer(t.Context(), removed.Name))
	r.waitUntilRepaired()
	r.requireSources(added, sources)

	// A publisher learns of a stopped server by a refused connection, and uses the next one at once.
	failures := r.requirePromises().FailedUploadsByStatus
	delete(failures, 0)
	require.Empty(t, failures, "upload attempts with an error response, by status")
}
