package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	handoverTimeout = timing.Failover
	// unreadyDuration lets load balancers notice the failing probe, and workers move, before a stop.
	unreadyDuration = timing.Failure
	peerCallTimeout = timing.Failure
)

var errDraining = errors.New("server is draining; use another server")

// setDraining is how release 0.3.1 starts and ends a drain.
var setDraining = peer.Method[bool, struct{}]("/peer/v1/server/set-draining")

// committedDrainsFormat is the format version from which all servers commit drains.
const committedDrainsFormat = 4

// drainState is this server's own drain.
type drainState struct {
	processID string // Random and constant.

	mutex          sync.Mutex
	timer          *time.Timer      // Disconnects the remaining publishers. It exists while the server drains.
	appliedVersion registry.Version // Of the last committed request for this process.
}

func (d *drainState) isActive() bool { return d.buildReport().IsDraining }

// buildReport sets the fields that must stem from one state.
func (d *drainState) buildReport() drainReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return drainReport{IsDraining: d.timer != nil, ProcessID: d.processID, AppliedVersion: d.appliedVersion}
}

// followDrains applies the committed requests for this process, in their order, until ctx ends.
func (s *server) followDrains(ctx context.Context) {
	s.registry.WatchDrains(ctx, func(drains registry.Drains) {
		s.drain.mutex.Lock()
		defer s.drain.mutex.Unlock()
		if drain := drains[s.config.Name]; drain.ProcessID == s.drain.processID && drain.Version > s.drain.appliedVersion {
			s.drain.appliedVersion = drain.Version
			s.setDrainingLocked(drain.IsDraining)
		}
	})
}

// serveSetDraining implements the method setDraining.
func (s *server) serveSetDraining(_ context.Context, isDraining bool) (struct{}, error) {
	if version := s.format.GetVersion(); version >= committedDrainsFormat {
		return struct{}{}, fmt.Errorf("the format version is %d, in which drains are committed", version)
	}
	s.setDraining(isDraining)
	return struct{}{}, nil
}

// setDraining makes the other servers take this one's shards and workers, or ends that.
func (s *server) setDraining(isDraining bool) {
	s.drain.mutex.Lock()
	defer s.drain.mutex.Unlock()
	s.setDrainingLocked(isDraining)
}

func (s *server) setDrainingLocked(isDraining bool) {
	switch {
	case isDraining == (s.drain.timer != nil):
		return
	case isDraining:
		s.drain.timer = time.AfterFunc(s.config.DrainTimeout, s.disconnectPublishers)
	default:
		s.drain.timer.Stop()
		s.drain.timer = nil
	}
	s.membership.SetDraining(isDraining)
	s.logger.Info("drain state changed", "draining", isDraining)
}

// leave hands over the shards, saves what connected publishers have sent, and deregisters.
func (s *server) leave() {
	ctx, cancel := context.WithTimeout(s.lifetime, handoverTimeout)
	defer cancel()
	s.setDraining(true)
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
	s.usage.Flush(ctx)
}
