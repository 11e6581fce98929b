package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	maxConcurrentRequests = 64
	minRetryDelay         = timing.Failure
	maxRetryDelay         = timing.Housekeeping
	maxDeleteBatchSize    = 100
)

type pendingEvent struct {
	channel.Event
	entry kv.Entry
	// pendingSince is on this process's clock, because Event.Time comes from another machine's.
	pendingSince time.Time
}

// outbox is the delivery state of one term as controller.
type outbox struct {
	*Sender
	group        sync.WaitGroup
	requestSlots *semaphore.Weighted
	failureLog   rate.Sometimes
	// finishedKeys is deleted in order, so a successor never finds an event without the later ones of its channel.
	finishedKeys chan string
	checkpoints  []checkpoint // Of the previous controller.

	mutex        sync.Mutex
	storedEvents map[string]pendingEvent // By key.
	// queues has an entry, by channel name, exactly while a goroutine serves that channel.
	queues map[string][]pendingEvent
}

func newOutbox(sender *Sender) *outbox {
	return &outbox{
		Sender:       sender,
		requestSlots: semaphore.NewWeighted(maxConcurrentRequests),
		failureLog:   rate.Sometimes{Interval: timing.Session},
		finishedKeys: make(chan string, maxDeleteBatchSize),
		storedEvents: map[string]pendingEvent{},
		queues:       map[string][]pendingEvent{},
	}
}

func (o *outbox) run(ctx context.Context) {
	o.loadAges(ctx)
	saveInterval := max(minRetryDelay, o.options.GetSettings().MaxAge/checkpointCount)
	o.group.Go(func() { monotonic.Repeat(ctx, saveInterval, func() { o.saveAges(ctx, saveInterval) }) })
	o.group.Go(func() { o.deleteFinishedEvents(ctx) })
	o.options.Store.Watch(ctx, channel.EventKeyPrefix, func(change kv.Change) { o.applyChange(ctx, change) })
	o.group.Wait()
}

func (o *outbox) applyChange(ctx context.Context, change kv.Change) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var added []pendingEvent
	present := map[string]bool{}
	for _, entry := range change.Entries {
		if present[entry.Key] = true; entry.Revision == 0 {
			delete(o.storedEvents, entry.Key)
		} else if _, isKnown := o.storedEvents[entry.Key]; !isKnown {
			o.storedEvents[entry.Key] = pendingEvent{entry: entry, pendingSince: time.Now().Add(-o.findAge(entry.Revision))}
			added = append(added, o.storedEvents[entry.Key])
		}
	}
	if change.IsSnapshot {
		maps.DeleteFunc(o.storedEvents, func(key string, _ pendingEvent) bool { return !present[key] })
	}
	o.backlog.Set(float64(len(o.storedEvents)))
	// The revision also orders the events of a deleted channel and of its successor with the same name.
	slices.SortFunc(added, func(a, b pendingEvent) int {
		return cmp.Or(cmp.Compare(a.entry.Revision, b.entry.Revision), cmp.Compare(a.entry.Key, b.entry.Key))
	})
	for _, event := range added {
		if err := json.Unmarshal(event.entry.Value, &event.Event); err != nil {
			o.options.Logger.Error("webhook event is malformed", "key", event.entry.Key, "error", err)
			event.pendingSince = time.Time{}
		}
		queue, isServed := o.queues[event.Channel]
		o.queues[event.Channel] = append(queue, event)
		if !isServed {
			o.group.Go(func() { o.serveChannel(ctx, event.Channel) })
		}
	}
}

func (o *outbox) takeEvent(channelName string) (event pendingEvent, found bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	queue := o.queues[channelName]
	if len(queue) == 0 {
		delete(o.queues, channelName)
		return event, false
	}
	o.queues[channelName] = queue[1:]
	return queue[0], true
}

func (o *outbox) isStored(key string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, isStored := o.storedEvents[key]
	return isStored
}

func (o *outbox) serveChannel(ctx context.Context, channelName string) {
	for {
		event, found := o.takeEvent(channelName)
		if !found || o.deliverEvent(ctx, event) != nil {
			return
		}
		select {
		case o.finishedKeys <- event.entry.Key:
		case <-ctx.Done():
			return
		}
	}
}

// deliverEvent returns nil once the event is delivered, expired, or deleted by another controller.
func (o *outbox) deliverEvent(ctx context.Context, event pendingEvent) error {
	for attemptIndex, delay := uint64(0), minRetryDelay; ; attemptIndex, delay = attemptIndex+1, min(2*delay, maxRetryDelay) {
		if err := o.requestSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		isFinished := o.attemptDelivery(ctx, event, attemptIndex)
		o.requestSlots.Release(1)
		if isFinished {
			return nil
		}
		waitForRetry(ctx, delay)
	}
}

func (o *outbox) attemptDelivery(ctx context.Context, event pendingEvent, attemptIndex uint64) (isFinished bool) {
	if !o.isStored(event.entry.Key) {
		return true
	}
	if time.Since(event.pendingSince) > o.options.GetSettings().MaxAge {
		o.expired.Inc()
		o.options.Logger.Error("webhook event discarded", "id", event.ID, "type", event.Type, "channel", event.Channel, "max_age", o.options.GetSettings().MaxAge)
		return true
	}
	err := o.sendEvent(ctx, event.ID, event.entry.Value, attemptIndex)
	if err == nil {
		o.attempts.WithLabelValues("delivered").Inc()
	} else if ctx.Err() == nil {
		o.attempts.WithLabelValues("failed").Inc()
		o.failureLog.Do(func() { o.options.Logger.Warn("webhook delivery failed; retrying", "id", event.ID, "error", err) })
	}
	return err == nil
}

func (o *outbox) deleteFinishedEvents(ctx context.Context) {
	for {
		var transaction kv.Transaction
		select {
		case key := <-o.finishedKeys:
			transaction.Deletes = []kv.Range{{Start: key}}
		case <-ctx.Done():
			return
		}
		for len(o.finishedKeys) > 0 && len(transaction.Deletes) < maxDeleteBatchSize {
			transaction.Deletes = append(transaction.Deletes, kv.Range{Start: <-o.finishedKeys})
		}
		// Keys are never reused, so a delete needs no condition.
		for ctx.Err() == nil {
			if _, _, err := o.options.Store.Commit(ctx, transaction); err == nil {
				break
			}
			waitForRetry(ctx, minRetryDelay)
		}
	}
}

// waitForRetry waits for a random time between half of delay and delay, or until ctx ends.
func waitForRetry(ctx context.Context, delay time.Duration) {
	monotonic.Sleep(ctx, delay/2+rand.N(delay/2))
}
