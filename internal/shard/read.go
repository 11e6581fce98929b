package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// minConfirmationInterval bounds the load that one server's viewers put on the store, whatever their number.
	minConfirmationInterval = 10 * time.Millisecond
	confirmationTimeout     = 2 * timing.Failure
	// maxConfirmationWait keeps a request from waiting for two reads of a slow store.
	maxConfirmationWait = timing.Poll
	// maxSequenceLead is how far past its last entry a client may ask a playlist to advance.
	maxSequenceLead = 2
)

// Reasons for not returning a playlist.
var (
	ErrOffline          = errors.New("channel is offline")
	ErrWindowExpired    = errors.New("broadcast has ended; load master.m3u8 for the current one")
	ErrSequenceTooLarge = errors.New("_HLS_msn is more than two segments ahead of the playlist, or _HLS_part more than 3 s")
)

var errConfirmedByCommit = errors.New("a commit has confirmed the epoch")

// Query selects a playlist.
type Query struct {
	Channel   channel.ID
	Rendition int // An index into the configured ladder, timeline.SourceIndex or timeline.MultivariantIndex.
	// Name replaces Rendition for a name that only a named ladder has. It is sent from format version 4.
	Name string
	View timeline.View
	// Window is 0 for the newest one. It is sent from format version 4, as is BanEndRevision.
	Window timeline.WindowID
	// BanEndRevision is that of the channel. The owner may not know it yet.
	BanEndRevision int64
	// MinPartCount is the _HLS_part of a blocking reload plus 1, or 0. It is sent from format version 4.
	MinPartCount int
}

// CodeFields implements wire.Message.
func (q *Query) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &q.Channel)
	wire.Int(c, &q.Rendition)
	wire.Int(c, &q.View)
	if c.Version() >= 4 {
		wire.Int(c, &q.Window)
		wire.Int(c, &q.BanEndRevision)
		wire.Int(c, &q.MinPartCount)
		wire.Bytes(c, &q.Name)
	}
}

// Confirmation proves which epochs were current at some instant after Confirm was called.
// Whatever an owner has applied in such an epoch includes everything that any client had seen before.
type Confirmation struct {
	manager *Manager
	epochs  []int64
}

// Confirm reads the epochs from the store. Concurrent calls share one read.
func (m *Manager) Confirm(ctx context.Context) (Confirmation, error) {
	epochs, err := m.confirmations.Do(ctx, struct{}{})
	return Confirmation{m, epochs}, err
}

// versionedEpochs are immutable, and were read at or after version of ownerVersionKey.
type versionedEpochs struct {
	epochs  []int64
	version int64
}

// readEpochs may run concurrently. If it replaces a newer cache entry, the next call lists the owners again.
func (m *Manager) readEpochs([]struct{}) ([][]int64, error) {
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	defer cancel()
	version, _, err := m.options.Store.Get(ctx, ownerVersionKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotOwner, err)
	}
	cached := m.cachedEpochs.Load()
	if cached == nil || version.Revision != cached.version {
		entries, _, err := m.options.Store.List(ctx, ownerPrefix)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotOwner, err)
		}
		epochs := make([]int64, MaxCount)
		for _, entry := range entries {
			index, err := decodeEntry(entry, ownerPrefix, new(ownerRecord))
			if err != nil {
				return nil, err
			}
			epochs[index] = entry.Revision
		}
		cached = &versionedEpochs{epochs, version.Revision}
		m.cachedEpochs.Store(cached)
	}
	return [][]int64{cached.epochs}, nil
}

// lockShard returns the channel's shard, locked, if its epoch is the confirmed one.
func (c Confirmation) lockShard(id channel.ID) (*shard, error) {
	s, err := c.manager.lockShard(id)
	if err == nil && s.epoch != c.epochs[s.index] {
		s.mutex.Unlock()
		return nil, ErrNotOwner
	}
	return s, err
}

// ReadPlaylist returns a playlist, which the caller must not modify. If minSequence is not negative,
// it waits until the playlist is ready, and a media playlist also lists that entry or a later one, or has
// ended. Otherwise a playlist that is not ready has no text.
func (c Confirmation) ReadPlaylist(ctx context.Context, query Query, minSequence int64) ([]byte, error) {
	text, _, err := c.manager.waitForPlaylist(ctx, query, minSequence, c.lockShard)
	return text, err
}

// ReadPlaylist is Confirm followed by Confirmation.ReadPlaylist. A request that has to wait usually
// needs no read of the store: the commit that ends the wait has compared the epoch. Otherwise the
// shard's next commit competes with the read, so that a slow read does not delay a listing.
func (m *Manager) ReadPlaylist(ctx context.Context, query Query, minSequence int64) ([]byte, error) {
	if minSequence < 0 {
		return m.readAfterConfirm(ctx, query, minSequence)
	}
	arrivedAt := m.options.Now()
	text, s, err := m.waitForPlaylist(ctx, query, minSequence, m.lockShard)
	if s == nil || s.getCommitSignal(arrivedAt) == nil {
		return text, err
	}
	readCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if s.waitForCommit(readCtx, arrivedAt) == nil {
			cancel(errConfirmedByCommit)
		}
	}()
	if confirmedText, readErr := m.readAfterConfirm(readCtx, query, minSequence); !errors.Is(readErr, errConfirmedByCommit) {
		return confirmedText, readErr
	}
	return text, err
}

