// Package etcd implements kv.Store on etcd, which some of the servers embed.
//
// A Store has two independent halves. The client (client.go, hedge.go, watch.go) runs on every server
// and sends each call to whichever member answers. The supervisor (supervisor.go, decision.go) runs
// this server's member, if it has one, and starts it only in ways that are safe with an old, empty
// or damaged disk. The member runs on a database in memory (memory.go), and stores only files with checksums.
package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/budget"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// Store is a server's access to the cluster's metadata.
type Store struct {
	options    Options
	poller     *poller
	supervisor *supervisor // Nil on a server that is only a client.
	endpoints  []*endpoint
	metrics    *metrics
	latency    latencyEstimate
	retries    *budget.Budget
	history    history
	revision   atomic.Int64         // A recent revision that a call has returned.
	tlsCopies  map[*string]*os.File // By their field of options.TLS.

	ctx    context.Context // Ends with Close.
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

var _ kv.Store = (*Store)(nil)

// New validates options. Serve the routes of RegisterPeerRoutes, then call Start.
func New(options Options) (*Store, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	disableProxy()
	options.Logger = cmp.Or(options.Logger, slog.Default())
	s := &Store{options: options, retries: budget.New(successesPerRetry, reservedRetryCount), history: history{onLoss: options.OnCommitsLost, current: &generation{}}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if err := s.copyTLSFiles(); err != nil {
		s.Close()
		return nil, fmt.Errorf("load the TLS files: %w", err)
	}
	s.poller = &poller{
		options: &s.options, latest: reports{}, errors: map[string]error{},
		absences: map[string]time.Duration{}, askedAt: map[string]time.Time{}, startTime: time.Now(),
	}
	if _, isMember := options.findMember(options.Name); isMember {
		directory := &disk{root: options.Directory, name: options.Name, clusterID: options.computeEtcdClusterID(), logger: options.Logger}
		s.supervisor = &supervisor{options: &s.options, disk: directory, poller: s.poller}
		s.supervisor.publishReport(report{State: StateStarting})
		s.poller.getLocalReport = s.supervisor.getPublicReport
	}
	for _, member := range options.Members {
		e, err := s.newEndpoint(member)
		if err != nil {
			s.Close()
			return nil, fmt.Errorf("connect to metadata member %q: %w", member.Name, err)
		}
		s.endpoints = append(s.endpoints, e)
	}
	s.metrics = newMetrics(s)
	return s, nil
}

// RegisterPeerRoutes registers the routes on which the members coordinate their start.
func (s *Store) RegisterPeerRoutes(router httpapi.Router) {
	if s.supervisor == nil {
		return
	}
	getReportMethod.Handle(router, func(_ context.Context, request reportRequest) (*report, error) {
		s.poller.recordRequest(request)
		r := s.supervisor.getPublicReport()
		r.ReachedIDs = s.poller.listReachedIDs()
		return r, nil
	})
	forwardReportsMethod.Handle(router, func(ctx context.Context, _ struct{}) (reports, error) {
		return s.poller.fetchReports(ctx, reportTimeout/2), nil
	})
	acceptLossMethod.Handle(router, func(_ context.Context, stopID uint64) (struct{}, error) {
		s.supervisor.acceptedStopID.Store(stopID)
		return struct{}{}, nil
	})
	replaceMethod.Handle(router, s.supervisor.replaceMember)
}

// Start returns once the group has a leader, which may take until all members have started. This
// server's member catches up in the background. ctx limits only the wait; call Close in any case.
func (s *Store) Start(ctx context.Context) error {
	pollCtx := s.ctx
	if s.supervisor != nil {
		s.tasks.Go(func() { s.supervisor.probeDisk(s.ctx) })
		if err := s.checkMemberSetup(); err != nil {
			return err
		}
		// The polls outlast Close for as long as the member runs, because waitForDemotions depends on them.
		var stopPolls context.CancelFunc
		pollCtx, stopPolls = context.WithCancel(context.WithoutCancel(s.ctx))
		s.tasks.Go(func() {
			defer stopPolls()
			s.supervisor.run(s.ctx)
		})
	}
	for _, member := range s.options.Members {
		if member.Name != s.options.Name {
			s.tasks.Go(func() { s.poller.pollMember(pollCtx, member, s.IsReady) })
		}
	}
	logTicker := time.NewTicker(waitLogInterval)
	defer logTicker.Stop()
	for s.poller.getReports().findLeader() == nil {
		select {
		case <-logTicker.C:
			s.options.Logger.Warn("waiting for a metadata leader", "members", s.GetStatus().describeMembers())
		case <-time.After(decisionInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for a metadata leader (%s): %w", s.GetStatus().describeMembers(), context.Cause(ctx))
		}
	}
	return nil
}

// checkMemberSetup detects the mistakes that only an operator can correct.
func (s *Store) checkMemberSetup() error {
	peers, clients, err := openListeners(&s.options)
	if err != nil {
		return err
	}
	if err := errors.Join(peers.Close(), clients.Close()); err != nil {
		return err
	}
	if _, err := s.supervisor.disk.findNewestLog(); errors.Is(err, ErrForeignData) {
		return err
	}
	if _, err := s.options.getTLSInfo().ServerConfig(); s.options.TLS != nil && err != nil {
		return fmt.Errorf("load the TLS files: %w", err)
	}
	return nil
}

// Close hands over the leadership and the vote if it can, and stops the member. Later calls fail.
func (s *Store) Close() {
	s.cancel()
	s.tasks.Wait()
	for _, e := range s.endpoints {
		_ = e.connection.Close() // Fails only if it is already closed.
	}
	for _, file := range s.tlsCopies {
		_ = file.Close() // Likewise.
	}
}
