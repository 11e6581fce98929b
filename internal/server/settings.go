package server

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	clusterSettingsKey = "v1/cluster-settings"
	settingsRetryDelay = timing.Poll
)

// getLatestVersion does not exist on a server that reads only format version 1.
var getLatestVersion = peer.Method[struct{}, byte]("/peer/v1/server/latest-format-version")

// clusterSettings are the parts of the configuration that give the stored data its meaning.
type clusterSettings struct {
	// RequiredVersion is the format version that a server must be able to read in order to start.
	RequiredVersion byte `json:"version"`
	// FormatVersion is the one that servers write. It is absent while that is 1.
	FormatVersion byte     `json:"format_version,omitempty"`
	ShardCount    int      `json:"shard_count"`
	Encoder       string   `json:"encoder.kind"`
	Renditions    []string `json:"ladder names"`
}

// checkClusterSettings records the settings at the cluster's first start, and refuses other ones later.
func (s *server) checkClusterSettings(ctx context.Context) error {
	settings := clusterSettings{
		RequiredVersion: wire.LatestVersion, FormatVersion: wire.LatestVersion, ShardCount: s.config.ShardCount, Encoder: s.config.Encoder.Kind,
	}
	for _, rendition := range s.config.Ladder {
		settings.Renditions = append(settings.Renditions, rendition.Name)
	}
	stored, err := s.writeSettings(ctx, settings, 0)
	for ; err != nil; stored, err = s.writeSettings(ctx, settings, 0) {
		if !monotonic.Sleep(ctx, settingsRetryDelay) {
			return ctx.Err()
		}
		s.logger.Warn("reading the cluster's settings failed; retrying", "error", err)
	}
	switch {
	case stored.RequiredVersion > wire.LatestVersion:
		return fmt.Errorf("the cluster has format version %d, and this release reads at most %d; run a newer release", stored.RequiredVersion, wire.LatestVersion)
	case stored.ShardCount != settings.ShardCount || stored.Encoder != settings.Encoder || !slices.Equal(stored.Renditions, settings.Renditions):
		return fmt.Errorf("configuration has %s, but the cluster was created with %s; to change these, restore a backup into a new cluster",
			settings.describe(), stored.describe())
	}
	s.format.Raise(stored.FormatVersion)
	return nil
}

func (c clusterSettings) describe() string {
	return fmt.Sprintf("shard_count %d, encoder.kind %q and ladder names %q", c.ShardCount, c.Encoder, c.Renditions)
}

// writeSettings stores settings if the key is still at revision, and returns what the key then holds.
func (s *server) writeSettings(ctx context.Context, settings clusterSettings, revision int64) (stored clusterSettings, err error) {
	value, _ := json.Marshal(settings) // No field can fail.
	results, _, err := s.metadata.Commit(ctx, kv.Transaction{
		Conditions: []kv.Condition{{Key: clusterSettingsKey, Revision: revision}}, Puts: []kv.Entry{{Key: clusterSettingsKey, Value: value}},
	})
	if err != nil || results[0].Succeeded {
		return settings, err
	}
	return stored, json.Unmarshal(results[0].Actual[0].Value, &stored)
}

// upgradeFormat returns once the cluster has the latest format version, or ctx ends.
func (s *server) upgradeFormat(ctx context.Context) {
	for s.format.GetVersion() < wire.LatestVersion && monotonic.Sleep(ctx, peerCallTimeout) {
		if err := s.advanceFormat(ctx); err != nil {
			s.logger.Debug("the format version cannot rise yet", "reason", err)
		}
	}
	if ctx.Err() == nil {
		s.logger.Info("writing the latest format version", "version", wire.LatestVersion)
	}
}

// advanceFormat takes one of two steps, each only if every server answers that it reads the latest version.
// The first keeps older releases from starting, so the answers before the second remain true.
func (s *server) advanceFormat(ctx context.Context) error {
	entry, _, err := s.metadata.Get(ctx, clusterSettingsKey)
	var settings clusterSettings
	if err == nil {
		err = json.Unmarshal(entry.Value, &settings)
	}
	if s.format.Raise(settings.FormatVersion); err != nil || settings.FormatVersion == wire.LatestVersion || s.config.MetadataOnly {
		return err
	}
	if err := s.checkAllServersUpgraded(ctx); err != nil {
		return err
	}
	if settings.RequiredVersion == wire.LatestVersion {
		settings.FormatVersion = wire.LatestVersion
	}
	settings.RequiredVersion = wire.LatestVersion
	_, err = s.writeSettings(ctx, settings, entry.Revision)
	return err
}

// checkAllServersUpgraded also asks the servers that are not live, because they may return.
func (s *server) checkAllServersUpgraded(ctx context.Context) error {
	peerURLs := map[string]string{}
	for _, member := range s.config.Members {
		peerURLs[member.Name] = member.PeerURL
	}
	view, _ := s.membership.GetView()
	for _, server := range view.Servers {
		peerURLs[server.Name] = server.PeerURL
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	var group errgroup.Group
	for name, peerURL := range peerURLs {
		group.Go(func() error {
			if version, err := getLatestVersion.Call(ctx, s.peerClient, peerURL, struct{}{}); version < wire.LatestVersion {
				return fmt.Errorf("server %q may run an older release: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
