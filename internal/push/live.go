package push

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
)

// stopTimeout bounds the uploads of RunLive after its context has ended.
const stopTimeout = attemptTimeout

const (
	// maxQueuedDuration of media bounds the memory of RunLive during an outage.
	maxQueuedDuration = 2 * time.Minute
	// minQueuedDuration is what a shorter segment counts for. The cluster saves none faster.
	minQueuedDuration = time.Second / 8
)

// segmentQueue holds maxQueuedDuration of segments.
type segmentQueue struct {
	segments chan Segment
	space    *semaphore.Weighted
}

func getQueueWeight(segment Segment) int64 { return int64(max(segment.Duration, minQueuedDuration)) }

func (q segmentQueue) addSegment(segment Segment) {
	_ = q.space.Acquire(context.Background(), getQueueWeight(segment)) // It fails only with its context.
	q.segments <- segment
}

// takeSegment waits for a segment. isOpen is false once the queue is closed and empty.
func (q segmentQueue) takeSegment() (segment Segment, isOpen bool) {
	if segment, isOpen = <-q.segments; isOpen {
		q.releaseSpace(segment)
	}
	return segment, isOpen
}

func (q segmentQueue) releaseSpace(taken Segment) { q.space.Release(getQueueWeight(taken)) }

var errStandbyEnded = errors.New("input ended while another publisher was live, so none of it was saved; use --takeover to replace that publisher")

// RunLive is Run for MPEG-TS that cannot be read again, such as a pipe. When ctx ends, it stops
// reading and uploads the frames that it has read. It fails unless they are saved within stopTimeout.
//
// Reading does not wait for requests, because a live input loses frames while its pipe is full.
// As a standby it keeps only the newest GOP.
func (p *Publisher) RunLive(ctx context.Context, reader io.Reader) error {
	uploadContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(stopTimeout, func() { cancel(fmt.Errorf("not saved within %v of the stop", stopTimeout)) })
	})()
	readContext, stopReading := context.WithCancel(ctx)
	defer stopReading()
	var tasks sync.WaitGroup
	prefetch := p.newTimelinePrefetch(uploadContext, &tasks)
	input := newLiveReader(readContext, reader, prefetch.startOnce)
	waitForAnswer := func(timeout time.Duration) { input.readAhead(prefetch.done, prefetch.startTime.Add(timeout)) }
	needsParts := func() bool {
		if p.options.IsTakeover { // The playlists may have parts, whose viewers would stall at a first segment without them.
			waitForAnswer(prefetchTimeout)
		}
		waitForAnswer(firstKeyframeTimeout)
		return p.AcceptsParts()
	}
	findPrevious := func() (segmenter.Previous, bool) {
		waitForAnswer(prefetchTimeout)
		return prefetch.getPrevious()
	}
	source, err := newStreamSource(input, nil, findPrevious, needsParts)
	if err != nil {
		return err
	}
	queue := segmentQueue{make(chan Segment, maxQueuedDuration/minQueuedDuration), semaphore.NewWeighted(int64(maxQueuedDuration))}
	var readErr error // Set before queue is closed.
	tasks.Go(func() {
		defer close(queue.segments)
		for paced := newPacedSource(readContext, source); readErr == nil; {
			var segment Segment
			if segment, readErr = paced.ReadSegment(); readErr == nil && (!segment.IsOpen || len(queue.segments) == 0) {
				queue.addSegment(segment)
			}
		}
	})
	var taken []Segment // From the queue, by replaceFirst.
	p.replaceFirst = func(first Segment) (Segment, error) {
		for {
			select {
			case segment, isOpen := <-queue.segments:
				if !isOpen {
					return first, errStandbyEnded
				} else if queue.releaseSpace(segment); segment.IsOpen {
					continue
				} else if taken = append(taken, segment); !segment.NeedsPreroll {
					first, taken = segment, nil
				}
			default:
				return first, nil
			}
		}
	}
	err = p.publishAll(uploadContext, func() (Segment, error) {
		if len(taken) > 0 {
			segment := taken[0]
			taken = taken[1:]
			return segment, nil
		}
		if segment, isOpen := queue.takeSegment(); isOpen {
			<-prefetch.done
			return segment, nil
		}
		return Segment{}, readErr
	})
	stopReading()
	cancel(nil)
	for segment := range queue.segments { // Discards what a failure has left, so that the reader can end.
		queue.releaseSpace(segment)
	}
	tasks.Wait()
	return p.endAfter(ctx, err)
}
