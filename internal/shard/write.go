package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// maxWaitingRequests bounds a shard's queue while the store is unavailable.
const maxWaitingRequests = 8192

// request appends a source segment, opens a session or, if both are nil, closes a broadcast.
type request struct {
	channel         channel.Channel
	state           *channelState // When the request was queued. It applies if the channel is evicted.
	source          *timeline.Source
	session         *SessionRequest
	closedBroadcast string
	isDeletion      bool // The broadcast closes because its channel was deleted, so no standby may continue it.

	done    chan struct{} // Closed once receipt and err are confirmed by a commit.
	receipt timeline.Receipt
	err     error
}

// checkAccess refuses a publisher whose channel is banned or was during its session, or whose stream key has been replaced.
func (r *request) checkAccess() error {
	var keyID string
	switch {
	case r.source != nil:
		keyID = r.source.KeyID
	case r.session != nil:
		keyID = r.session.KeyID
	default:
		return nil
	}
	switch {
	case r.channel.Disabled:
		return channel.ErrGone
	case r.source != nil && r.source.HasSession && r.source.Epoch < r.channel.BanEndRevision:
		return fmt.Errorf("channel was banned since the publisher connected: %w", channel.ErrGone)
	case keyID != "" && keyID != r.channel.GetKeyID():
		return fmt.Errorf("stream key was changed: %w", channel.ErrInvalidKey)
	}
	return nil
}

// AppendSource saves a segment. It returns once the segment is committed and listed.
func (m *Manager) AppendSource(ctx context.Context, source timeline.Source) (timeline.Receipt, error) {
	startedAt := m.options.Now()
	r := &request{source: &source}
	if err := m.submit(ctx, source.Object.Channel, r); err != nil {
		return timeline.Receipt{}, err
	}
	if !source.IsOpen {
		m.metrics.saveSeconds.Observe((m.options.Now() - startedAt).Seconds())
	}
	return r.receipt, nil
}

// EndBroadcast ends the channel's current broadcast.
func (m *Manager) EndBroadcast(ctx context.Context, id channel.ID, broadcast string) error {
	return m.submit(ctx, id, &request{closedBroadcast: broadcast})
}

func (m *Manager) submit(ctx context.Context, id channel.ID, r *request) error {
	var isKnown bool
	if r.channel, isKnown = m.options.Registry.GetChannel(id); !isKnown {
		return fmt.Errorf("%w: its registry does not have channel %s yet", ErrNotOwner, id)
	}
	if r.checkAccess() != nil {
		// The refusal is final, and the mirror may have missed the end of the ban or the new key.
		if _, err := m.options.Registry.IsDeleted(ctx, id); err != nil {
			return err
		}
		if r.channel, isKnown = m.options.Registry.GetChannel(id); !isKnown {
			return channel.ErrGone
		} else if err := r.checkAccess(); err != nil {
			return err
		}
	}
	s, state, err := m.lockChannel(ctx, id, m.lockShard)
	if err != nil {
		return err
	}
	if len(s.requests) >= maxWaitingRequests {
		s.mutex.Unlock()
		return fmt.Errorf("shard %d has %d requests waiting for a commit", s.index, maxWaitingRequests)
	}
	r.state, r.done = state, make(chan struct{})
	s.requests = append(s.requests, r)
	s.mutex.Unlock()
	if err := s.wait(ctx, r.done); err != nil {
		return err
	}
	return r.err
}

func (s *shard) wait(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-s.released:
		return ErrNotOwner
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// useJobChannel calls use with the job's channel locked.
func (m *Manager) useJobChannel(id job.ID, use func(*shard, *channelState) error) error {
	s, err := m.lockShard(id.Channel)
	if err != nil {
		return err
	}
	defer s.mutex.Unlock()
	state := s.channels[id.Channel]
	if state == nil {
		return fmt.Errorf("%w: channel %s has no segments", job.ErrClosed, id.Channel)
	}
	return use(s, state)
}

// CheckJob reports whether a result for the job would be accepted now.
func (m *Manager) CheckJob(id job.ID) error {
	return m.useJobChannel(id, func(_ *shard, state *channelState) error { return state.log.CheckJob(id, m.options.Now()) })
}

// RejectInput turns a job that no encoder can process into a gap.
func (m *Manager) RejectInput(id job.ID) error {
	return m.useJobChannel(id, func(_ *shard, state *channelState) error { return state.log.RejectInput(id, m.options.Now()) })
}

// AcceptResult offers a result. It returns nil only once the result is committed, which may precede its listing.
func (m *Manager) AcceptResult(ctx context.Context, result job.Result) error {
	for {
		var owner *shard
		var changed <-chan struct{}
		err := m.useJobChannel(result.ID, func(s *shard, state *channelState) error {
			if result.Object.Revision < s.head.floor {
				return fmt.Errorf("%w: %w", job.ErrClosed, timeline.ErrStaleObject)
			}
			err := state.log.AcceptResult(result, m.options.Now())
			if err == nil {
				owner, changed = s, state.getChanged(anyPlaylist)
			}
			return err
		})
		if err == nil {
			err = owner.wait(ctx, changed)
		}
		if errors.Is(err, timeline.ErrAlreadyCommitted) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
