package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	handoverTimeout = timing.Failover
	// unreadyDuration lets load balancers notice the failing probe, and workers move, before a stop.
	unreadyDuration = timing.Failure
	peerCallTimeout = timing.Failure
)

var errDraining = errors.New("server is draining; use another server")

var setDraining = peer.Method[bool, struct{}]("/peer/v1/server/set-draining")

// drainState holds the timer that disconnects the remaining publishers. It exists while the server drains.
type drainState struct {
	mutex sync.Mutex
	timer *time.Timer
	// Each accepted request replaces both, even if it repeats the state.
	version     string
	requestedAt time.Time

	// See runWithDrainLock.
	approvalMutex sync.Mutex
	isApproving   atomic.Bool
}

func (d *drainState) isActive() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.timer != nil
}

func (d *drainState) getVersionLocked() string { return cmp.Or(d.version, "initial") }

// buildReport sets the fields that must stem from one state.
func (d *drainState) buildReport() drainReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return drainReport{IsDraining: d.timer != nil, Version: d.getVersionLocked(), VersionAge: time.Since(d.requestedAt)}
}

// sendDrainRequest sets the state of the server at peerURL. It replaces only a state that precedes the
// admin request, so an abandoned request undoes no later one, however long either call is delayed.
func (s *server) sendDrainRequest(ctx context.Context, peerURL string, isDraining bool) error {
	report, err := getDrainReport.Call(ctx, s.peerClient, peerURL, struct{}{})
	if err != nil && !errors.Is(err, peer.ErrUnknownMethod) { // Version 0.3.0 has no report.
		return err
	}
	if report.Version != "" && report.IsDraining != isDraining {
		if err := registry.CheckOverwrite(ctx, report.VersionAge); err != nil {
			return err
		}
	}
	_, err = setDraining.CallConditionally(ctx, s.peerClient, peerURL, isDraining, report.Version)
	return err
}

// setDraining makes the other servers take this one's shards and workers, or ends that.
func (s *server) setDraining(ctx context.Context, isDraining bool) (struct{}, error) {
	s.drain.mutex.Lock()
	defer s.drain.mutex.Unlock()
	isChange := isDraining != (s.drain.timer != nil)
	if expected := peer.GetPrecondition(ctx); isChange && expected != "" && expected != s.drain.getVersionLocked() {
		return struct{}{}, errors.New("server has accepted another drain request meanwhile, so this one may be outdated; send it again")
	}
	s.drain.version, s.drain.requestedAt = rand.Text(), time.Now()
	if !isChange {
		return struct{}{}, nil
	}
	if isDraining {
		s.drain.timer = time.AfterFunc(s.config.DrainTimeout, s.disconnectPublishers)
	} else {
		s.drain.timer.Stop()
		s.drain.timer = nil
	}
	s.membership.SetDraining(isDraining)
	s.logger.Info("drain state changed", "draining", isDraining)
	return struct{}{}, nil
}

// leave hands over the shards, saves what connected publishers have sent, and deregisters.
func (s *server) leave() {
	ctx, cancel := context.WithTimeout(s.lifetime, handoverTimeout)
	defer cancel()
	_, _ = s.setDraining(ctx, true)
	for startTime := time.Now(); ctx.Err() == nil; time.Sleep(timing.Tick / 2) {
		view, _ := s.membership.GetView()
		isHandedOver := s.shards.CountShardsByServer()[view.Self] == 0 && time.Since(startTime) > unreadyDuration
		if isHandedOver || !view.HasQuorum || len(view.ListEligible(view.Self)) == 0 {
			break
		}
	}
	s.disconnectPublishers()
	s.stopPublicListener() // An upload in progress needs this server's registration to commit.
	ctx, cancel = context.WithTimeout(s.lifetime, peerCallTimeout)
	defer cancel()
	if err := s.membership.Leave(ctx); err != nil {
		s.logger.Warn("announcing the stop failed", "error", err)
	}
}

func (s *server) serveDrain(w http.ResponseWriter, r *http.Request) {
	view, _ := s.membership.GetView()
	name, isDraining := r.PathValue("name"), r.Method == http.MethodPost
	_, isRegistered := view.FindServer(cluster.ComputeServerID(name))
	isMember := slices.ContainsFunc(s.config.Members, func(member config.Member) bool { return member.Name == name })
	peerURL, isRunning := s.listRunningServers()[name]
	ctx, cancel := context.WithTimeout(r.Context(), handoverTimeout)
	defer cancel()
	var err error
	status := http.StatusServiceUnavailable
	switch {
	case !view.HasQuorum:
		err = cluster.ErrNoQuorum
	case !isRegistered && !isMember:
		status, err = http.StatusNotFound, fmt.Errorf("server %.80q is not registered", name)
	case !isRunning:
		status, err = http.StatusConflict, fmt.Errorf("server %q is not running", name)
	case !isDraining:
		err = s.sendDrainRequest(ctx, peerURL, false)
	default:
		if err = s.startDrain(ctx, name, peerURL); errors.Is(err, errDrainRefused) {
			status = http.StatusConflict
		}
	}
	if err != nil {
		httpapi.WriteError(w, status, err)
		return
	}
	httpapi.WriteJSON(w, http.StatusOK, map[string]bool{"draining": isDraining})
}

// serveRemoval forgets a stopped server. Its etcd member, if any, loses its vote without a request.
func (s *server) serveRemoval(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("name")
	members := s.metadata.GetStatus().Members
	index := slices.IndexFunc(members, func(m etcd.MemberStatus) bool { return m.Name == name })
	err := s.membership.RemoveServer(r.Context(), name)
	if index >= 0 && errors.Is(err, membership.ErrUnknownServer) { // A server with only an etcd member never registers.
		if err = nil; members[index].State != etcd.StateUnreachable {
			err = fmt.Errorf("remove server %q: %w", name, membership.ErrServerLive)
		}
	}
	switch {
	case errors.Is(err, membership.ErrUnknownServer):
		httpapi.WriteError(w, http.StatusNotFound, err)
	case errors.Is(err, membership.ErrServerLive):
		httpapi.WriteError(w, http.StatusConflict, fmt.Errorf("%w; drain and stop it first", err))
	case err != nil:
		httpapi.WriteError(w, http.StatusServiceUnavailable, err)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}
