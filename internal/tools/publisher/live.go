package publisher

import (
	"context"
	"fmt"
	"io"
	"time"
)

// stopTimeout bounds the uploads of RunLive after its context has ended.
const stopTimeout = attemptTimeout

// RunLive is Run for MPEG-TS that cannot be read again, such as a pipe. When ctx ends, it stops
// reading and uploads the frames that it has read. It fails unless they are saved within stopTimeout.
func (p *Publisher) RunLive(ctx context.Context, reader io.Reader) error {
	uploadContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(stopTimeout, func() { cancel(fmt.Errorf("not saved within %v of the stop", stopTimeout)) })
	})()
	source, err := p.NewStreamSource(uploadContext, cancellableReader{ctx, reader}, nil)
	if err != nil {
		return err
	}
	return p.endAfter(ctx, p.publishPaced(ctx, uploadContext, source))
}

// cancellableReader returns ErrStopped when ctx ends, even from a read of a blocking pipe or terminal, which Close
// does not interrupt. The abandoned read may still write to its buffer, which must not be used again.
type cancellableReader struct {
	ctx    context.Context
	reader io.Reader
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
		return count, err
	case <-r.ctx.Done():
		return 0, ErrStopped
	}
}