func (m *Manager) readAfterConfirm(ctx context.Context, query Query, minSequence int64) ([]byte, error) {
	confirmation, err := m.Confirm(ctx)
	if err != nil {
		return nil, err
	}
	return confirmation.ReadPlaylist(ctx, query, minSequence)
}

// waitForCommit returns nil once the shard has applied a transaction that was sent after instant.
func (s *shard) waitForCommit(ctx context.Context, instant time.Duration) error {
	for signal := s.getCommitSignal(instant); signal != nil; signal = s.getCommitSignal(instant) {
		if err := s.wait(ctx, signal); err != nil {
			return err
		}
	}
	return nil
}

// getCommitSignal returns nil if the shard has applied a transaction that was sent after instant, and
// otherwise a channel that the next one closes.
func (s *shard) getCommitSignal(instant time.Duration) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.commitSentAt > instant {
		return nil
	}
	if s.committed == nil {
		s.committed = make(chan struct{})
	}
	return s.committed
}

func (s *shard) signalCommit() {
	if s.committed != nil {
		close(s.committed)
		s.committed = nil
	}
}

// waitForPlaylist also returns the shard whose state decided the result, or nil.
func (m *Manager) waitForPlaylist(
	ctx context.Context, query Query, minSequence int64, lockShard func(channel.ID) (*shard, error),
) ([]byte, *shard, error) {
	if query.Rendition < timeline.MultivariantIndex || query.Rendition >= len(m.options.Settings.Ladder) || query.View >= timeline.ViewCount ||
		query.Rendition == timeline.MultivariantIndex && query.Window != 0 {
		return nil, nil, fmt.Errorf("query %+v is out of range", query)
	}
	for {
		s, err := lockShard(query.Channel)
		if err != nil {
			return nil, nil, err
		}
		text, changed, err := func() ([]byte, <-chan struct{}, error) {
			defer s.mutex.Unlock()
			return m.readRendition(s.channels[query.Channel], query, minSequence, m.options.Now())
		}()
		if changed == nil {
			return text, s, err
		}
		if err := s.wait(ctx, changed); err != nil {
			return nil, nil, err
		}
	}
}

// readPlaylist returns the playlist, or a channel to wait on before trying again.
func (c *channelState) readPlaylist(query Query, minSequence int64, now time.Duration) ([]byte, <-chan struct{}, error) {
	switch window := c.findListedWindow(query.Window); {
	case c == nil || window == nil && c.log.IsOffline() || c.log.HasObjectBelow(query.BanEndRevision):
		return nil, nil, ErrOffline
	case window == nil || window.HasObjectBelow(query.BanEndRevision):
		return nil, nil, ErrWindowExpired
	case window != c.log:
		return hls.RenderMedia(window, query.Rendition, query.View), nil, nil
	}
	p := c.log.GetPartPlaylist(query.Rendition, query.Window)
	if p.View = query.View; p.HasParts() {
		return c.readPartPlaylist(p, query, minSequence)
	}
	switch isReady := p.IsReady(); {
	case !isReady && minSequence < 0:
		return nil, nil, nil
	case !isReady:
		return nil, c.getChanged(anyPlaylist), nil
	case query.Rendition == timeline.MultivariantIndex:
		return hls.RenderMultivariant(c.log, query.View), nil, nil
	}
	position := p.GetPosition()
	switch {
	case position.IsEnded || minSequence < 0 || query.View > timeline.ViewFilled || max(minSequence, position.FirstSequence) < position.NextSequence:
		c.log.RecordRead(query.View, now)
		return c.playlists.RenderPlaylist(p), nil, nil
	case minSequence >= position.NextSequence+maxSequenceLead:
		return nil, nil, ErrSequenceTooLarge
	case p.IsWithholding():
		return nil, c.getChanged(anyPlaylist), nil
	}
	return nil, c.getChanged(query.Rendition), nil
}

// DescribeChannel returns the channel's window.
func (c Confirmation) DescribeChannel(ctx context.Context, id channel.ID) (timeline.Description, error) {
	s, state, err := c.manager.lockChannel(ctx, id, c.lockShard)
	if err != nil {
		return timeline.Description{}, err
	}
	defer s.mutex.Unlock()
	if state != nil {
		description := state.log.Describe()
		description.Silence = state.log.GetSilence(c.manager.options.Now())
		description.Health = state.log.MeasureHealth(c.manager.options.Now())
		return description, nil
	}
	return timeline.Description{Segments: []timeline.SegmentDescription{}, CanNameParts: c.manager.GetFormatVersion() >= timeline.SessionVersion}, nil
}
