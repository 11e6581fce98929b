// Package transfer times out the archive's uploads and downloads by their silence. A limit on their duration would
// make transfers that share a narrow link restart each other for ever (journal/archive-transfers.md).
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// minCommitRate, in bytes per second, extends the silence after the last byte, in which the receiver makes the file durable.
const minCommitRate = 1 << 20

// ErrSilent is wrapped by the error of a transfer that has stopped progressing.
var ErrSilent = errors.New("no progress")

var errRevoked = errors.New("content was read after its transfer had ended")

// lentContent counts what is read of source. A transport may go on reading a request's body after the call has returned.
type lentContent struct {
	readSize atomic.Int64
	mutex    sync.Mutex
	source   io.ReaderAt // Nil once revoked.
}

func (c *lentContent) ReadAt(buffer []byte, offset int64) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.source == nil {
		return 0, errRevoked
	}
	count, err := c.source.ReadAt(buffer, offset)
	c.readSize.Add(int64(count))
	return count, err
}

func (c *lentContent) revoke() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.source = nil
}

// Send calls send with a reader of content, and ends its context after timeout without progress. Progress is a
// read, or an acknowledged packet of an HTTP/1.1 request with that context: a socket buffers megabytes.
// Content is not read after Send has returned.
func Send(ctx context.Context, content *io.SectionReader, timeout time.Duration, send func(ctx context.Context, body io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lent := &lentContent{source: content}
	defer lent.revoke()
	var conn atomic.Pointer[net.Conn]
	go func() {
		progressAt, readSize, packetCount := monotonic.Now(), int64(0), uint32(0)
		monotonic.Repeat(ctx, timing.Report, func() {
			previousSize, previousCount := readSize, packetCount
			if conn := conn.Load(); conn != nil {
				packetCount, _ = socket.MeasureDelivery(*conn)
			}
			if readSize = lent.readSize.Load(); readSize != previousSize || packetCount != previousCount {
				progressAt = monotonic.Now()
			}
			limit := timeout
			if readSize >= content.Size() {
				limit += time.Duration(readSize) * time.Second / minCommitRate
			}
			if monotonic.Now()-progressAt >= limit {
				cancel(fmt.Errorf("%w for %v", ErrSilent, limit.Round(time.Second)))
			}
		})
	}()
	traceCtx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn.Store(&info.Conn) }})
	// The body is not seekable, so no library repeats the request while its former attempt still reads.
	return replaceCancellation(ctx, send(traceCtx, struct{ io.Reader }{io.NewSectionReader(lent, 0, content.Size())}))
}

func replaceCancellation(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && !errors.Is(err, io.EOF) && errors.Is(cause, ErrSilent) {
		return cause
	}
	return err
}

// download ends its request when a read times out, or when it is closed.
type download struct {
	io.ReadCloser
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

// Receive calls open, and ends its context if that or one read of its body takes timeout. The time between two reads does not count.
func Receive(ctx context.Context, timeout time.Duration, open func(context.Context) (io.ReadCloser, int64, error)) (io.ReadCloser, int64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w for %v", ErrSilent, timeout)) })
	body, size, err := open(ctx)
	if timer.Stop(); err != nil {
		defer cancel(nil)
		return nil, 0, replaceCancellation(ctx, err)
	}
	return &download{body, ctx, cancel, timer, timeout}, size, nil
}

func (d *download) Read(buffer []byte) (int, error) {
	d.timer.Reset(d.timeout)
	defer d.timer.Stop()
	count, err := d.ReadCloser.Read(buffer)
	return count, replaceCancellation(d.ctx, err)
}

func (d *download) Close() error {
	defer d.cancel(nil)
	return d.ReadCloser.Close()
}
