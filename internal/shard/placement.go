package shard

import (
	"context"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	placementInterval = timing.Poll
	// startupDelay lets servers that start together see each other before they divide the shards.
	startupDelay = timing.Failure
	// rebalanceDelay is how long a server follows the store's revisions before it takes shards from a
	// healthy owner. It can then tell the age of every open job.
	rebalanceDelay = 2 * media.TargetDuration
	// rebalanceInterval lets workers follow the shards.
	rebalanceInterval = 2 * timing.Heartbeat
	// minReceiverWeight keeps shards from a server whose weight has yet to rise from the minimum.
	minReceiverWeight = 0.075
	// pauseThreshold is the delay of the placement loop that means that the process did not run.
	pauseThreshold = timing.Failure
)

func (m *Manager) runPlacement(ctx context.Context) {
	ticker := time.NewTicker(placementInterval)
	defer ticker.Stop()
	previousRun := m.options.Now()
	firstClaimAt, nextRebalanceAt := previousRun+startupDelay, previousRun+rebalanceDelay
	nextSplitAt := nextRebalanceAt
	for servedViewers := false; ; {
		view, viewChanged := m.options.Membership.GetView()
		servesViewers := view.CheckViewerAccess() == nil
		if servedViewers && !servesViewers {
			m.directory.interruptRequests()
		}
		servedViewers = servesViewers
		now := m.options.Now()
		// A server that was slow for lack of CPU time looks healthy without its shards, and would take them back.
		lacksCPU := m.options.Admission != nil && !m.options.Admission.HasSpareCPU()
		if !view.GetSelf().IsEligible() || !view.HasQuorum || now-previousRun > pauseThreshold || lacksCPU {
			nextRebalanceAt = now + rebalanceDelay
		}
		previousRun = now
		mayRebalance := now >= nextRebalanceAt && view.GetOwnEffectiveWeight() > minReceiverWeight
		if claims, owners, epochs := m.reconcile(view, mayRebalance); len(claims) > 0 && view.HasQuorum && now >= firstClaimAt {
			if err := m.claimShards(ctx, view, claims, owners, epochs); err != nil && ctx.Err() == nil {
				m.options.Logger.Warn("claiming shards failed", "shards", claims, "error", err)
				time.Sleep(placementInterval)
			}
			nextRebalanceAt = max(nextRebalanceAt, now+rebalanceInterval)
		} else if s := m.findShardToSplit(view); s != nil && now >= nextSplitAt && !m.HasPendingTakeover() {
			nextSplitAt = now + rebalanceInterval
			if err := m.splitShard(ctx, view, s); err != nil && ctx.Err() == nil {
				m.options.Logger.Warn("splitting a shard failed", "shard", s.index, "error", err)
				nextSplitAt = m.options.Now() + timing.Failover
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-viewChanged:
		case <-m.directory.changed:
		}
	}
}

// reconcile releases the shards that have a later epoch, and returns those to claim, with the known
// owners and epochs of all shards.
func (m *Manager) reconcile(view *cluster.View, mayRebalance bool) (claims []int, owners []ownerRecord, epochs []int64) {
	self := buildOwnerRecord(view)
	ownerships := *m.directory.owners.Load()
	owners, epochs = make([]ownerRecord, len(ownerships)), make([]int64, len(ownerships))
	for index, ownership := range ownerships {
		owners[index], epochs[index] = ownership.ownerRecord, ownership.epoch
		s := m.shards[index].Load()
		if s != nil && !view.HasQuorum {
			// This server would not hear of a successor, so the waiting requests must go elsewhere now.
			m.release(s, "server has no quorum")
			continue
		}
		if s != nil && s.epoch >= ownership.epoch {
			owners[index], epochs[index] = self, s.epoch
			continue
		}
		if s != nil {
			m.release(s, "shard has a later epoch")
		}
		if ownership.server == self.server {
			// The claim was applied but the shard is not loaded. A new epoch fences whatever is in flight.
			if owners[index] = self; !m.hasRecentFailure(index) {
				claims = append(claims, index)
			}
		}
	}
	if !view.GetSelf().IsEligible() {
		return nil, owners, epochs
	}
	return append(claims, planClaims(view, owners, m.listLoads()[:len(owners)], mayRebalance)...), owners, epochs
}

func buildOwnerRecord(view *cluster.View) ownerRecord {
	return ownerRecord{view.Self, view.GetSelf().StartRevision}
}
