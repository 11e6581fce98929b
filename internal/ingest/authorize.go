package ingest

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

// publisher is an authenticated request or connection.
type publisher struct {
	channel   channel.Channel
	arrivedAt time.Time // Only for HTTP.
}

func (s *Service) admitBroadcast(ctx context.Context, p publisher, isStream bool, segmentSize int) error {
	if s.options.AdmitBroadcast == nil {
		return nil
	}
	if err := s.options.AdmitBroadcast(ctx, p.channel, isStream, segmentSize); err != nil {
		return &statusError{http.StatusServiceUnavailable, err}
	}
	return nil
}

func (s *Service) admitResumption(ctx context.Context, p publisher, u *upload, segmentSize int) error {
	if s.options.AdmitResumption == nil {
		return nil
	}
	if u.isChunk() {
		segmentSize = -1
	}
	if err := s.options.AdmitResumption(ctx, p.channel, u.source.Broadcast, u.source.Index, segmentSize); err != nil {
		return &statusError{http.StatusServiceUnavailable, err}
	}
	return nil
}

// reauthenticate checks that the publisher's stream key still belongs to the same channel, which has been enabled ever since.
func (s *Service) reauthenticate(ctx context.Context, p publisher) error {
	current, err := s.options.Registry.FindChannel(ctx, p.channel.Name)
	switch {
	case err != nil:
		return err
	case current.KeyHash != p.channel.KeyHash:
		return fmt.Errorf("stream key was changed: %w", channel.ErrInvalidKey)
	case current.ID != p.channel.ID:
		return fmt.Errorf("channel was created again: %w", channel.ErrGone)
	case current.BanEndRevision > p.channel.BanEndRevision:
		return fmt.Errorf("channel was banned since the publisher connected: %w", channel.ErrGone)
	}
	return nil
}

// appendSource commits a stored segment. Its bytes may have arrived long after the publisher's
// authentication, so the stream key is checked again, and once more by the owner.
func (s *Service) appendSource(ctx context.Context, p publisher, source timeline.Source) (timeline.Receipt, error) {
	if err := s.reauthenticate(ctx, p); err != nil {
		return timeline.Receipt{}, err
	}
	source.KeyID = p.channel.GetKeyID()
	return s.options.Router.AppendSource(ctx, source)
}
