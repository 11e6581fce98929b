package ingest

import (
	"io"
	"time"
)

const (
	// minWaitTime is the duration from which a read counts as having waited for data.
	minWaitTime = 500 * time.Microsecond
	// targetBatchSize is below TCP's initial receive window, so that a pause never throttles a sender.
	targetBatchSize = 48 << 10
	minBatchDelay   = time.Millisecond
	maxBatchDelay   = 100 * time.Millisecond
)

// batchingReader lets data collect in the socket between reads.
//
// A live stream arrives as about a hundred messages per second, and waking up for each costs more
// than all processing of its bytes (journal/ingest-cpu.md). Nothing needs a frame before its segment
// is complete, so after a read that had to wait, the next one is delayed until about targetBatchSize
// bytes will have arrived. That makes a segment at most maxBatchDelay late.
type batchingReader struct {
	reader    io.Reader
	delay     time.Duration // Starts at 0 and at most doubles, which keeps a handshake quick.
	batchSize int           // Bytes since the last delay.
	hasWaited bool
}

func (r *batchingReader) Read(buffer []byte) (int, error) {
	if r.hasWaited {
		factor := min(2, targetBatchSize/float64(r.batchSize+1))
		r.delay = min(maxBatchDelay, max(minBatchDelay, time.Duration(float64(r.delay)*factor)))
		r.batchSize = 0
		time.Sleep(r.delay)
	}
	startTime := time.Now()
	count, err := r.reader.Read(buffer)
	r.batchSize += count
	r.hasWaited = time.Since(startTime) >= minWaitTime
	return count, err
}
