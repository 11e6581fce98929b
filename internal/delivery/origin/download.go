package origin

import (
	"context"
	"errors"
	"net/http"
	"time"
)

const (
	// downloadBytes is what a download from the archive holds: a verified block, the spool's chunk or the
	// connection to the bucket, and the buffer of the copy.
	downloadBytes = 320 << 10
	// minTransferRate is in bytes per second. A download that keeps it is never interrupted for another.
	minTransferRate = 64 << 10
	progressBytes   = minTransferRate * int(slowTransferAge/time.Millisecond) / 1000
)

var errInterrupted = errors.New("response was too slow, and its memory was needed for another")

// download writes the response to a request for a recording or a clip, whose memory counts in a transferSet.
type download struct {
	http.ResponseWriter
	ctx    context.Context
	cancel context.CancelCauseFunc

	held         *transfer // May be nil.
	writtenBytes int       // Since the age of held was reset.
}

// newDownload also returns the context for the reads, which an interruption ends. The caller calls end after its response.
func newDownload(w http.ResponseWriter, r *http.Request) (*download, context.Context) {
	ctx, cancel := context.WithCancelCause(r.Context())
	return &download{ResponseWriter: w, ctx: ctx, cancel: cancel}, ctx
}

func (d *download) interrupt() {
	d.cancel(errInterrupted)
	_ = http.NewResponseController(d.ResponseWriter).SetWriteDeadline(time.Now()) // It fails only on a closed connection.
}

func (d *download) reserveBuffers(set *transferSet) (err error) {
	d.held, err = set.add(contentKey{}, downloadBytes, d.interrupt)
	return err
}

// holdGenerated replaces the reserved buffers by the result of job.
func (d *download) holdGenerated(ctx context.Context, set *transferSet, job generation) (_ []byte, err error) {
	d.releaseMemory()
	if d.held, err = set.addGenerated(job, d.interrupt); err != nil {
		return nil, err
	}
	return d.held.waitForContent(ctx)
}

func (d *download) releaseMemory() {
	if d.held != nil {
		d.held.end()
	}
}

func (d *download) end() {
	d.releaseMemory()
	d.cancel(nil)
}

// Write reports its progress to the transferSet.
func (d *download) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		if errors.Is(context.Cause(d.ctx), errInterrupted) { // A later deadline may have replaced that of interrupt.
			return count, errInterrupted
		}
		var written int
		written, err = d.ResponseWriter.Write(data[count:min(len(data), count+progressBytes-d.writtenBytes)])
		count += written
		if d.writtenBytes += written; d.writtenBytes == progressBytes {
			d.writtenBytes = 0
			d.held.resetAge()
		}
	}
	return count, err
}

// Unwrap serves http.ResponseController.
func (d *download) Unwrap() http.ResponseWriter { return d.ResponseWriter }
