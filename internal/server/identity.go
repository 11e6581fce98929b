package server

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

var findLivePeerURL = peer.Method[string, string]("/peer/v1/server/live-peer-url")

// findLivePeerURL returns the address of the server name, or "" unless that is known to be live.
func (s *server) findLivePeerURL(_ context.Context, name string) (string, error) {
	view, _ := s.membership.GetView()
	if found, _ := view.FindServer(cluster.ComputeServerID(name)); view.HasQuorum && found.Live {
		return found.PeerURL, nil
	}
	return "", nil
}

// waitForUnusedName fails if a server with this name stays live at another address. It precedes the start of the
// etcd member and the registration, each of which would displace that server.
func (s *server) waitForUnusedName(ctx context.Context) error {
	for startTime := time.Now(); ; {
		err := s.checkNameIsUnused(ctx)
		if err == nil || time.Since(startTime) > timing.Failover || !monotonic.Sleep(ctx, timing.Heartbeat) {
			return err
		}
	}
}

// checkNameIsUnused ignores the members that do not answer, so that a whole cluster can start.
func (s *server) checkNameIsUnused(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Failure)
	defer cancel()
	var calls errgroup.Group
	for _, member := range s.config.Members {
		calls.Go(func() error {
			peerURL, err := findLivePeerURL.Call(ctx, s.peerClient, member.PeerURL, s.config.Name)
			if err == nil && peerURL != "" && peerURL != s.config.Advertise.PeerURL {
				return fmt.Errorf("server %q is running at %s; stop it, or give this one another name", s.config.Name, peerURL)
			}
			return nil
		})
	}
	return calls.Wait()
}
