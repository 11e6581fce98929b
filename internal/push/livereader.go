package push

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// liveReader returns ErrStopped when ctx ends, even from a read of a blocking pipe or terminal, which Close does not interrupt.
type liveReader struct {
	ctx    context.Context
	reader io.Reader
	onRead func()

	chunk   []byte          // The pending read writes to it.
	pending chan readResult // Nil between reads.
	unread  bytes.Buffer
	err     error // It follows unread.
}

type readResult struct {
	count int
	err   error
}

func newLiveReader(ctx context.Context, reader io.Reader, onRead func()) *liveReader {
	return &liveReader{ctx: ctx, reader: reader, onRead: onRead, chunk: make([]byte, readBufferSize)}
}

func (r *liveReader) Read(buffer []byte) (int, error) {
	if r.unread.Len() == 0 && r.err == nil {
		r.readChunk(nil)
	}
	if r.unread.Len() == 0 {
		return 0, r.err
	}
	return r.unread.Read(buffer)
}

// readAhead waits until done is closed or deadline has passed, and keeps the pipe empty meanwhile.
func (r *liveReader) readAhead(done <-chan struct{}, deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	select {
	case <-done:
		return
	default:
	}
	go func() {
		select {
		case <-done:
			cancel()
		case <-ctx.Done():
		}
	}()
	for ctx.Err() == nil && r.err == nil && r.unread.Len() < media.MaxSegmentSize {
		r.readChunk(ctx.Done())
	}
	<-ctx.Done()
}

// readChunk leaves its read pending if interrupt is closed first.
func (r *liveReader) readChunk(interrupt <-chan struct{}) {
	if r.ctx.Err() != nil {
		r.err = ErrStopped
		return
	}
	if r.pending == nil {
		pending := make(chan readResult, 1)
		r.pending = pending
		go func() {
			count, err := r.reader.Read(r.chunk)
			pending <- readResult{count, err}
		}()
	}
	select {
	case result := <-r.pending:
		r.onRead()
		r.unread.Write(r.chunk[:result.count])
		r.pending, r.err = nil, result.err
	case <-r.ctx.Done():
		r.err = ErrStopped
	case <-interrupt:
	}
}
