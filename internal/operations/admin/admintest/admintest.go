// Package admintest serves the admin API on an in-memory metadata store.
package admintest

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/outcomes"
)

// Token is the admin token of every Server.
const Token = "admin-token-for-tests"

// ClusterSecret is the cluster secret of every Server.
const ClusterSecret = "cluster-secret-for-tests"

// MaxListingBytes is the admin.Options.MaxListingBytes of every Server.
const MaxListingBytes = 1 << 20

// Server is a running admin API.
type Server struct {
	URL      string
	Handler  http.Handler
	Registry *registry.Registry
	Store    *kvtest.Client
	// Description and DescriptionErr are the answer of every channel's owner.
	Description    timeline.Description
	DescriptionErr error
	// Runs are the history of every channel.
	Runs []outcomes.Run
}

// DescribeChannel implements admin.Describer.
func (s *Server) DescribeChannel(context.Context, channel.ID) (timeline.Description, error) {
	return s.Description, s.DescriptionErr
}

// CollectRuns is an admin.RunCollector.
func (s *Server) CollectRuns(context.Context, channel.ID) ([]outcomes.Run, []string) {
	return s.Runs, nil
}

// Start returns a server that runs until the test ends.
func Start(t *testing.T) *Server { return StartWithSeed(t, registry.Seed{AdminToken: Token}) }

// StartWithSeed is Start with other tokens than Token.
func StartWithSeed(t *testing.T, seed registry.Seed) *Server {
	s, logger := &Server{Store: kvtest.NewStore().NewClient()}, slog.New(slog.DiscardHandler)
	var err error
	s.Registry, err = registry.New(registry.Options{ServerName: "test", Store: s.Store, Logger: logger, Seed: seed})
	require.NoError(t, err)
	var group sync.WaitGroup
	group.Go(func() { s.Registry.Run(t.Context()) })
	t.Cleanup(group.Wait)
	handler, err := admin.NewHandler(admin.Options{
		Registry: s.Registry, Describer: s, Ladder: media.NewDefaultLadder(), Logger: logger,
		CollectRuns: s.CollectRuns, RunListing: admission.NewPacer(1).RunListing, MaxListingBytes: MaxListingBytes,
	})
	require.NoError(t, err)
	mux := http.NewServeMux()
	handler.RegisterRoutes(mux)
	mux.Handle("POST /v1/seed", handler.NewSeedHandler(ClusterSecret))
	listener := httptest.NewServer(mux)
	t.Cleanup(listener.Close)
	s.URL, s.Handler = listener.URL, mux
	return s
}
