package faults

import (
	"context"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestRollingRestartAndReplacement(t *testing.T) {
	requireFaultSet(t, "short")
	// A pool of 48 workers may stay on one server, and one of 102 is divided.
	t.Run("small pool", func(t *testing.T) { testRollingRestartAndReplacement(t, 16, 0) })
	t.Run("divided pool", func(t *testing.T) { testRollingRestartAndReplacement(t, max(*channelCount, 34), 1) })
}

func testRollingRestartAndReplacement(t *testing.T, channelCount, minAddedWorkerCount int) {
	t.Parallel()
	r := startRunWithChannels(t, localcluster.Options{ServerCount: 4, MemberCount: 3}, time.Minute, channelCount)
	servers := r.GetServers()
	sources := r.fetchSources(servers[0])

	r.restartInTurn(servers)

	added, err := r.AddServer()
	require.NoError(t, err)
	r.waitUntil("the added server has shards and workers", func() bool {
		return slices.ContainsFunc(r.getStatus().Servers, func(server admin.ServerStatus) bool {
			return server.Name == added.Name && server.ShardCount > 3 && server.WorkerCount >= minAddedWorkerCount
		})
	})

	r.removeServer(servers[3])
	r.requireSources(added, sources)
	r.requireNoFailedUpload()
}

// The steps are those of "Changing the members" in docs/metadata.md.
func TestLeaderIsReplacedByANewMember(t *testing.T) {
	requireFaultSet(t, "long")
	r := startRun(t, localcluster.Options{ServerCount: 4, MemberCount: 3, TLS: true}, 75*time.Second)
	servers := r.GetServers()
	sources := r.fetchSources(servers[0])
	require.NoError(t, r.SetMembers(servers...))
	r.restartInTurn(servers)
	r.waitUntilRepaired()

	removed := r.findLeader()
	r.removeServer(removed)
	servers = slices.Delete(servers, removed.Index, removed.Index+1)
	require.NoError(t, r.SetMembers(servers...))
	// These restarts keep the quorum only if the new member votes and the removed one does not count.
	r.restartInTurn(servers)
	r.waitUntilRepaired()
	r.requireSources(servers[0], sources)
	r.requireNoFailedUpload()
}

// restartInTurn stops each server as soon as the previous one passes /readyz.
func (r *loadRun) restartInTurn(servers []*localcluster.Server) {
	ctx, cancel := context.WithTimeout(r.t.Context(), conditionTimeout)
	defer cancel()
	for _, server := range servers {
		recordRecovery := r.recordFault(server.URL, restart.name)
		require.NoError(r.t, restart.inject(r, server)())
		require.NoError(r.t, server.WaitUntilReady(ctx))
		recordRecovery()
	}
}

// removeServer drains and stops a server, deletes its disk and removes it for good.
func (r *loadRun) removeServer(server *localcluster.Server) {
	r.recordFault(server.URL, "removal")
	output, err := exec.CommandContext(r.t.Context(), server.Command[0], "server", "drain", server.Name, "--client", r.ClientFile).CombinedOutput()
	require.NoError(r.t, err, "%s", output)
	restart.inject(r, server)
	require.NoError(r.t, server.Wipe())
	require.NoError(r.t, r.Admin.RemoveServer(r.t.Context(), server.Name))
	r.waitUntilRepaired()
}

// A publisher learns of a stopped server by a refused connection, and uses the next one at once.
func (r *loadRun) requireNoFailedUpload() {
	failures := r.requirePromises().FailedUploadsByStatus
	delete(failures, 0)
	require.Empty(r.t, failures, "upload attempts with an error response, by status")
}
