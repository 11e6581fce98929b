package ingest

import (
	"context"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// UnknownRevision is what Options.GetArrivalRevision returns if a request may have waited unread.
const UnknownRevision = -1

var (
	errArrivalUnknown = newStatusError(http.StatusServiceUnavailable, "server has been cut off or paused, and starts no broadcast yet")
	errStartOutdated  = newStatusError(http.StatusServiceUnavailable, "first segment is too old to replace the channel's live broadcast; reconnect")
)

// publisher is an authenticated request or connection.
type publisher struct {
	channel   channel.Channel
	streamKey string
	arrivedAt time.Time // Only for HTTP.
	// arrivalRevision goes in the key of a broadcast's first segment. The owner compares it with that of
	// the current broadcast, so no delay after the arrival lets a broadcast replace a later one.
	arrivalRevision int64
}

func (s *Service) admitBroadcast(ctx context.Context, p publisher, isStream bool, segmentSize int) error {
	if p.arrivalRevision == UnknownRevision {
		return errArrivalUnknown
	}
	if s.options.AdmitBroadcast == nil {
		return nil
	}
	if err := s.options.AdmitBroadcast(ctx, p.channel, isStream, segmentSize); err != nil {
		return &statusError{http.StatusServiceUnavailable, err}
	}
	return nil
}

// renewObjectRevision lets a stream store its first segment again, after the owner has found it too
// old. The publisher may have reconnected elsewhere by now, so no other broadcast may be live.
func (s *session) renewObjectRevision(ctx context.Context) (int64, error) {
	revision := s.service.options.GetArrivalRevision()
	if revision == UnknownRevision {
		return 0, errArrivalUnknown
	}
	description, err := s.service.options.Router.DescribeChannel(ctx, s.channel.ID)
	if err != nil {
		return 0, err
	}
	if description.Live && description.Broadcast != s.broadcast {
		s.abort(errStartOutdated)
		return 0, errStartOutdated
	}
	return revision, nil
}
