package admission

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// offlineShare of the cores is the most that requests for offline channels get. The viewers of a broadcast
	// that is refused or reconnects keep asking, so these requests peak when the server has the least room.
	offlineShare = 0.05
	// maxOfflineWait also limits the rate of a client that asks again at once after a refusal.
	maxOfflineWait  = media.TargetDuration
	minOfflineBurst = 256
)

var errOfflineRate = errors.New("server has its limit of requests for offline channels")

func newOfflineLimiter(cores float64) *rate.Limiter {
	requestRate := offlineShare * cores / requestCost.Seconds()
	return rate.NewLimiter(rate.Limit(requestRate), max(minOfflineBurst, int(requestRate)))
}

// WaitWhileOffline returns when a request for a channel's playlist may proceed: as soon as isLive
// reports true, or within the rate for offline channels. No other request waits behind it.
func (p *Pacer) WaitWhileOffline(ctx context.Context, isLive func() bool) error {
	for waitTime := time.Duration(0); !isLive() && !p.offlineLimiter.Allow(); waitTime += timing.Heartbeat {
		if waitTime >= maxOfflineWait {
			return errOfflineRate
		}
		if !monotonic.Sleep(ctx, timing.Heartbeat) {
			return context.Cause(ctx)
		}
	}
	return nil
}
