package admission

import (
	"context"
	"errors"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// offlineShare of the cores is the most that requests for offline channels get. The viewers of a broadcast
	// that is refused or reconnects keep asking, so these requests peak when the server has the least room.
	offlineShare = 0.05
	// maxOfflineWait also limits the rate of a client that asks again at once after a refusal.
	maxOfflineWait = media.TargetDuration
)

var errOfflineRate = errors.New("server has its limit of requests for offline channels")

func newOfflineLimiter(cores float64) *rate.Limiter {
	requestRate := offlineShare * cores / (requestTokens * tokenTime).Seconds()
	return rate.NewLimiter(rate.Limit(requestRate), max(maxBurst/requestTokens, int(requestRate)))
}

// WaitWhileOffline returns when a request for a channel's playlist may proceed: as soon as isLive
// reports true, or within the rate for offline channels. No other request waits behind it.
func (p *Pacer) WaitWhileOffline(ctx context.Context, isLive func() bool) error {
	return waitUntil(ctx, maxOfflineWait, errOfflineRate, func() bool { return isLive() || p.offlineLimiter.Allow() })
}
