package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// purgeStateKey holds a PurgeState as JSON. Earlier releases ignore it.
const purgeStateKey = keyPrefix + "purge-state"

// PurgeStateVersion is the format version from which every controller obeys the PurgeState.
const PurgeStateVersion = 5

// PurgeState has what delays purges beyond the items' own times. Its instants are in Unix nanoseconds.
type PurgeState struct {
	// Retention is the one that purges apply, or 0 for ever.
	Retention time.Duration `json:"retention_ns,omitempty"`
	// NextRetention, unless 0, is shorter. No server's setting has exceeded it since ShortenedAt.
	NextRetention time.Duration `json:"next_retention_ns,omitempty"`
	ShortenedAt   int64         `json:"shortened_at_ns,omitempty"`
	// HasExpiringItems says that NextRetention makes items due that Retention keeps.
	HasExpiringItems bool `json:"has_expiring_items,omitempty"`
	// AwaitsReplacement says that another cluster may still use the files of the inherited items.
	// The operator last denied that at ReplacedAt.
	AwaitsReplacement bool  `json:"awaits_replacement,omitempty"`
	ReplacedAt        int64 `json:"replaced_at_ns,omitempty"`
	// NewestBackupAt is the creation of the newest backup that was restored.
	NewestBackupAt int64 `json:"newest_backup_at_ns,omitempty"`
}

// IsInherited reports whether a restore has added the item, so that another cluster has written its files.
func (i *Item) IsInherited() bool { return i.Order < 0 }

func decodePurgeState(entry kv.Entry) (state PurgeState, _ error) {
	if entry.Revision == 0 {
		return state, nil
	}
	return state, json.Unmarshal(entry.Value, &state)
}

// GetPurgeState returns the mirrored state, which may be outdated.
func (c *Catalog) GetPurgeState() PurgeState {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.purgeState
}

// EditPurgeState applies edit to the current state atomically, and returns the result. edit may be called again with its own result.
func (c *Catalog) EditPurgeState(ctx context.Context, edit func(*PurgeState)) (PurgeState, error) {
	for {
		entry, _, err := c.store.Get(ctx, purgeStateKey)
		if err != nil {
			return PurgeState{}, fmt.Errorf("read the state of purges: %w", err)
		}
		previous, err := decodePurgeState(entry)
		if err != nil {
			return PurgeState{}, fmt.Errorf("decode %s: %w", purgeStateKey, err)
		}
		next := previous
		if edit(&next); next == previous {
			return next, nil
		}
		value, _ := json.Marshal(next) // No field can fail.
		results, _, err := c.store.Commit(ctx, kv.Transaction{
			Conditions: []kv.Condition{{Key: purgeStateKey, Revision: entry.Revision}}, Puts: []kv.Entry{{Key: purgeStateKey, Value: value}, {Key: versionKey}},
		})
		if err != nil {
			return PurgeState{}, fmt.Errorf("write the state of purges: %w", err)
		} else if results[0].Succeeded {
			return next, nil
		}
	}
}
