package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	commitRetryDelay = timing.Tick / 2
	// outageDuration is the length of a commit or a pause above which publishers cannot be blamed for their silence.
	outageDuration = 2 * timing.Failure
)

func (m *Manager) runCommits(ctx context.Context) {
	var slow slowCommits
	var recent recentCommits
	var nextSnapshotIndex int // The shards take turns, so that each completes its snapshot.
	previousSentAt := m.options.Now()
	monotonic.RepeatAligned(ctx, m.options.GetCommitInterval, func() {
		sentAt := m.options.Now()
		// An outage also affects the shards without a proposal. Without a quorum, clients are refused even if commits succeed.
		if view, _ := m.options.Membership.GetView(); sentAt-previousSentAt > outageDuration || !view.HasQuorum {
			for _, s := range m.listShards() {
				s.endOutage(sentAt)
			}
		}
		previousSentAt = sentAt
		m.commitRoundAt.Store(int64(sentAt))
		m.watchdog.recordProgress()
		if leadTime := slow.computeLeadTime(sentAt); leadTime > 0 {
			for _, s := range m.listShards() {
				s.closeEntriesEarly(sentAt, leadTime, recent.computeAppendLeadTime(leadTime))
			}
		}
		if m.options.IsOverloaded != nil && m.options.IsOverloaded() {
			for _, s := range m.listShards() {
				m.abandonShedJobs(s, sentAt)
			}
		}
		var proposals []*proposal
		allowsSnapshot := true // One part per transaction keeps its size, and so everyone's latency, bounded.
		shards := m.listShards()
		turn := max(0, slices.IndexFunc(shards, func(s *shard) bool { return s.index >= nextSnapshotIndex }))
		for _, s := range slices.Concat(shards[turn:], shards[:turn]) {
			p, isSnapshot := m.propose(s, sentAt, allowsSnapshot)
			if p != nil {
				proposals = append(proposals, p)
			}
			if isSnapshot {
				allowsSnapshot, nextSnapshotIndex = false, s.index+1
			}
		}
		if len(proposals) > 0 {
			m.commit(ctx, proposals, sentAt)
			slow.addCommit(sentAt, m.options.Now())
			recent.addCommit(m.options.Now() - sentAt)
		}
	})
}

// commit repeats the same transactions until it knows their outcome. That is safe because each
// compares the head that it rewrites, so at most one submission is ever applied. A shard whose
// transaction the store refuses is released and loaded again, and the others continue.
func (m *Manager) commit(ctx context.Context, proposals []*proposal, sentAt time.Duration) {
	transactions := make([]kv.Transaction, len(proposals))
	for index, p := range proposals {
		transactions[index] = p.transaction
	}
	m.watchdog.isSuspended.Store(true)
	results, revision, err := m.options.Store.Commit(ctx, transactions...)
	for attempt := 1; errors.Is(err, kv.ErrUnavailable) && ctx.Err() == nil; attempt++ {
		if attempt == 1 {
			m.options.Logger.Warn("commit failed; retrying", "error", err)
		}
		time.Sleep(commitRetryDelay)
		results, revision, err = m.options.Store.Commit(ctx, transactions...)
	}
	m.watchdog.isSuspended.Store(false)
	switch {
	case ctx.Err() != nil:
		return
	case err != nil && len(proposals) > 1: // The store refuses the request itself, so no submission was applied.
		m.commit(ctx, proposals[:len(proposals)/2], sentAt)
		m.commit(ctx, proposals[len(proposals)/2:], sentAt)
		return
	case err != nil:
		m.recordOutcome(proposals[0].shard.index, fmt.Errorf("commit: %w", err))
		m.release(proposals[0].shard, "commit was refused")
		return
	}
	confirmedAt := m.options.Now()
	m.metrics.commitSeconds.Observe((confirmedAt - sentAt).Seconds())

	for index, p := range proposals {
		commit := timeline.Commit{Revision: revision, SentAt: sentAt, ConfirmedAt: confirmedAt}
		if result := results[index]; !result.Succeeded {
			owner, head := result.Actual[0], result.Actual[1]
			if owner.Revision != p.shard.epoch {
				m.release(p.shard, "commit was fenced")
				continue
			}
			// Only this owner writes the head in this epoch, so an earlier submission was applied.
			commit.Revision = head.Revision
		}
		if err := m.applyProposal(p, commit); err != nil {
			m.recordOutcome(p.shard.index, fmt.Errorf("apply a committed record: %w", err))
			m.release(p.shard, "committed record is invalid")
		}
	}
}

func (m *Manager) applyProposal(p *proposal, commit timeline.Commit) error {
	s := p.shard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReleased {
		return nil
	}
	s.headRevision, s.commitSentAt = commit.Revision, commit.SentAt
	if p.evictionCount > 0 {
		s.evictionRevision = commit.Revision
	}
	s.signalCommit()
	for index := range p.records {
		record := &p.records[index]
		if err := s.applyRecord(record, commit); err != nil {
			return err
		}
		s.activateChannel(record.Channel)
		m.metrics.countRecord(record)
		if m.options.OnRecord != nil {
			m.options.OnRecord(record, commit.ConfirmedAt)
		}
		m.feedJobs(s, record)
		switch record.Kind {
		case timeline.KindSource:
			s.addJobs(m.options.Dispatcher, s.channels[record.Channel].log.GetJobs(record.Sequence))
		case timeline.KindEntry:
			s.closeJob(m.options.Dispatcher, record.GetJobID(), commit.ConfirmedAt)
		case timeline.KindClose, timeline.KindTimeout:
			m.options.Dispatcher.RemoveChannel(record.Channel)
		case timeline.KindDelete, timeline.KindWithdraw:
			m.options.Dispatcher.RemoveChannel(record.Channel)
			s.closeChannelJobs(m.options.Dispatcher, record.Channel)
		}
	}
	for _, r := range p.requests {
		close(r.done)
	}
	return nil
}

func (s *shard) endOutage(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, state := range s.activeChannels {
		state.log.EndOutage(now)
	}
}
