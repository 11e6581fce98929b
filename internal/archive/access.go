package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/origin"
)

// CheckAccess implements origin.Archive.
func (s *Service) CheckAccess(ctx context.Context, target channel.Channel, idText string) error {
	_, err := s.findViewerItem(ctx, &target, idText)
	return convertViewerError(err)
}

// findViewerItem returns an item that the viewer who sees target may play.
func (s *Service) findViewerItem(ctx context.Context, target *channel.Channel, idText string) (*catalog.Item, error) {
	var id recording.ID
	if err := id.UnmarshalText([]byte(idText)); err != nil {
		return nil, fmt.Errorf("%w: recording's %w", ErrNotFound, err)
	}
	item, err := s.findVisibleItem(ctx, target, id)
	switch {
	case err != nil:
		return nil, err
	case item.NeedsToken(target):
		return nil, origin.ErrSignedMedia
	}
	return item, nil
}

func convertViewerError(err error) error {
	if errors.Is(err, ErrNotFound) {
		return origin.NewNotFoundError(strings.TrimPrefix(err.Error(), ErrNotFound.Error()+": "))
	}
	return err
}

// describeSource returns the item that the selection is cut from. For the live window, that has only the selected segments.
func (s *selection) describeSource() *catalog.Item {
	source := *s.origin.item
	if source.ID == 0 {
		source.FirstRevision = recording.FindFirstRevision(s.origin.Pending[:s.FirstSequence-s.origin.FirstSequence+1])
	}
	return &source
}

// describeAccess returns item, or a copy, whose IsSigned holds also without the revisions of this cluster.
func (s *Service) describeAccess(item *catalog.Item) *catalog.Item {
	target, _ := s.options.Registry.GetChannel(item.Channel)
	if item.NeedsToken(&target) == item.IsSigned {
		return item
	}
	described := *item
	described.IsSigned = !item.IsSigned
	return &described
}
