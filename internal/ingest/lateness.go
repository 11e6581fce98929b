package ingest

import (
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// sourceDeadline is the promised time from a segment's first upload attempt to its listing.
	sourceDeadline = 2 * media.TargetDuration
	// failureLifetime is how long a failed attempt is remembered. Another server may have saved its segment.
	failureLifetime = timing.Housekeeping
)

// uploadAttempt is one request for a numbered segment.
type uploadAttempt struct {
	path      string
	arrivedAt time.Time
}

// failedAttempts holds, for each channel, the first failed attempt for the segment that failed last.
type failedAttempts struct {
	mutex     sync.Mutex
	byChannel map[channel.ID]uploadAttempt
	prunedAt  time.Time
}

// recordAttempt returns the arrival of the first failed attempt for the same segment, or else that of attempt.
func (f *failedAttempts) recordAttempt(id channel.ID, attempt uploadAttempt, hasFailed bool) time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.prunedAt) > failureLifetime {
		f.prunedAt = time.Now()
		maps.DeleteFunc(f.byChannel, func(_ channel.ID, first uploadAttempt) bool { return time.Since(first.arrivedAt) > failureLifetime })
	}
	if first := f.byChannel[id]; first.path == attempt.path && !first.arrivedAt.After(attempt.arrivedAt) {
		return first.arrivedAt
	}
	if hasFailed {
		f.byChannel[id] = attempt
	}
	return attempt.arrivedAt
}

// measureLateness counts an attempt that shows its segment to be late: the publisher still sends it after
// sourceDeadline, or this attempt has only then saved it. Each attempt may be quick, and the one that
// succeeds may be another server's, so the duration of saves does not show this.
func (s *Service) measureLateness(r *http.Request, p publisher, status int) {
	attempt := uploadAttempt{strings.TrimSuffix(r.URL.Path, ".ts"), p.arrivedAt}
	if strings.HasSuffix(attempt.path, "/0") {
		return // A broadcast that is refused admission has no deadline.
	}
	firstArrival := s.failures.recordAttempt(p.channel.ID, attempt, status == http.StatusServiceUnavailable)
	unsavedAt := p.arrivedAt
	if status == http.StatusCreated && firstArrival.Before(p.arrivedAt) {
		unsavedAt = time.Now()
	}
	if unsavedAt.Sub(firstArrival) > sourceDeadline {
		s.metrics.lateAttempts.Inc()
	}
}
