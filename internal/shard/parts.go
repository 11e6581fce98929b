package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// feedJobs follows the application of a record.
func (m *Manager) feedJobs(s *shard, record *timeline.Record) {
	if record.Kind == timeline.KindPart || record.Kind == timeline.KindSource {
		if feed, exists := s.channels[record.Channel].log.GetFeed(record.Sequence); exists {
			feed.Epoch = s.epoch
			m.options.Dispatcher.FeedSegment(feed)
		}
	}
}

// resumeFeeds follows the recovery of a channel.
func (m *Manager) resumeFeeds(s *shard, state *channelState) {
	for _, feed := range state.log.ListFeeds() {
		feed.Epoch = s.epoch
		m.options.Dispatcher.FeedSegment(feed)
	}
}

// AcceptPartResults offers the parts that an attempt has stored so far of some renditions of one segment. It does not wait for the commit.
func (m *Manager) AcceptPartResults(results []job.PartResult) (receipt job.PartReceipt, err error) {
	err = m.useJobChannel(results[0].ID, func(s *shard, state *channelState) error {
		for _, result := range results {
			if s.acceptsPartsOfEpoch(result.Epoch) && (result.Object.Revision < s.head.floor || state.log.AcceptPartResult(result) != nil) {
				receipt.Closed |= job.NewRenditionSet(result.ID.Rendition)
			}
		}
		receipt.Taken = state.log.ListTakenParts(results[0].ID.Sequence)
		return nil
	})
	return receipt, err
}

// acceptsPartsOfEpoch also holds for a predecessor that has handed the shard over, and so has ended its streams. Before
// a recovery of the metadata, a sequence number may have had another source.
func (s *shard) acceptsPartsOfEpoch(epoch int64) bool {
	return epoch == s.epoch || s.isHandedOver && s.recoveryRevision < epoch && epoch < s.epoch
}

// PartQuery selects a part.
type PartQuery struct {
	Channel   channel.ID
	Rendition int // As in Query, with Name.
	Name      string
	Window    timeline.WindowID
	timeline.PartPosition
}

// CodeFields implements wire.Message.
func (q *PartQuery) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &q.Channel)
	wire.Int(c, &q.Rendition)
	wire.Bytes(c, &q.Name)
	wire.Int(c, &q.Window)
	wire.Int(c, &q.Sequence)
	wire.Int(c, &q.Index)
}

// FindPart returns where a part is stored, and waits for the part that a playlist hints at. A committed part never
// changes, so only its absence needs a confirmed epoch: a deposed owner lacks what its successor has listed.
func (m *Manager) FindPart(ctx context.Context, query PartQuery) (timeline.Piece, error) {
	if query.Rendition < timeline.SourceIndex || query.Rendition >= len(m.options.Settings.Ladder) {
		return timeline.Piece{}, fmt.Errorf("query %+v is out of range", query)
	}
	piece, err := m.waitForPart(ctx, query, m.lockShard)
	if !errors.Is(err, timeline.ErrPartNotFound) {
		return piece, err
	}
	confirmation, err := m.Confirm(ctx)
	if err != nil {
		return piece, err
	}
	return m.waitForPart(ctx, query, confirmation.lockShard)
}

func (m *Manager) waitForPart(ctx context.Context, query PartQuery, lockShard func(channel.ID) (*shard, error)) (timeline.Piece, error) {
	for {
		s, err := lockShard(query.Channel)
		if err != nil {
			return timeline.Piece{}, err
		}
		piece, changed, err := func() (timeline.Piece, <-chan struct{}, error) {
			defer s.mutex.Unlock()
			return m.findNamedPart(s.channels[query.Channel], query)
		}()
		if changed == nil {
			return piece, err
		}
		if err := s.wait(ctx, changed); err != nil {
			return timeline.Piece{}, err
		}
	}
}

// findPart returns the part, or a channel to wait on before trying again.
func (c *channelState) findPart(query PartQuery) (timeline.Piece, <-chan struct{}, error) {
	window := c.findListedWindow(query.Window)
	if window == nil {
		return timeline.Piece{}, nil, timeline.ErrPartNotFound
	}
	piece, err := window.FindPart(query.Rendition, query.PartPosition)
	if errors.Is(err, timeline.ErrPartPending) {
		return piece, c.getChanged(query.Rendition), nil
	}
	return piece, nil, err
}

// readPartPlaylist is readPlaylist for a playlist with parts. That has no hold at a start, since PART-HOLD-BACK gives players their buffer.
func (c *channelState) readPartPlaylist(p timeline.PartPlaylist, query Query, minSequence int64) ([]byte, <-chan struct{}, error) {
	position := p.GetPosition()
	isListed, isTooFar := minSequence < position.NextSequence, minSequence >= position.NextSequence+maxSequenceLead
	if query.MinPartCount > 0 {
		isListed, isTooFar = p.ComparePart(timeline.PartPosition{Sequence: minSequence, Index: query.MinPartCount - 1})
	}
	switch isEmpty := position.NextSequence == position.FirstSequence; {
	case isEmpty && minSequence < 0: // Players need one complete segment.
		return nil, nil, nil
	case !isEmpty && isListed || position.IsEnded:
		return c.playlists.RenderPlaylist(p), nil, nil
	case isTooFar:
		return nil, nil, ErrSequenceTooLarge
	}
	return nil, c.getChanged(query.Rendition), nil
}

// FindSource returns what is saved of one index of a broadcast.
func (c Confirmation) FindSource(ctx context.Context, id channel.ID, broadcast string, index int64) (timeline.SavedSource, error) {
	s, state, err := c.manager.lockChannel(ctx, id, c.lockShard)
	if err != nil {
		return timeline.SavedSource{}, err
	}
	defer s.mutex.Unlock()
	if state != nil {
		return state.log.FindSource(broadcast, index)
	}
	return timeline.SavedSource{}, nil
}
