// Package server assembles the server role from its components, and starts and stops them in order.
package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/cluster/wallclock"
	"github.com/pocket-arena/sparecast/internal/delivery/origin"
	"github.com/pocket-arena/sparecast/internal/delivery/thumbnail"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/operations/dashboard"
	"github.com/pocket-arena/sparecast/internal/operations/outcomes"
	"github.com/pocket-arena/sparecast/internal/operations/usage"
	"github.com/pocket-arena/sparecast/internal/operations/webhook"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/controller"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/shard/routing"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

type server struct {
	environment  Environment
	config       config.Config // At the start; getSettings has the live keys.
	settings     settingsCache
	reloadCounts *prometheus.CounterVec
	secrets      config.Secrets
	revocations  registry.Revocations // Beside the token files, at the start.
	tls          tlsConfigs
	logger       *slog.Logger
	metrics      *prometheus.Registry

	credentials peer.Credentials
	peerClient  *http.Client
	dialer      *peer.Dialer

	metadata    Metadata
	format      wire.Format
	health      *health.Monitor
	membership  *membership.Tracker
	addresses   membership.Addresses
	clock       *wallclock.Clock
	registry    *registry.Registry
	replica     *replica.Replica
	dispatcher  *dispatch.Dispatcher
	controller  *controller.Controller
	shards      *shard.Manager
	router      *routing.Router
	admission   *admission.Controller
	pacer       *admission.Pacer
	steering    *admission.Steering
	origin      *origin.Origin
	spool       *spool.Spool
	archive     *archive.Service
	thumbnails  *thumbnail.Store
	ingest      *ingest.Service
	admin       *admin.Handler
	statusReads *batch.Group[struct{}, []byte]
	history     dashboard.History
	outcomes    outcomes.Log
	usage       *usage.Ledger
	reporter    *webhook.Reporter
	webhooks    *webhook.Sender // Nil without a webhook secret.

	isStarted    atomic.Bool
	sourceCount  atomic.Int64  // Saved by the owned shards since the last sample of the load.
	lacksCPUTime atomic.Bool   // See updateCPUShortage.
	startEnded   chan struct{} // Closed when start returns.
	wasReady     atomic.Bool
	drain        drainState
	clients      sync.Map // Maps each open net.Conn of the HTTP listeners to its *connUse.
	capacity     capacity

	neighbors          neighborReports
	conflicts          conflictingKeys
	diskWriteRate      rateWindow
	sustainedWriteRate sustainedRate
	diskFullAt         atomic.Pointer[time.Time] // When measureLoad last found the disk full.
	// isDiskTooSmall is set while even the empty store would count as full. Admission then relies on the other disks.
	isDiskTooSmall atomic.Bool

	// lifetime outlasts the request to stop, so that the server can hand over its work.
	lifetime context.Context
	abort    context.CancelCauseFunc
	tasks    sync.WaitGroup
	// stopPublicListener refuses new connections, and gives requests shutdownTimeout to complete.
	stopPublicListener func()
}

// Run runs a server until ctx ends, and then hands its work over to the others.
func Run(ctx context.Context, configuration config.Config, reloader *Reloader, logger *slog.Logger) error {
	environment, err := openEnvironment()
	if err != nil {
		return err
	}
	environment.Reloader = reloader
	return environment.Run(ctx, configuration, logger)
}

// Run is the function Run in another environment than this machine.
func (e Environment) Run(ctx context.Context, configuration config.Config, logger *slog.Logger) error {
	for {
		err := e.runOnce(ctx, configuration, logger)
		if !errors.Is(err, etcd.ErrCommitsLost) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		// Any component may hold state that derives from those commits.
		logger.Error("restarting the server", "server", configuration.Name, "reason", err)
	}
}

func (e Environment) runOnce(ctx context.Context, configuration config.Config, logger *slog.Logger) error {
	s := &server{environment: e, config: configuration, logger: logger.With("server", configuration.Name), startEnded: make(chan struct{})}
	s.drain.processID = rand.Text()
	s.neighbors.byServer = map[cluster.ServerID]neighborReport{}
	s.lifetime, s.abort = context.WithCancelCause(context.Background())
	defer s.close()
	if err := s.build(); err != nil {
		return err
	}
	if err := s.listen(); err != nil {
		return err
	}
	s.runTask(s.handleReloadSignals)
	s.runTask(s.logExpiringCertificates)
	runCtx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()

	if err := s.start(runCtx); err != nil && runCtx.Err() == nil {
		return err
	}
	<-runCtx.Done()
	if s.lifetime.Err() != nil {
		return context.Cause(s.lifetime)
	}
	if s.isStarted.Load() {
		s.leave()
	}
	return nil
}

