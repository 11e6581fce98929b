package admission

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// Viewers always get guaranteedWriteShare of the rate at which the server writes, and minByteRate.
	// A CDN that reads each object once needs half of that rate.
	guaranteedWriteShare = 0.75
	minByteRate          = 1 << 20
	// Each sample multiplies the rate by one of these.
	decreaseFactor, increaseFactor = 0.8, 1.02
	burstSize                      = 4 << 20
	// maxLinkDelay is the wait beyond which a segment is refused, because its viewer would stall anyway.
	maxLinkDelay = media.TargetDuration
	// smoothingLength is the number of samples over which rates are smoothed.
	smoothingLength = 8
)

var errLinkSaturated = fmt.Errorf("server's link is saturated; the segment would wait for more than %v", maxLinkDelay)

// linkPacer bounds the bytes that viewers get while writes are slow, since both share the link.
type linkPacer struct {
	byteCount atomic.Int64                 // Since the last sample.
	limiter   atomic.Pointer[rate.Limiter] // Nil unless bytes are paced.
	// semaphore lets one request at a time wait in the limiter, whose reservations would outlast a decrease.
	semaphore chan struct{}

	// These belong to the caller of AddLinkSample.
	sendRate, writeRate float64 // Means, in bytes per second.
}

func (p *linkPacer) waitForBytes(ctx context.Context, size int) error {
	if limiter := p.limiter.Load(); limiter != nil && size > 0 {
		select {
		case p.semaphore <- struct{}{}:
			defer func() { <-p.semaphore }()
		case <-time.After(maxLinkDelay):
			return errLinkSaturated
		case <-ctx.Done():
			return ctx.Err()
		}
		for remaining := size; remaining > 0; remaining -= burstSize {
			if err := limiter.WaitN(ctx, min(remaining, burstSize)); err != nil {
				return err
			}
		}
	}
	p.byteCount.Add(int64(size))
	return nil
}

// AddLinkSample adapts the viewers' byte rate to Controller.IsCongested. writeRate is in bytes per second.
func (p *Pacer) AddLinkSample(elapsed time.Duration, isCongested bool, writeRate float64) {
	link := &p.link
	link.sendRate += (float64(link.byteCount.Swap(0))/elapsed.Seconds() - link.sendRate) / smoothingLength
	link.writeRate += (writeRate - link.writeRate) / smoothingLength
	minRate := max(minByteRate, guaranteedWriteShare*link.writeRate)
	switch limiter := link.limiter.Load(); {
	case limiter == nil:
		if isCongested && link.sendRate > minRate {
			link.limiter.Store(rate.NewLimiter(rate.Limit(link.sendRate), burstSize))
		}
	case isCongested:
		limiter.SetLimit(rate.Limit(max(minRate, float64(limiter.Limit())*decreaseFactor)))
	case link.sendRate < float64(limiter.Limit())/2 && limiter.Tokens() > 0:
		link.limiter.Store(nil)
	default:
		limiter.SetLimit(rate.Limit(max(minRate, float64(limiter.Limit())*increaseFactor)))
	}
}
