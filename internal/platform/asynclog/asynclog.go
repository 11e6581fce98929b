// Package asynclog keeps a log's output from blocking or ending the process that logs.
package asynclog

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// queueLength records may wait for the output. Further ones are dropped, and counted in a later record.
	queueLength  = 16 << 10
	flushTimeout = time.Second
)

// queue is the output of a slog handler, which writes each record with one call.
type queue struct {
	records      chan []byte // nil ends the queue.
	droppedCount atomic.Int64
}

func (q *queue) Write(record []byte) (int, error) {
	select {
	case q.records <- bytes.Clone(record):
	default:
		q.droppedCount.Add(1)
	}
	return len(record), nil
}

// Start returns a logger from newLogger that never waits for output. flush ends it, and waits at most a second for its records.
func Start(output io.Writer, newLogger func(io.Writer) *slog.Logger) (logger *slog.Logger, flush func()) {
	// Go ends a process whose standard error has lost its reader, unless it asks for this signal.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	q, done := &queue{records: make(chan []byte, queueLength)}, make(chan struct{})
	go func() {
		defer close(done)
		directLogger := newLogger(output)
		for record := <-q.records; record != nil; record = <-q.records {
			_, _ = output.Write(record) // There is nowhere to report an error.
			if count := q.droppedCount.Swap(0); count > 0 {
				directLogger.Error("log records were dropped because the output is too slow", "record_count", count)
			}
		}
	}()
	return newLogger(q), func() {
		go func() { q.records <- nil }()
		select {
		case <-done:
		case <-time.After(flushTimeout):
		}
	}
}
