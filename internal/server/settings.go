package server

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

const clusterSettingsKey = "v1/cluster-settings"

// clusterSettings are the parts of the configuration that give the stored data its meaning.
type clusterSettings struct {
	Version    int      `json:"version"`
	ShardCount int      `json:"shard_count"`
	Encoder    string   `json:"encoder.kind"`
	Renditions []string `json:"ladder names"`
}

// checkClusterSettings records the settings at the cluster's first start, and refuses other ones later.
func (s *server) checkClusterSettings(ctx context.Context) error {
	settings := clusterSettings{Version: 1, ShardCount: s.config.ShardCount, Encoder: s.config.Encoder.Kind}
	for _, rendition := range s.config.Ladder {
		settings.Renditions = append(settings.Renditions, rendition.Name)
	}
	value, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	for {
		results, _, err := s.metadata.Commit(ctx, kv.Transaction{
			Conditions: []kv.Condition{{Key: clusterSettingsKey}}, Puts: []kv.Entry{{Key: clusterSettingsKey, Value: value}},
		})
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			s.logger.Warn("reading the cluster's settings failed; retrying", "error", err)
			time.Sleep(100 * time.Millisecond)
		case results[0].Succeeded || bytes.Equal(results[0].Actual[0].Value, value):
			return nil
		default:
			return fmt.Errorf("configuration has %s, but the cluster was created with %s; to change these, restore a backup into a new cluster",
				value, results[0].Actual[0].Value)
		}
	}
}
