package ingest

import (
	"context"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

// reauthenticate checks that the publisher's stream key still belongs to the same enabled channel.
func (s *Service) reauthenticate(ctx context.Context, p publisher) error {
	current, err := s.options.Registry.AuthenticatePublisher(ctx, p.channel.Name, p.streamKey)
	switch {
	case errors.Is(err, channel.ErrInvalidKey):
		return fmt.Errorf("stream key was changed: %w", err)
	case err == nil && current.ID != p.channel.ID:
		return fmt.Errorf("channel was created again: %w", channel.ErrGone)
	}
	return err
}

// appendSource commits a stored segment. Its bytes may have arrived long after the publisher's
// authentication, so the stream key is checked again.
func (s *Service) appendSource(ctx context.Context, p publisher, source timeline.Source) (timeline.Receipt, error) {
	if err := s.reauthenticate(ctx, p); err != nil {
		return timeline.Receipt{}, err
	}
	source.ArrivalRevision = min(source.ArrivalRevision, source.Object.Revision) // A future one would exclude every successor.
	return s.options.Router.AppendSource(ctx, source)
}
