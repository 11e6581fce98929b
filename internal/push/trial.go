package push

import (
	"context"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// trialDuration is long enough for a handshake and TCP's slow start.
	trialDuration = media.TargetDuration / 2
	// trialInterval limits trials to 5% of a narrow uplink.
	trialInterval = 10 * (trialDuration + progressTimeout)
)

// trial is an upload beside one that is slower than real time. Only that shows whether the server's link is
// the bottleneck, or the publisher's.
type trial struct {
	body, original *bodyReader
	startSize      int // What original had delivered at the start.
	startTime      time.Time
	cancel         context.CancelFunc
}

func (t *trial) isDue(original *bodyReader) bool {
	elapsed, delivered := time.Since(original.startTime), original.getDeliveredSize()
	return time.Since(t.startTime) >= trialInterval && elapsed >= trialDuration &&
		float64(delivered) < float64(original.size)*min(1, elapsed.Seconds()/media.TargetDuration.Seconds())
}

// finishIfDue cancels the trial after trialDuration, unless it has been twice as fast as the original.
func (t *trial) finishIfDue() {
	if t.body == nil || time.Since(t.startTime) < trialDuration {
		return
	}
	if t.body.getDeliveredSize() < min(t.body.size, 2*(t.original.getDeliveredSize()-t.startSize)) {
		t.cancel()
	}
	*t = trial{startTime: t.startTime}
}
