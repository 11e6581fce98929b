package replica

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

const (
	// flushSize is the number of staged bytes that are worth a system call of their own.
	flushSize = 2 * maxRecordSize
	// An unencrypted payload of at least directSize bytes is sent without a copy.
	directSize = 16 << 10
)

// A sender holds a staging buffer only while it has frames, because a server has several per peer.
var stagingBuffers = sync.Pool{New: func() any { return new([]byte) }}

// sender is the outgoing half of a stream. Queueing never blocks, so a paused peer stalls no caller.
type sender struct {
	ready, becameBusy chan struct{}
	// discard, if set, is told of each frame that has waited for store.QueueTimeout and will not be sent.
	discard func(callID uint64)
	// deliveredAt is a monotonic time after which the peer has acknowledged a part of the socket's backlog.
	deliveredAt atomic.Int64

	mutex  sync.Mutex
	queue  priority.Queue[frame]
	closed bool
}

func newSender(discard func(callID uint64)) *sender {
	s := &sender{ready: make(chan struct{}, 1), becameBusy: make(chan struct{}, 1), discard: discard}
	s.deliveredAt.Store(int64(monotonic.Now()))
	return s
}

// sendFrame takes over the caller's reference to f.payload. It returns nil if the sender is closed.
func (s *sender) sendFrame(f frame) *priority.Item[frame] {
	if f.payload != nil {
		f.payloadSize = len(f.payload.Bytes())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		f.releasePayload()
		return nil
	}
	notify.Send(s.ready)
	return s.queue.Push(f.level, f)
}

// withdrawFrame reports whether the frame was still waiting.
func (s *sender) withdrawFrame(item *priority.Item[frame]) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if item == nil || !s.queue.Remove(item) {
		return false
	}
	item.Value.releasePayload()
	return true
}

// takeFrame returns nil if no frame waits.
func (s *sender) takeFrame() (next *frame) {
	var overdue []frame
	s.mutex.Lock()
	if s.discard != nil {
		overdue = s.queue.RemoveOlderThan(store.QueueTimeout)
	}
	if item := s.queue.Peek(); item != nil {
		s.queue.Remove(item)
		next = &item.Value
	}
	s.mutex.Unlock()
	for _, f := range overdue {
		f.releasePayload()
		if f.kind != kindCancel { // Its call has been sent, and gets a response.
			s.discard(f.callID)
		}
	}
	return next
}

// close discards the queued frames and all later ones.
func (s *sender) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for item := s.queue.Peek(); item != nil; item = s.queue.Peek() {
		s.queue.Remove(item)
		item.Value.releasePayload()
	}
	s.closed = true
}

// run writes the queued frames to conn until ctx ends or a write fails.
func (s *sender) run(ctx context.Context, conn link) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.watchDelivery(ctx, conn)
	for w := (frameWriter{conn: conn}); err == nil; {
		select {
		case <-s.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		staging := stagingBuffers.Get().(*[]byte)
		w.staged = (*staging)[:0]
		for err == nil {
			f := s.takeFrame()
			if f == nil {
				err = w.flush(nil)
				break
			}
			notify.Send(s.becameBusy)
			err = w.writeFrame(f)
			f.releasePayload()
		}
		*staging, w.staged = w.staged, nil
		stagingBuffers.Put(staging)
	}
	return err
}

// watchDelivery extends the write deadline while the socket's backlog drains. The kernel of a paused
// peer acknowledges at once and then not at all, so only progress between two samples with a backlog counts.
func (s *sender) watchDelivery(ctx context.Context, conn link) {
	var previousCount uint32
	var hadBacklog bool
	var sampledAt time.Duration
	repeatWhileBusy(ctx, s.becameBusy, streamTimeout/5, func() (isBusy, isDone bool) {
		count, hasBacklog := socket.MeasureDelivery(conn.Conn)
		if hadBacklog && hasBacklog && count != previousCount {
			s.deliveredAt.Store(int64(sampledAt))
			_ = conn.SetWriteDeadline(time.Now().Add(streamTimeout)) // The write reports a closed connection.
		}
		previousCount, hadBacklog, sampledAt = count, hasBacklog, monotonic.Now()
		return hasBacklog, false
	})
}

// repeatWhileBusy calls step after every interval, until ctx ends or step is done. Once step is not busy, it
// waits for becameBusy. So a server's idle streams, of which it has several per peer, cause no wake-up.
func repeatWhileBusy(ctx context.Context, becameBusy <-chan struct{}, interval time.Duration, step func() (isBusy, isDone bool)) {
	for isBusy, isDone := false, false; !isDone; isBusy, isDone = step() {
		if !isBusy {
			select {
			case <-becameBusy:
			case <-ctx.Done():
			}
		}
		if !monotonic.Sleep(ctx, interval) {
			return
		}
	}
}

// frameWriter joins small frames into one write.
type frameWriter struct {
	conn           link
	header, staged []byte
}

func (w *frameWriter) writeFrame(f *frame) (err error) {
	w.header = wire.Append(append(w.header[:0], make([]byte, checksumSize)...), frameVersion, f)
	binary.LittleEndian.PutUint32(w.header, crc32.ChecksumIEEE(w.header[checksumSize:]))
	w.staged = append(w.staged, byte(len(w.header)-checksumSize))
	if err := w.stageRecord(w.header); err != nil || f.payload == nil {
		return err
	}
	if w.conn.sealer == nil && f.payloadSize >= directSize {
		return socket.CoalesceWrites(w.conn.Conn, func() error { return w.flush(f.payload.Bytes()) })
	}
	for record := range slices.Chunk(f.payload.Bytes(), maxRecordSize) {
		if err := w.stageRecord(record); err != nil {
			return err
		}
	}
	return nil
}

func (w *frameWriter) stageRecord(plaintext []byte) (err error) {
	if w.staged, err = w.conn.sealer.sealRecord(w.staged, plaintext); err == nil && len(w.staged) >= flushSize {
		err = w.flush(nil)
	}
	return err
}

// flush writes the staged bytes, and then rest.
func (w *frameWriter) flush(rest []byte) error {
	if len(w.staged)+len(rest) == 0 {
		return nil
	}
	err := w.conn.SetWriteDeadline(time.Now().Add(streamTimeout))
	if err == nil && rest == nil {
		_, err = w.conn.Write(w.staged)
	} else if err == nil {
		_, err = (&net.Buffers{w.staged, rest}).WriteTo(w.conn.Conn)
	}
	w.staged = w.staged[:0]
	return err
}
