package archive

// Neither a restore nor a setting makes an item due sooner than PurgeDelay later (journal/purge-delays.md).

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/cluster/wallclock"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// getRetention returns a server's own value, which its configuration file may set.
var getRetention = peer.Method[struct{}, time.Duration]("/peer/v1/archive/retention")

// isShorter compares two retentions.
func isShorter(retention, other time.Duration) bool {
	return retention != 0 && (other == 0 || retention < other)
}

// collectRetention returns the longest retention of the servers that answer.
func (s *Service) collectRetention(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	view, _ := s.options.Membership.GetView()
	longest := s.options.GetRetention()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, server := range view.Servers {
		if server.IsLive() && server.ID != view.Self {
			group.Go(func() {
				retention, err := getRetention.Call(ctx, s.options.PeerClient, server.PeerURL, struct{}{})
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil && isShorter(longest, retention) {
					longest = retention
				}
			})
		}
	}
	group.Wait()
	return longest
}

// updatePurgeState follows the servers' retention.
func (s *Service) updatePurgeState(ctx context.Context, items []*catalog.Item, now wallclock.Reading) (catalog.PurgeState, error) {
	retention := s.collectRetention(ctx)
	return s.catalog.EditPurgeState(ctx, func(state *catalog.PurgeState) {
		updateRetention(state, retention, now)
		state.HasExpiringItems = state.NextRetention != 0 && slices.ContainsFunc(items, func(item *catalog.Item) bool {
			return item.IsListed() && time.Duration(state.ShortenedAt-item.WrittenAt)+PurgeDelay > state.NextRetention
		})
	})
}

// updateRetention applies a longer retention at once, and a shorter one after PurgeDelay.
func updateRetention(state *catalog.PurgeState, retention time.Duration, now wallclock.Reading) {
	switch {
	case isShorter(retention, state.Retention) && isShorter(retention, state.NextRetention):
		state.NextRetention, state.ShortenedAt = retention, now.Latest
	case isShorter(retention, state.Retention) && time.Duration(now.Earliest-state.ShortenedAt) < PurgeDelay:
		state.NextRetention = retention
	default:
		state.Retention, state.NextRetention, state.ShortenedAt = retention, 0, 0
	}
}

// isHeld reports whether an item's files may be in use by the cluster that it was inherited from.
func isHeld(item *catalog.Item, state catalog.PurgeState, now int64) bool {
	return item.IsInherited() && (state.AwaitsReplacement || time.Duration(now-state.ReplacedAt) < PurgeDelay)
}

// ConfirmReplacement records that the clusters whose backups were restored no longer use their files.
func (s *Service) ConfirmReplacement(ctx context.Context) error {
	now := s.options.Clock.Read(ctx).Latest
	_, err := s.catalog.EditPurgeState(ctx, func(state *catalog.PurgeState) {
		if state.AwaitsReplacement {
			state.AwaitsReplacement, state.ReplacedAt = false, now
		}
	})
	return err
}

// PurgeStatus says what delays purges.
type PurgeStatus struct {
	AwaitsReplacement bool `json:"awaits_replacement,omitempty"`
	// ShorterRetentionAt is when a retention that is shorter than an earlier one begins to apply.
	ShorterRetentionAt time.Time `json:"shorter_retention_at,omitzero"`
}

func (s *Service) getPurgeStatus() PurgeStatus {
	state := s.catalog.GetPurgeState()
	status := PurgeStatus{AwaitsReplacement: state.AwaitsReplacement}
	if state.HasExpiringItems {
		status.ShorterRetentionAt = time.Unix(0, state.ShortenedAt).Add(PurgeDelay).UTC().Truncate(time.Second)
	}
	return status
}
