package shard

import (
	"context"
	"errors"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// PartQuery selects a part of a channel's source.
type PartQuery struct {
	Channel channel.ID
	Window  timeline.WindowID
	timeline.PartPosition
}

// CodeFields implements wire.Message.
func (q *PartQuery) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &q.Channel)
	wire.Int(c, &q.Window)
	wire.Int(c, &q.Sequence)
	wire.Int(c, &q.Index)
}

// FindPart returns where a part is stored, and waits for the part that a playlist hints at. A committed part never
// changes, so only its absence needs a confirmed epoch: a deposed owner lacks what its successor has listed.
func (m *Manager) FindPart(ctx context.Context, query PartQuery) (timeline.PartLocation, error) {
	location, err := waitForPart(ctx, query, m.lockShard)
	if !errors.Is(err, timeline.ErrPartNotFound) {
		return location, err
	}
	confirmation, err := m.Confirm(ctx)
	if err != nil {
		return location, err
	}
	return waitForPart(ctx, query, confirmation.lockShard)
}

func waitForPart(ctx context.Context, query PartQuery, lockShard func(channel.ID) (*shard, error)) (timeline.PartLocation, error) {
	for {
		s, err := lockShard(query.Channel)
		if err != nil {
			return timeline.PartLocation{}, err
		}
		location, changed, err := s.channels[query.Channel].findPart(query)
		s.mutex.Unlock()
		if changed == nil {
			return location, err
		}
		if err := s.wait(ctx, changed); err != nil {
			return timeline.PartLocation{}, err
		}
	}
}

// findPart returns the part, or a channel to wait on before trying again.
func (c *channelState) findPart(query PartQuery) (timeline.PartLocation, <-chan struct{}, error) {
	if c == nil || c.log.FindWindow(query.Window) == nil {
		return timeline.PartLocation{}, nil, timeline.ErrPartNotFound
	}
	location, err := c.log.FindWindow(query.Window).FindPart(query.PartPosition)
	if errors.Is(err, timeline.ErrPartPending) {
		return location, c.getChanged(timeline.SourceIndex), nil
	}
	return location, nil, err
}

// readPartPlaylist is readPlaylist for a playlist with parts. That is never held, since PART-HOLD-BACK gives players their buffer.
func (c *channelState) readPartPlaylist(query Query, minSequence int64) ([]byte, <-chan struct{}, error) {
	position := c.log.GetPosition(query.Rendition, query.View)
	isListed, isTooFar := minSequence < position.NextSequence, minSequence >= position.NextSequence+maxSequenceLead
	if query.MinPartCount > 0 {
		isListed, isTooFar = c.log.ComparePart(timeline.PartPosition{Sequence: minSequence, Index: query.MinPartCount - 1})
	}
	switch {
	case isListed || position.IsEnded:
		return c.playlists.RenderParts(c.log, query.View), nil, nil
	case isTooFar:
		return nil, nil, ErrSequenceTooLarge
	}
	return nil, c.getChanged(query.Rendition), nil
}

// FindSource returns what is saved of one index of a broadcast.
func (c Confirmation) FindSource(id channel.ID, broadcast string, index int64) (timeline.SavedSource, error) {
	s, err := c.lockShard(id)
	if err != nil {
		return timeline.SavedSource{}, err
	}
	defer s.mutex.Unlock()
	if state := s.channels[id]; state != nil {
		return state.log.FindSource(broadcast, index)
	}
	return timeline.SavedSource{}, nil
}
