package server

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const settingsRetryDelay = timing.Poll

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
	if stored.FormatVersion < wire.MinWrittenVersion {
		return s.leaveOldFormat(ctx)
	}
	return nil
}

func (c clusterSettings) describe() string {
	return fmt.Sprintf("shard_count %d, encoder.kind %q and ladder names %q", c.ShardCount, c.Encoder, c.Renditions)
}

// writeSettings stores settings if the key is still at revision, and returns what the key then holds.
func (s *server) writeSettings(ctx context.Context, settings clusterSettings, revision int64) (stored clusterSettings, err error) {
	value, _ := json.Marshal(settings) // No field can fail.
	transaction := kv.Transaction{Conditions: []kv.Condition{{Key: etcd.SettingsKey, Revision: revision}}, Puts: []kv.Entry{{Key: etcd.SettingsKey, Value: value}}}
	if settings.RequiredVersion == wire.LatestVersion {
		transaction.Puts = append(transaction.Puts, kv.Entry{Key: etcd.MinVersionKey, Value: []byte{wire.LatestVersion}})
	}
	results, _, err := s.metadata.Commit(ctx, transaction)
	if err != nil || results[0].Succeeded {
		return settings, err
	}
	return stored, json.Unmarshal(results[0].Actual[0].Value, &stored)
}
