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

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	maxConcurrentRequests = 64
	minRetryDelay         = timing.Failure
	maxRetryDelay         = timing.Housekeeping
	maxDeleteBatchSize    = 100
	// failurePause follows a failed request while other channels wait, so that an outage of the receiver costs at most 640 requests a second.
	failurePause = timing.Poll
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
	group      sync.WaitGroup
	failureLog rate.Sometimes
	// finishedKeys is deleted in order, so a successor never finds an event without the later ones of its channel.
	finishedKeys chan string
	checkpoints  []checkpoint // Of the previous controller.

	mutex        sync.Mutex
	storedEvents map[string]pendingEvent // By key.
	// queues has an entry, by channel name, exactly while that channel has an unfinished event.
	queues map[string]*eventQueue
	// ready has the channels that wait for one of the goroutines, those without a failure first.
	ready          priority.Queue[*eventQueue]
	goroutineCount int
}

// eventQueue holds the events of a channel in order. It takes no goroutine while it waits for a retry.
type eventQueue struct {
	channelName string
	events      []pendingEvent
	isScheduled bool // It is in outbox.ready, or a goroutine serves it.
	// These belong to the first event.
	failureCount uint64
	retryAt      time.Time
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
	o.mutex.Lock() // A timer that gets it later sees that ctx has ended.
	clear(o.queues)
	o.mutex.Unlock()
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
			queue = &eventQueue{channelName: event.Channel}
			o.queues[event.Channel] = queue
		}
		queue.events = append(queue.events, event)
		o.scheduleLocked(ctx, queue)
	}
}

func (o *outbox) scheduleLocked(ctx context.Context, queue *eventQueue) {
	if queue.isScheduled || len(queue.events) == 0 || ctx.Err() != nil {
		return
	}
	queue.isScheduled = true
	if o.ready.Push(priority.Level(min(queue.failureCount, 1)), queue); o.goroutineCount < maxConcurrentRequests {
		o.goroutineCount++
		o.group.Go(func() { o.serveReadyQueues(ctx) })
	}
}

// takeReadyQueue returns nil to a goroutine that must exit.
func (o *outbox) takeReadyQueue(ctx context.Context) (_ *eventQueue, first pendingEvent) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	item := o.ready.Peek()
	if item == nil || ctx.Err() != nil {
		o.goroutineCount--
		return nil, first
	}
	o.ready.Remove(item)
	return item.Value, item.Value.events[0]
}

func (o *outbox) serveReadyQueues(ctx context.Context) {
	for queue, event := o.takeReadyQueue(ctx); queue != nil; queue, event = o.takeReadyQueue(ctx) {
		isDue := !time.Now().Before(queue.retryAt) // Otherwise an event was added, which may supersede others.
		isFinished := isDue && o.attemptDelivery(ctx, event, queue.failureCount)
		if isDue && !isFinished {
			o.delayRetry(ctx, queue)
		}
		for keys := o.advanceQueue(ctx, queue, isFinished); len(keys) > 0; keys = o.advanceQueue(ctx, queue, false) {
			o.finishEvents(ctx, keys...)
		}
		if isDue && !isFinished && o.hasReadyQueues() {
			monotonic.Sleep(ctx, failurePause)
		}
	}
}

func (o *outbox) hasReadyQueues() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.ready.Peek() != nil
}

func (o *outbox) delayRetry(ctx context.Context, queue *eventQueue) {
	delay := addJitter(min(minRetryDelay<<min(queue.failureCount, 16), maxRetryDelay))
	queue.failureCount, queue.retryAt = queue.failureCount+1, time.Now().Add(delay)
	time.AfterFunc(delay, func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.scheduleLocked(ctx, queue)
	})
}

// advanceQueue returns the keys of the events that leave the queue: the first if it isFinished, and those that are superseded while
// it fails. Once there are none, it ends the caller's turn. So those keys are deleted before any later event of the channel.
func (o *outbox) advanceQueue(ctx context.Context, queue *eventQueue, isFinished bool) (keys []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !isFinished && queue.failureCount > 0 {
		keys, isFinished = queue.takeSuperseded()
	}
	if isFinished {
		keys, queue.events = append(keys, queue.events[0].entry.Key), queue.events[1:]
		queue.failureCount, queue.retryAt = 0, time.Time{}
	}
	if len(keys) > 0 {
		return keys
	}
	if queue.isScheduled = false; len(queue.events) == 0 {
		delete(o.queues, queue.channelName)
	} else if !time.Now().Before(queue.retryAt) {
		o.scheduleLocked(ctx, queue)
	}
	return nil
}

// takeSuperseded removes the superseded events behind the first, and reports whether that is superseded too.
func (q *eventQueue) takeSuperseded() (keys []string, isSuperseded bool) {
	var kept []pendingEvent
	isSupersededByKept := func(event pendingEvent) bool {
		return slices.ContainsFunc(kept, func(later pendingEvent) bool { return supersedes(later.Type, event.Type) })
	}
	for _, event := range slices.Backward(q.events[1:]) {
		if strings.HasPrefix(event.Type, "publisher.") && isSupersededByKept(event) {
			keys = append(keys, event.entry.Key)
		} else {
			kept = append(kept, event)
		}
	}
	slices.Reverse(kept)
	q.events = append(q.events[:1], kept...)
	return keys, isSupersededByKept(q.events[0])
}

func (o *outbox) finishEvents(ctx context.Context, keys ...string) {
	for _, key := range keys {
		select {
		case o.finishedKeys <- key:
		case <-ctx.Done():
			return
		}
	}
}

func (o *outbox) isStored(key string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, isStored := o.storedEvents[key]
	return isStored
}

// attemptDelivery reports whether the event is delivered, expired, or deleted by another controller.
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
