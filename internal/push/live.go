package push

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// stopTimeout bounds the uploads of RunLive after its context has ended.
const stopTimeout = attemptTimeout

// maxQueuedSegments bounds the memory of RunLive during an outage.
const maxQueuedSegments = 30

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
	needsParts := func() bool {
		if p.options.IsTakeover { // The playlists may have parts, whose viewers would stall at a first segment without them.
			prefetch.waitForAnswer(prefetchTimeout)
		}
		prefetch.waitForAnswer(firstKeyframeTimeout)
		return p.AcceptsParts()
	}
	source, err := newStreamSource(cancellableReader{readContext, reader, prefetch.startOnce}, nil, prefetch.findPrevious, needsParts)
	if err != nil {
		return err
	}
	queue := make(chan Segment, maxQueuedSegments)
	var readErr error // Set before queue is closed.
	tasks.Go(func() {
		defer close(queue)
		for paced := newPacedSource(readContext, source); readErr == nil; {
			var segment Segment
			if segment, readErr = paced.ReadSegment(); readErr == nil && (!segment.IsOpen || len(queue) == 0) {
				queue <- segment
			}
		}
	})
	var taken []Segment // From the queue, by replaceFirst.
	p.replaceFirst = func(first Segment) (Segment, error) {
		for {
			select {
			case segment, isOpen := <-queue:
				if !isOpen {
					return first, errStandbyEnded
				} else if segment.IsOpen {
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
		if segment, isOpen := <-queue; isOpen {
			<-prefetch.done
			return segment, nil
		}
		return Segment{}, readErr
	})
	stopReading()
	cancel(nil)
	for range queue { // Discards what a failure has left, so that the reader can end.
	}
	tasks.Wait()
	return p.endAfter(ctx, err)
}

// cancellableReader returns ErrStopped when ctx ends, even from a read of a blocking pipe or terminal, which Close
// does not interrupt. The abandoned read may still write to its buffer, which must not be used again.
type cancellableReader struct {
	ctx    context.Context
	reader io.Reader
	onRead func()
}

func (r cancellableReader) Read(buffer []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, ErrStopped
	}
	var count int
	result := make(chan error, 1)
	go func() {
		var err error
		count, err = r.reader.Read(buffer)
		result <- err
	}()
	select {
	case err := <-result:
		r.onRead()
		return count, err
	case <-r.ctx.Done():
		return 0, ErrStopped
	}
}
