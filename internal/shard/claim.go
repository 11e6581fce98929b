package shard

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// impossibleRevision makes a condition fail, so that its transaction returns the key's entry.
const impossibleRevision = -1

// claimShards begins a new epoch of each shard, unless another server was first, and then loads it.
//
// The claim's commit also reads the shard's head, which states where the log ends in the new epoch. A failed
// owner has most likely stopped writing, so its log is read meanwhile, and the takeover needs one round trip.
func (m *Manager) claimShards(ctx context.Context, view *cluster.View, indexes []int, owners []ownerRecord, epochs []int64) error {
	self, startedAt := buildOwnerRecord(view), m.options.Now()
	value := wire.Append(nil, m.GetFormatVersion(), &self)
	transactions := []kv.Transaction{{Puts: []kv.Entry{{Key: ownerVersionKey}}}}
	var readHeads kv.Transaction
	earlyLogs := make([]chan logRead, len(indexes)) // Nil for a handover.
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
		readHeads.Conditions = append(readHeads.Conditions, kv.Condition{Key: formatKey(headPrefix, index), Revision: impossibleRevision})
		if !owners[index].canHandOver(view) {
			earlyLogs[position] = make(chan logRead, 1)
			go func() { earlyLogs[position] <- m.readLog(claim, index) }()
		}
	}
	readHeads.Conditions = append(readHeads.Conditions, kv.Condition{Key: kv.LatestRecoveryKey, Revision: impossibleRevision})
	results, revision, err := m.options.Store.Commit(ctx, append(transactions, readHeads)...)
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
				isFailover, head := earlyLogs[position] != nil, results[len(results)-1].Actual[position]
				s, err := m.readShard(ctx, index, owner.Revision, head, earlyLogs[position])
				if s != nil {
					s.recoveryRevision = results[len(results)-1].Actual[len(indexes)].Revision
					s.isHandedOver = !isFailover
					m.serveShard(s, owners[index].server, isFailover)
				}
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
	index := m.getPartition().findShard(id)
	if claimEnded := m.claims[index].Load(); claimEnded != nil && m.shards[index].Load() == nil {
		select {
		case <-*claimEnded:
		case <-ctx.Done():
		}
	}
}

type logRead struct {
	entries []kv.Entry
	err     error
}

func (m *Manager) readLog(ctx context.Context, index int) (read logRead) {
	read.entries, _, read.err = m.options.Store.List(ctx, formatLogPrefix(index))
	return read
}

// endsBefore reports whether the read succeeded, and found the log's last batch just before position.
func (r logRead) endsBefore(index int, position int64) bool {
	if len(r.entries) == 0 {
		return r.err == nil && position == 0
	}
	return r.entries[len(r.entries)-1].Key == formatLogKey(index, position-1)
}

// readShard replays a claimed shard's log up to head. It reads the log unless earlyLog, which may be nil, ends there.
// It returns nil if the shard has a successor.
func (m *Manager) readShard(ctx context.Context, index int, epoch int64, head kv.Entry, earlyLog <-chan logRead) (*shard, error) {
	s := &shard{
		index: index, epoch: epoch, released: make(chan struct{}),
		channels: map[channel.ID]*channelState{}, openJobs: map[job.ID]openJob{},
	}
	var err error
	if s.headRevision = head.Revision; head.Revision != 0 {
		_, err = decodeEntry(head, headPrefix, &s.head)
	}
	var log logRead
	if earlyLog != nil {
		log = <-earlyLog
	}
	if earlyLog == nil || !log.endsBefore(index, s.head.nextPosition) {
		log = m.readLog(ctx, index)
	}
	if err = cmp.Or(err, log.err); err == nil {
		err = s.replayLog(log.entries, &m.options.Settings)
	}
	if err == nil {
		err = m.forgetExpiredWindows(ctx, s, log.entries)
	}
	if err != nil {
		// A successor may have committed since the claim, which is no damage.
		if owner, _, ownerErr := m.options.Store.Get(ctx, formatKey(ownerPrefix, index)); ownerErr == nil && owner.Revision != epoch {
			return nil, nil
		}
		return nil, fmt.Errorf("load shard %d: %w", index, err)
	}
	if s.head.splitCount > 0 || s.head.hasEvicted {
		m.options.Settings.Format.Raise(head.Value[0]) // A head in a lower version would drop those fields.
	}
	if s.splitCount = s.head.splitCount; s.splitCount > 0 {
		maps.DeleteFunc(s.channels, func(id channel.ID, _ *channelState) bool { return !m.holdsChannel(s, id) })
	}
	return s, nil
}

// serveShard resumes the jobs and publishers of a shard that was read.
func (m *Manager) serveShard(s *shard, previousOwner cluster.ServerID, isFailover bool) {
	// The shard is published first, so that a result that arrives at once finds it.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeChannels = maps.Clone(s.channels)
	m.shards[s.index].Store(s)
	view, _ := m.options.Membership.GetView()
	now := m.options.Now()
	if m.options.Admission != nil {
		m.options.Admission.AddLiveChannels(now, s.appendLiveChannels(nil))
	}
	previous, _ := view.FindServer(previousOwner)
	for _, state := range s.channels {
		jobs := state.log.Recover(now, isFailover, m.options.Membership.GetInstantBefore)
		for index := range jobs {
			jobs[index].IsHandedOver = !isFailover && previous.IsEligible() && previousOwner != view.Self
		}
		s.addJobs(m.options.Dispatcher, jobs)
		if isFailover && previousOwner != view.Self {
			state.log.RecordServerFailure(uint32(previousOwner), now)
		}
		m.resumeFeeds(s, state)
		if m.failures[s.index].Load() == nil {
			state.log.ResumeSilence(now, timing.Failover, m.getServedTime)
		}
	}
}

func (m *Manager) getServedTime(revision int64) time.Duration {
	return m.options.Membership.GetServedTime(revision, outageDuration)
}
