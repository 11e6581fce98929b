package ingest

import (
	"context"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// findEndTicks returns the 33-bit DTS at which a channel's playlists end, for a new broadcast to
// continue from. FFmpeg and the players built on it ignore EXT-X-DISCONTINUITY, and mpv freezes for
// as long as timestamps have gone back.
func (s *Service) findEndTicks(ctx context.Context, id channel.ID) (ticks int64, exists bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	description, err := s.options.Router.DescribeChannel(ctx, id)
	return description.EndTicks, err == nil && len(description.Segments) > 0, err
}

// findStartTicks ignores an error, so that a stream starts also without the owner's answer.
func (s *session) findStartTicks() (ticks int64, exists bool) {
	s.isBlocked.Store(true)
	defer s.isBlocked.Store(false)
	ticks, exists, _ = s.service.findEndTicks(s.saveContext, s.channel.ID)
	return ticks, exists
}

// getTimeline serves publishers of numbered segments, whose timestamps are stored unchanged.
func (s *Service) getTimeline(w http.ResponseWriter, r *http.Request, p publisher) error {
	ticks, exists, err := s.findEndTicks(r.Context(), p.channel.ID)
	if err != nil {
		return err
	}
	var timeline struct {
		EndTicks *int64 `json:"end_ticks,omitempty"`
	}
	if exists {
		timeline.EndTicks = &ticks
	}
	httpapi.WriteJSON(w, http.StatusOK, timeline)
	return nil
}
