package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// getLatestVersion does not exist on a server that reads only format version 1.
var getLatestVersion = peer.Method[struct{}, byte]("/peer/v1/server/latest-format-version")

// leaveOldFormat raises a cluster that an earlier release has left to wire.MinWrittenVersion, before this server writes
// anything else. It waits while a server of such a release runs. An exit would take the etcd member from the others.
func (s *server) leaveOldFormat(ctx context.Context) error {
	check := func(ctx context.Context) error {
		registered, err := membership.ListRegistered(ctx, s.metadata)
		if err != nil {
			return err
		}
		return s.checkNoOldServerRuns(ctx, s.listPeerURLs(registered))
	}
	for {
		version, err := s.advanceFormat(ctx, wire.MinWrittenVersion, check)
		if version >= wire.MinWrittenVersion {
			return nil
		}
		if err != nil {
			s.logger.Error("the start waits for the format version to rise", "version", version, "reason", err)
			if !monotonic.Sleep(ctx, peerCallTimeout) {
				return ctx.Err()
			}
		}
	}
}

// upgradeFormat returns once the cluster has the latest format version, or ctx ends.
func (s *server) upgradeFormat(ctx context.Context) {
	for s.format.GetVersion() < wire.LatestVersion && monotonic.Sleep(ctx, peerCallTimeout) {
		if _, err := s.advanceFormat(ctx, wire.LatestVersion, s.checkAllServersUpgraded); err != nil {
			s.logger.Debug("the format version cannot rise yet", "reason", err)
		}
	}
	if ctx.Err() == nil {
		s.logger.Info("writing the latest format version", "version", wire.LatestVersion)
	}
}

// advanceFormat returns the stored format version, and takes one of two steps toward target, each only if check passes.
// The first keeps older releases from starting, so what check finds before the second remains true.
func (s *server) advanceFormat(ctx context.Context, target byte, check func(context.Context) error) (version byte, err error) {
	entry, _, err := s.metadata.Get(ctx, etcd.SettingsKey)
	var settings clusterSettings
	if err == nil {
		err = json.Unmarshal(entry.Value, &settings)
	}
	version = max(1, settings.FormatVersion)
	if s.format.Raise(version); err != nil || version >= target {
		return version, err
	}
	if err := check(ctx); err != nil {
		return version, err
	}
	if settings.RequiredVersion >= target {
		settings.FormatVersion = target
	}
	settings.RequiredVersion = max(settings.RequiredVersion, target)
	_, err = s.writeSettings(ctx, settings, entry.Revision)
	return version, err
}

// checkAllServersUpgraded also asks the servers that are not live, because they may return. A member that
// 'server remove' has forgotten loses its identity instead. After the first step, etcd.MinVersionKey denies it another.
func (s *server) checkAllServersUpgraded(ctx context.Context) error {
	if s.config.MetadataOnly {
		return errors.New("a server with metadata_only does not watch the registered servers")
	}
	view, _ := s.membership.GetView()
	peerURLs, removed := s.listPeerURLs(view.Servers), []string{}
	for _, member := range s.metadata.GetStatus().Members {
		_, isRegistered := view.FindServer(cluster.ComputeServerID(member.Name))
		if member.State == etcd.StateUnreachable && !isRegistered && s.addresses.Find(member.Name).PeerURL == "" {
			delete(peerURLs, member.Name)
			removed = append(removed, member.Name)
		}
	}
	err := checkEachServer(ctx, peerURLs, func(ctx context.Context, name, peerURL string) error {
		if version, err := getLatestVersion.Call(ctx, s.peerClient, peerURL, struct{}{}); version < wire.LatestVersion {
			return fmt.Errorf("server %q may run an older release: %w", name, err)
		}
		return nil
	})
	for _, name := range removed {
		if err == nil {
			err = s.metadata.EvictMember(ctx, name)
		}
	}
	return err
}

// checkNoOldServerRuns fails if a server cannot read wire.MinWrittenVersion. One that does not answer counts as stopped,
// so that a cluster can start without it.
func (s *server) checkNoOldServerRuns(ctx context.Context, peerURLs map[string]string) error {
	return checkEachServer(ctx, peerURLs, func(ctx context.Context, name, peerURL string) error {
		version, err := getLatestVersion.Call(ctx, s.peerClient, peerURL, struct{}{})
		if errors.Is(err, peer.ErrUnknownPath) { // Every release has the next route, and another program at that address does not.
			version = 1
			_, err = listClockSamples.Call(ctx, s.peerClient, peerURL, struct{}{})
		}
		if err == nil && version < wire.MinWrittenVersion {
			return fmt.Errorf("server %q at %s runs a release before 0.3.1 (format version %d); "+
				"upgrade all servers to 0.3.1 first, or stop all of them before you start this release", name, peerURL, version)
		}
		return nil
	})
}

// listPeerURLs returns the addresses of the members and of the registered servers, by name.
func (s *server) listPeerURLs(registered []cluster.Server) map[string]string {
	peerURLs := map[string]string{}
	for _, member := range s.config.Members {
		peerURLs[member.Name] = member.PeerURL
	}
	for _, server := range registered {
		peerURLs[server.Name] = server.PeerURL
	}
	return peerURLs
}

// checkEachServer runs the checks concurrently within peerCallTimeout, and returns the first error.
func checkEachServer(ctx context.Context, peerURLs map[string]string, check func(ctx context.Context, name, peerURL string) error) error {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	var group errgroup.Group
	for name, peerURL := range peerURLs {
		group.Go(func() error { return check(ctx, name, peerURL) })
	}
	return group.Wait()
}
