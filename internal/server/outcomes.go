package server

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/operations/outcomes"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

var listOutcomeRuns = peer.Method[channel.ID, []outcomes.Run]("/peer/v1/server/outcomes")

func (s *server) listOutcomeRuns(_ context.Context, id channel.ID) ([]outcomes.Run, error) {
	return s.outcomes.ListRuns(id, monotonic.Now()), nil
}

func (s *server) deleteExpiredOutcomes(ctx context.Context) {
	monotonic.Repeat(ctx, timing.Housekeeping, func() { s.outcomes.DeleteExpired(monotonic.Now()) })
}

// collectOutcomeRuns asks every server, because each may have owned the channel's shard.
func (s *server) collectOutcomeRuns(ctx context.Context, id channel.ID) (runs []outcomes.Run, missingServers []string) {
	parts, missingServers := callAllServers(ctx, s, listOutcomeRuns, id)
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		runs = append(runs, parts[name]...)
	}
	return runs, missingServers
}

// callAllServers returns the responses by server name, and the names of the servers without one.
func callAllServers[Request, Response any](ctx context.Context, s *server, method peer.Method[Request, Response], request Request) (_ map[string]Response, missingServers []string) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	view, _ := s.membership.GetView()
	parts := make([]*Response, len(view.Servers))
	var group sync.WaitGroup
	for index, server := range view.Servers {
		if server.IsLive() {
			group.Go(func() {
				if part, err := method.Call(ctx, s.peerClient, server.PeerURL, request); err == nil {
					parts[index] = &part
				}
			})
		}
	}
	group.Wait()
	responses := map[string]Response{}
	for index, server := range view.Servers {
		if parts[index] == nil {
			missingServers = append(missingServers, server.Name)
		} else {
			responses[server.Name] = *parts[index]
		}
	}
	return responses, missingServers
}
