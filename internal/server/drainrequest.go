package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// refusalDelay is how long a reason to refuse must last. A server that has just become ready may not be known as such.
const refusalDelay = timing.Failure

// serveDrain reads, starts or ends a drain.
func (s *server) serveDrain(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), handoverTimeout)
	defer cancel()
	name := r.PathValue("name")
	precondition, err := admin.ParsePrecondition(r)
	if err != nil {
		admin.WriteError(w, err)
		return
	}
	var drain registry.Drain
	peerURL, err := s.findRunningServer(name)
	switch {
	case err != nil:
	case r.Method == http.MethodPost || r.Method == http.MethodDelete:
		drain, err = s.requestDrain(ctx, name, peerURL, r.Method == http.MethodPost, precondition)
	default:
		drain, err = s.readDrain(ctx, name, peerURL)
	}
	if err != nil {
		admin.WriteError(w, err)
		return
	}
	admin.SetETag(w, drain.Version)
	httpapi.WriteJSON(w, http.StatusOK, map[string]bool{"draining": drain.IsDraining})
}

func (s *server) findRunningServer(name string) (peerURL string, err error) {
	view, _ := s.membership.GetView()
	_, isRegistered := view.FindServer(cluster.ComputeServerID(name))
	isMember := slices.ContainsFunc(s.config.Members, func(member config.Member) bool { return member.Name == name })
	peerURL, isRunning := s.listRunningServers()[name]
	switch {
	case !view.HasQuorum:
		return "", cluster.ErrNoQuorum
	case !isRegistered && !isMember:
		return "", fmt.Errorf("server %.80q is not registered: %w", name, registry.ErrNotFound)
	case !isRunning:
		return "", fmt.Errorf("%w: server %q is not running", registry.ErrConflict, name)
	}
	return peerURL, nil
}

// readDrain returns the committed version with the state of the running process.
func (s *server) readDrain(ctx context.Context, name, peerURL string) (registry.Drain, error) {
	drain, err := s.registry.ReadDrain(ctx, name)
	if err != nil {
		return drain, err
	}
	report, err := getDrainReport.Call(ctx, s.peerClient, peerURL, struct{}{})
	drain.IsDraining = report.isDrainingAfter(drain)
	return drain, err
}

// requestDrain commits the state of the server name, and waits until that server has applied it. It refuses a drain
// if the cluster could not continue without that server and the other draining ones.
func (s *server) requestDrain(ctx context.Context, name, peerURL string, isDraining bool, precondition registry.Precondition) (drain registry.Drain, _ error) {
	target, err := getDrainReport.Call(ctx, s.peerClient, peerURL, struct{}{})
	if err != nil {
		return drain, err
	}
	for startTime := time.Now(); ; {
		approve := func(registry.Drains) error { return nil }
		if isDraining {
			approve = s.prepareDrainApproval(ctx, name)
		}
		drain, err = s.registry.SetDrain(ctx, name, registry.Drain{IsDraining: isDraining, ProcessID: target.ProcessID}, precondition, approve)
		if !errors.Is(err, errDrainRefused) || time.Since(startTime) > refusalDelay || !monotonic.Sleep(ctx, timing.Heartbeat) {
			break
		}
	}
	if err == nil && target.ProcessID == "" { // Release 0.3.1 does not watch the drains.
		_, err = setDraining.Call(ctx, s.peerClient, peerURL, isDraining)
		return drain, err
	}
	for err == nil && target.AppliedVersion < drain.Version {
		if monotonic.Sleep(ctx, timing.Tick); target.ProcessID != drain.ProcessID {
			return drain, fmt.Errorf("server %q has restarted, which ends a drain", name)
		}
		target, err = getDrainReport.Call(ctx, s.peerClient, peerURL, struct{}{})
	}
	return drain, err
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
	if err == nil || errors.Is(err, membership.ErrUnknownServer) { // A retry finds no registration.
		err = cmp.Or(s.addresses.Release(r.Context(), name), err)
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
