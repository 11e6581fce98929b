package origin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// DownloadBytes is what a download from the archive holds: a verified block, the spool's chunk or the
	// connection to the bucket, and the buffer of the copy.
	DownloadBytes = 320 << 10
	// minTransferRate is in bytes per second. A download that keeps it is never interrupted for another.
	minTransferRate = 64 << 10
	progressBytes   = minTransferRate * int(slowTransferAge/time.Millisecond) / 1000
)

var errInterrupted = errors.New("response was too slow, and its memory was needed for another")

// download writes the response to a request for a recording, a clip or a thumbnail, whose memory counts in a transferSet.
type download struct {
	http.ResponseWriter
	pacer  Pacer
	ctx    context.Context
	cancel context.CancelCauseFunc

	held         *transfer // May be nil.
	writtenBytes int       // Since the age of held was reset.
	chargedBytes int       // What remains of those that waitToStart has charged to the link.
}

// newDownload also returns the context for the reads, which an interruption ends. The caller calls end after its response.
func (o *Origin) newDownload(w http.ResponseWriter, r *http.Request) (*download, context.Context) {
	ctx, cancel := context.WithCancelCause(r.Context())
	return &download{ResponseWriter: w, pacer: o.options.Pacer, ctx: ctx, cancel: cancel}, ctx
}

func (d *download) interrupt() {
	d.cancel(errInterrupted)
	_ = http.NewResponseController(d.ResponseWriter).SetWriteDeadline(time.Now()) // It fails only on a closed connection.
}

func (d *download) reserveMemory(set *transferSet, size int) (err error) {
	d.held, err = set.add(contentKey{}, size, d.interrupt)
	return err
}

// holdGenerated replaces the reserved memory by the result of job.
func (d *download) holdGenerated(ctx context.Context, set *transferSet, job generation) (_ []byte, err error) {
	d.releaseMemory()
	if d.held, err = set.addGenerated(job, d.interrupt); err != nil {
		return nil, err
	}
	return d.held.waitForContent(ctx)
}

// waitToStart takes the size of the response. Write paces what exceeds that of a segment.
func (d *download) waitToStart(size int64) error {
	d.chargedBytes = int(min(size, media.MaxSegmentSize))
	return d.pacer.Wait(d.ctx, d.chargedBytes)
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

// Write reports its progress to the transferSet, and takes another turn in the request queue after each progressBytes.
func (d *download) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		if errors.Is(context.Cause(d.ctx), errInterrupted) { // A later deadline may have replaced that of interrupt.
			return count, errInterrupted
		}
		if d.writtenBytes == progressBytes {
			d.held.resetAge()
			d.writtenBytes, d.chargedBytes = 0, d.chargedBytes-progressBytes
			d.pacer.WaitToContinue(d.ctx, progressBytes, d.chargedBytes > 0)
		}
		var written int
		written, err = d.ResponseWriter.Write(data[count:min(len(data), count+progressBytes-d.writtenBytes)])
		count, d.writtenBytes = count+written, d.writtenBytes+written
	}
	return count, err
}

// Unwrap serves http.ResponseController.
func (d *download) Unwrap() http.ResponseWriter { return d.ResponseWriter }
