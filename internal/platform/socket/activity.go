package socket

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// minIdleDuration is the shortest silence of a connection that may hide a relevant delay.
	minIdleDuration = timing.Failure / 2
	// burstDuration is how long the requests that TCP retransmits on one HTTP/2 connection may take to arrive.
	burstDuration = timing.Failure
)

// activity is what a connection's past tells about the age of its next request.
type activity struct {
	mutex    sync.Mutex
	activeAt time.Time // Of the accept, or of the last recorded request.
	// The bounds of the last silence of at least minIdleDuration.
	idleStart, idleEnd time.Time
}

type activityKey struct{}

func trackActivity(ctx context.Context) context.Context {
	return context.WithValue(ctx, activityKey{}, &activity{activeAt: time.Now()})
}

// RecordRequest notes that r has arrived, and returns an instant before which it was not sent. TCP
// retransmits a request long after a partition has ended, even if its client has closed the connection.
func RecordRequest(r *http.Request) (sentAfter time.Time) {
	a, isTracked := r.Context().Value(activityKey{}).(*activity)
	if !isTracked {
		return time.Now()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sentAfter, a.activeAt = a.activeAt, time.Now()
	if r.ProtoMajor > 1 && a.activeAt.Sub(a.idleEnd) < burstDuration {
		return a.idleStart // It need not have waited for the previous request's response.
	}
	if a.activeAt.Sub(sentAfter) >= minIdleDuration {
		a.idleStart, a.idleEnd = sentAfter, a.activeAt
	}
	return sentAfter
}
