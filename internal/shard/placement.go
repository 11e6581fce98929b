package shard

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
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
	// pauseThreshold is the delay of the placement loop that means that the process did not run.
	pauseThreshold = timing.Failure
)

func (m *Manager) runPlacement(ctx context.Context) {
	ticker := time.NewTicker(placementInterval)
	defer ticker.Stop()
	previousRun := m.options.Now()
	firstClaimAt, nextRebalanceAt := previousRun+startupDelay, previousRun+rebalanceDelay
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
		if claims, owners, epochs := m.reconcile(view, now >= nextRebalanceAt); len(claims) > 0 && view.HasQuorum && now >= firstClaimAt {
			if err := m.claimShards(ctx, view, claims, owners, epochs); err != nil && ctx.Err() == nil {
				m.options.Logger.Warn("claiming shards failed", "shards", claims, "error", err)
				time.Sleep(placementInterval)
			}
			nextRebalanceAt = max(nextRebalanceAt, now+rebalanceInterval)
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
	owners = make([]ownerRecord, len(m.shards))
	epochs = make([]int64, len(m.shards))
	for index, ownership := range *m.directory.owners.Load() {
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
	return append(claims, planClaims(view, owners, mayRebalance)...), owners, epochs
}

func buildOwnerRecord(view *cluster.View) ownerRecord {
	return ownerRecord{view.Self, view.GetSelf().StartRevision}
}

// claimShards begins a new epoch of each shard, unless another server was first, and then loads its
// log. The claim comes first, so the log can no longer grow while it is read.
func (m *Manager) claimShards(ctx context.Context, view *cluster.View, indexes []int, owners []ownerRecord, epochs []int64) error {
	self, startedAt := buildOwnerRecord(view), m.options.Now()
	value := wire.Append(nil, m.GetFormatVersion(), &self)
	transactions := []kv.Transaction{{Puts: []kv.Entry{{Key: ownerVersionKey}}}}
	endClaims := make([]context.CancelFunc, len(indexes))
	for position, index := range indexes {
		claim, endClaim := context.WithCancel(ctx)
		defer endClaim()
		endClaims[position] = endClaim
		m.claims[index].Store(new(claim.Done())) // Before the commit, from which requests may arrive.
		key := formatKey(ownerPrefix, index)
		transactions = append(transactions, kv.Transaction{
			Conditions: []kv.Condition{{Key: key, Revision: epochs[index]}},
			Puts:       []kv.Entry{{Key: key, Value: value}},
		})
	}
	results, revision, err := m.options.Store.Commit(ctx, transactions...)
	if err != nil {
		return err
	}
	var group errgroup.Group
	var claimed []int
	for position, index := range indexes {
		owner := kv.Entry{Value: value, Revision: revision}
		if result := results[1+position]; !result.Succeeded {
			owner = result.Actual[0]
		}
		// The answer may be that of a hedged duplicate, which finds the claim already applied. An epoch
		// is loaded only once, because a commit of its first use may still be in flight.
		if bytes.Equal(owner.Value, value) && owner.Revision > m.loadedEpochs[index] {
			claimed, m.loadedEpochs[index] = append(claimed, index), owner.Revision
			group.Go(func() error {
				defer endClaims[position]()
				err := m.loadShard(ctx, index, owner.Revision, !owners[index].canHandOver(view))
				m.recordOutcome(index, err)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil || len(claimed) == 0 {
		return err
	}
	m.metrics.claims.Add(float64(len(claimed)))
	m.options.Logger.Info("claimed shards", "shards", claimed, "revision", revision, "duration", m.options.Now()-startedAt)
	return nil
}

// WaitForClaim returns at once unless this server is claiming or loading the channel's shard.
func (m *Manager) WaitForClaim(ctx context.Context, id channel.ID) {
	index := id.GetShard(len(m.shards))
	if claimEnded := m.claims[index].Load(); claimEnded != nil && m.shards[index].Load() == nil {
		select {
		case <-*claimEnded:
		case <-ctx.Done():
		}
	}
}

// loadShard replays a claimed shard's log and serves it.
func (m *Manager) loadShard(ctx context.Context, index int, epoch int64, isFailover bool) error {
	s := &shard{
		index: index, epoch: epoch, released: make(chan struct{}),
		channels: map[channel.ID]*channelState{}, openJobs: map[job.ID]openJob{},
	}
	head, _, err := m.options.Store.Get(ctx, formatKey(headPrefix, index))
	if s.headRevision = head.Revision; err == nil && head.Revision != 0 {
		_, err = decodeEntry(head, headPrefix, len(m.shards), &s.head)
	}
	var entries []kv.Entry
	if err == nil {
		entries, _, err = m.options.Store.List(ctx, formatLogPrefix(index))
	}
	if err == nil {
		err = s.replayLog(entries, &m.options.Settings)
	}
	if err != nil {
		// A successor may have committed between the two reads, which is no damage.
		if owner, _, ownerErr := m.options.Store.Get(ctx, formatKey(ownerPrefix, index)); ownerErr == nil && owner.Revision != epoch {
			return nil
		}
		return fmt.Errorf("load shard %d: %w", index, err)
	}
	// The shard is published first, so that a result that arrives at once finds it.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m.shards[index].Store(s)
	now := m.options.Now()
	if m.options.Admission != nil {
		m.options.Admission.AddLiveChannels(now, s.appendLiveChannels(nil))
	}
	for _, state := range s.channels {
		s.addJobs(m.options.Dispatcher, state.log.Recover(now, isFailover, m.options.Membership.GetInstantBefore))
		if m.failures[index].Load() == nil {
			state.log.ResumeSilence(now, timing.Failover, m.getServedTime)
		}
	}
	return nil
}

func (m *Manager) getServedTime(revision int64) time.Duration {
	return m.options.Membership.GetServedTime(revision, outageDuration)
}
