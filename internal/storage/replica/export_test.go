package replica

import (
	"context"
	"fmt"
	"time"
)

// WaitUntilReplicated returns once every local object has been seen on two eligible servers. On a
// server that the view shows as draining, this means that its disk is no longer needed.
func (r *Replica) WaitUntilReplicated(ctx context.Context) error {
	for {
		// Listing again includes the writes that were in progress when the drain began.
		deficitCount := len(r.repair.findDeficits(ctx, r.getTargets(), r.store.ListObjects()))
		if deficitCount == 0 && ctx.Err() == nil {
			return nil
		}
		select {
		case <-time.After(repairRetryInterval):
		case <-ctx.Done():
			return fmt.Errorf("%d objects are under-replicated: %w", max(deficitCount, int(r.repair.deficitCount.Load())), ctx.Err())
		}
	}
}

// CountLogEntries counts the copies in the local log. A repair that meets a write in progress adds a second one.
func (r *Replica) CountLogEntries() int { return len(r.store.ListObjects()) }

// CountGets counts the gets that the current streams have sent.
func (r *Replica) CountGets() (count int) {
	for _, t := range r.getTargets().ordered {
		if t.client != nil {
			stream := t.client.getStream(classRead)
			stream.mutex.Lock()
			count += int(stream.lastCallID)
			stream.mutex.Unlock()
		}
	}
	return count
}

// CountSurveyedObjects counts the objects that repair has asked other servers about.
func (r *Replica) CountSurveyedObjects() int { return int(r.repair.surveyedCount.Load()) }
