package server

import (
	"context"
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
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	view, _ := s.membership.GetView()
	parts, hasAnswered := make([][]outcomes.Run, len(view.Servers)), make([]bool, len(view.Servers))
	var group sync.WaitGroup
	for index, server := range view.Servers {
		if server.IsLive() {
			group.Go(func() {
				part, err := listOutcomeRuns.Call(ctx, s.peerClient, server.PeerURL, id)
				parts[index], hasAnswered[index] = part, err == nil
			})
		}
	}
	group.Wait()
	for index, server := range view.Servers {
		if runs = append(runs, parts[index]...); !hasAnswered[index] {
			missingServers = append(missingServers, server.Name)
		}
	}
	return runs, missingServers
}