// start joins the cluster. The listeners are open already, and refuse what needs a quorum.
func (s *server) start(ctx context.Context) error {
	defer close(s.startEnded)
	if err := s.health.CheckOwnURL(ctx, s.config.Advertise.PeerURL); err != nil {
		return fmt.Errorf("advertise.peer_url: %w; give each server its own address", err)
	}
	var checks errgroup.Group // They precede the etcd member's start, which converts its directory and displaces its predecessor.
	checks.Go(func() error { return s.waitForUnusedName(ctx) })
	checks.Go(func() error { return s.checkNoOldServerRuns(ctx, s.listPeerURLs(nil)) })
	if err := checks.Wait(); err != nil {
		return err
	}
	s.logger.Info("waiting for the metadata store")
	if err := s.metadata.Start(ctx); err != nil {
		return fmt.Errorf("start the metadata store: %w", err)
	}
	if err := s.checkClusterSettings(ctx); err != nil {
		return err
	}
	if err := s.claimAddress(ctx); err != nil {
		return err
	}
	s.runTask(s.addresses.Run)
	s.runTask(s.health.Run)
	s.runTask(s.followDrains)
	s.runTask(s.registry.Run)
	if s.config.MetadataOnly { // Without a registration it gets no work, and its routes answer 503.
		s.runTask(s.upgradeFormat)
		s.logger.Info("server started with only its etcd member")
		return nil
	}
	if err := s.registry.WaitUntilLoaded(ctx); err != nil {
		return fmt.Errorf("load the registry: %w", err)
	}
	s.runTask(s.saveTokens)
	if err := s.loadQuarantines(ctx); err != nil {
		return err
	}
	// Registering announces that this server can take shards, workers and copies, so it comes last.
	s.runFallibleTask(s.membership.Run)
	if err := s.membership.WaitUntilRegistered(ctx); err != nil {
		return fmt.Errorf("register the server: %w", err)
	}
	s.clock.Update(ctx)
	s.runTask(s.clock.Run)
	s.copyClockHistory(ctx)
	s.runTask(s.repairClockHistory)
	s.runTask(s.dialer.Run)
	s.runTask(s.resetViewersWhenSlow)
	s.runTask(s.prepareForTakeovers)
	s.runTask(s.upgradeFormat)
	s.runTask(s.pollNeighbors)
	s.runTask(s.drainAfterCertificateExpiry)
	s.runTask(s.measureLoad)
	s.runTask(s.adjustWeight)
	s.runTask(s.dispatcher.Run)
	s.runTask(s.controller.Run)
	s.runTask(s.thumbnails.Run)
	s.runTask(s.runQuarantineSaves)
	s.runTask(s.shards.Run)
	s.runTask(s.archive.Run)
	s.runTask(func(ctx context.Context) {
		s.shards.PublishFloors(ctx, func() time.Duration { return s.getSettings().Retention + archive.CopyTime }, s.replica.SetFloors)
	})
	s.runTask(func(ctx context.Context) { s.history.Run(ctx, s.sampleStatus) })
	s.runTask(s.deleteExpiredOutcomes)
	s.runTask(s.usage.Run)
	s.runTask(s.reporter.Run)
	if s.webhooks != nil {
		s.runTask(s.webhooks.Run)
	}
	s.isStarted.Store(true)
	s.logger.Info("server started", "url", s.config.Advertise.PublicURL)
	return nil
}

func (s *server) runTask(run func(context.Context)) {
	s.tasks.Go(func() { run(s.lifetime) })
}

// runFallibleTask stops the server if the task fails.
func (s *server) runFallibleTask(run func(context.Context) error) {
	s.runTask(func(ctx context.Context) {
		if err := run(ctx); err != nil {
			s.abort(err)
		}
	})
}

func (s *server) close() {
	s.abort(errors.New("server has stopped"))
	s.tasks.Wait()
	if s.metadata != nil {
		s.metadata.Close()
	}
	if s.spool != nil {
		_ = s.spool.Close() // Its files are durable.
	}
	if s.replica != nil {
		if err := s.replica.Close(); err != nil {
			s.logger.Error("closing the object store failed", "error", err)
		}
	}
}
