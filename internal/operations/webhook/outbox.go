package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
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
	queues map[string]*eventQueue
}

// eventQueue holds the events of a channel that follow the one being delivered.
type eventQueue struct {
	events []pendingEvent
	added  chan struct{}
}

// supersedes reports whether a later event of a channel replaces an earlier one while its delivery fails. So a receiver that
// rejects the publisher's events gets the others in time, and refusals, which anybody can cause, do not accumulate.
func supersedes(laterType, earlierType string) bool {
	switch earlierType {
	case channel.EventRefused:
		return true
	case channel.EventStarving, channel.EventRecovered:
		return laterType != channel.EventRefused
	}
	return false
}

func newOutbox(sender *Sender) *outbox {
	return &outbox{
		Sender:       sender,
		requestSlots: semaphore.NewWeighted(maxConcurrentRequests),
		failureLog:   rate.Sometimes{Interval: timing.Session},
		finishedKeys: make(chan string, maxDeleteBatchSize),
		storedEvents: map[string]pendingEvent{},
		queues:       map[string]*eventQueue{},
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
		queue := o.queues[event.Channel]
		if queue == nil {
			queue = &eventQueue{added: make(chan struct{}, 1)}
			o.queues[event.Channel] = queue
			o.group.Go(func() { o.serveChannel(ctx, event.Channel, queue) })
		}
		queue.events = append(queue.events, event)
		notify.Send(queue.added)
	}
}

func (o *outbox) takeEvent(channelName string) (event pendingEvent, found bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	queue := o.queues[channelName]
	if len(queue.events) == 0 {
		delete(o.queues, channelName)
		return event, false
	}
	event, queue.events = queue.events[0], queue.events[1:]
	return event, true
}

// takeSuperseded removes the superseded events from the queue behind a failed one, and reports whether that is superseded too.
func (o *outbox) takeSuperseded(failed pendingEvent, queue *eventQueue) (keys []string, isSuperseded bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var kept []pendingEvent
	isSupersededByKept := func(event pendingEvent) bool {
		return slices.ContainsFunc(kept, func(later pendingEvent) bool { return supersedes(later.Type, event.Type) })
	}
	for _, event := range slices.Backward(queue.events) {
		if strings.HasPrefix(event.Type, "publisher.") && isSupersededByKept(event) {
			keys = append(keys, event.entry.Key)
		} else {
			kept = append(kept, event)
		}
	}
	slices.Reverse(kept)
	queue.events = kept
	return keys, isSupersededByKept(failed)
}

// finishEvents returns false if ctx ends first.
func (o *outbox) finishEvents(ctx context.Context, keys ...string) bool {
	for _, key := range keys {
		select {
		case o.finishedKeys <- key:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (o *outbox) isStored(key string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, isStored := o.storedEvents[key]
	return isStored
}

func (o *outbox) serveChannel(ctx context.Context, channelName string, queue *eventQueue) {
	for {
		event, found := o.takeEvent(channelName)
		if !found || o.deliverEvent(ctx, event, queue) != nil || !o.finishEvents(ctx, event.entry.Key) {
			return
		}
	}
}

// deliverEvent returns nil once the event is delivered, expired, superseded, or deleted by another controller.
func (o *outbox) deliverEvent(ctx context.Context, event pendingEvent, queue *eventQueue) error {
	for attemptIndex, delay := uint64(0), minRetryDelay; ; attemptIndex, delay = attemptIndex+1, min(2*delay, maxRetryDelay) {
		if err := o.requestSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		isFinished := o.attemptDelivery(ctx, event, attemptIndex)
		o.requestSlots.Release(1)
		if isFinished || o.waitUntilSuperseded(ctx, event, queue, addJitter(delay)) {
			return nil
		}
	}
}

// waitUntilSuperseded returns false after timeout, or when ctx ends.
func (o *outbox) waitUntilSuperseded(ctx context.Context, event pendingEvent, queue *eventQueue, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		keys, isSuperseded := o.takeSuperseded(event, queue)
		if o.finishEvents(ctx, keys...); isSuperseded {
			return true
		}
		select {
		case <-queue.added:
		case <-timer.C:
			return false
		case <-ctx.Done():
			return false
		}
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
			monotonic.Sleep(ctx, addJitter(minRetryDelay))
		}
	}
}

// addJitter returns a random time between half of delay and delay.
func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }
