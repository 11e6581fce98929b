package server

import (
	"context"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/operations/usage"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
)

var listWorkers = peer.Method[lending.WorkerQuery, lending.WorkerPage]("/peer/v1/server/workers")

func (s *server) listWorkers(ctx context.Context, query lending.WorkerQuery) (page lending.WorkerPage, _ error) {
	err := s.pacer.RunListing(ctx, func() { page = s.dispatcher.ListWorkers(query) })
	return page, err
}

// lenders implements admin.Lenders.
type lenders struct {
	*usage.Ledger
	server *server
}

func (l lenders) CollectWorkers(ctx context.Context, query lending.WorkerQuery) (map[string]lending.WorkerPage, []string) {
	return callAllServers(ctx, l.server, listWorkers, query)
}
