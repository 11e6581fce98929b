package worker

import (
	"cmp"
	"time"
)

// Totals sum the attempts that have ended.
type Totals struct {
	// AcceptedTime and DiscardedTime are the slot time of the attempts whose upload a server did, and did not, accept.
	AcceptedTime, DiscardedTime time.Duration
	// DecodedFrameCount counts the frames of their own segment that the accepted attempts decoded.
	DecodedFrameCount int64
}

// GetTotals returns the sums since New.
func (w *Worker) GetTotals() Totals {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.totals
}

func (t *Totals) addAttempt(a *attempt, isAccepted bool) {
	if a.encodeStart.IsZero() {
		return
	}
	request := a.grant.BuildRequest()
	slotTime := cmp.Or(a.encodeTime, time.Since(a.encodeStart)) * time.Duration(max(request.Threads, 1))
	if !isAccepted {
		t.DiscardedTime += slotTime
		return
	}
	t.AcceptedTime += slotTime
	t.DecodedFrameCount += int64(request.Info.FindDecodedFrames(request.Slice).Count())
}
