package faults

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// startTokenWrites keeps writing to the registry. The returned function ends that, and returns the acknowledged tokens.
func (r *loadRun) startTokenWrites() (stop func() []registry.Token) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var group sync.WaitGroup
	var tokens []registry.Token
	group.Go(func() {
		monotonic.Repeat(ctx, 200*time.Millisecond, func() {
			if created, err := r.Admin.CreateToken(ctx, admin.TokenRequest{Role: registry.RoleAdmin, Description: fmt.Sprint("token ", len(tokens))}); err == nil {
				tokens = append(tokens, created.Token)
			}
		})
	})
	r.t.Cleanup(group.Wait)
	return func() []registry.Token { cancel(); group.Wait(); return tokens }
}

func (r *loadRun) newAdminClient(server *localcluster.Server) *admin.Client {
	client, err := admin.NewClient(admin.ClientOptions{Servers: []string{server.URL}, Token: r.AdminToken})
	require.NoError(r.t, err)
	return client
}

func (r *loadRun) requireTokens(server *localcluster.Server, expected []registry.Token) {
	list, err := r.newAdminClient(server).ListTokens(r.t.Context())
	require.NoError(r.t, err)
	require.NotEmpty(r.t, expected)
	require.Subset(r.t, list.Tokens, expected)
}

// requireValidDespiteOutages allows only that no server could tell whether an entry was late.
func (r *loadRun) requireValidDespiteOutages(result *bench.Result) {
	require.Zero(r.t, result.OverloadRefusals, "the run had less load than its scenario")
	for _, reason := range result.InvalidReasons {
		require.Contains(r.t, reason, "not observed in time to be judged")
	}
}

// requireOnlyDelays judges a run with more than one failure at a time: entries may be late, but not lost or wrong.
func (r *loadRun) requireOnlyDelays(result *bench.Result) {
	r.requireValidDespiteOutages(result)
	for kind := range result.ViolationCounts {
		require.Contains(r.t, []string{"source_late", "entry_late", "result_delayed", "append_late"}, kind, result.Violations)
	}
}
