package replica

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A peer stream is an upgraded HTTP connection with pipelined requests and unordered responses.
//
//	frame: header length (1 byte) | CRC-32 of the header (4) | header | payload
const (
	frameVersion    = 1
	framePrefixSize = 5
	// streamTimeout is how long a stream may go without progress while work is outstanding.
	streamTimeout = 5 * time.Second
	// Payloads below coalescingLimit are copied, so that several frames share a TLS record.
	coalescingLimit = 16 << 10
	readBufferSize  = 32 << 10
)

type frameKind uint8

const (
	kindPut   frameKind = iota + 1 // Payload: the object.
	kindGet                        // Response payload: the object.
	kindQuery                      // Payload: a refList. Response payload: 1 byte per ref, 1 if it is durable.
	kindSuccess
	kindNotFound // The object is absent or expired.
	kindFailure  // Payload: the error text.
)

type frame struct {
	kind        frameKind
	callID      uint64
	ref         object.Ref // In a response, set only if the payload is an object.
	payloadSize int
	payload     *buffer.Buffer
}

func (f *frame) CodeFields(c *wire.Codec) {
	wire.Int(c, &f.kind)
	wire.Int(c, &f.callID)
	f.ref.CodeFields(c)
	wire.Int(c, &f.payloadSize)
}

func (f *frame) releasePayload() {
	if f.payload != nil {
		f.payload.Release()
	}
}

type refList []object.Ref

func (l *refList) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]object.Ref)(l), (*object.Ref).CodeFields)
}

// sender is the outgoing half of a stream. Queueing never blocks, so a paused peer stalls no caller.
type sender struct {
	ready chan struct{}

	mutex       sync.Mutex
	queue       []frame
	queuedBytes int
	closed      bool
}

func newSender() *sender { return &sender{ready: make(chan struct{}, 1)} }

// sendFrame takes over the caller's reference to f.payload.
func (s *sender) sendFrame(f frame) {
	if f.payload != nil {
		f.payloadSize = len(f.payload.Bytes())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		f.releasePayload()
		return
	}
	s.queue = append(s.queue, f)
	s.queuedBytes += f.payloadSize
	notify.Send(s.ready)
}

func (s *sender) getQueuedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queuedBytes
}

// close discards the queued frames and all later ones.
func (s *sender) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.queue {
		s.queue[index].releasePayload()
	}
	s.queue, s.closed = nil, true
}

// run writes the queued frames to conn until ctx ends or a write fails.
func (s *sender) run(ctx context.Context, conn net.Conn) (err error) {
	var frames []frame
	var staged []byte
	for err == nil {
		select {
		case <-s.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mutex.Lock()
		frames, s.queue = s.queue, frames[:0]
		s.mutex.Unlock()
		sentBytes := 0
		for index := range frames {
			f := &frames[index]
			if err == nil {
				staged, err = writeFrame(conn, staged, f, index == len(frames)-1)
			}
			sentBytes += f.payloadSize
			f.releasePayload()
		}
		clear(frames)
		s.mutex.Lock()
		s.queuedBytes -= sentBytes
		s.mutex.Unlock()
	}
	return err
}

// writeFrame appends f to staged, and returns the bytes that have not been written yet.
func writeFrame(conn net.Conn, staged []byte, f *frame, isLast bool) ([]byte, error) {
	start := len(staged)
	staged = wire.Append(append(staged, make([]byte, framePrefixSize)...), frameVersion, f)
	header := staged[start+framePrefixSize:]
	staged[start] = byte(len(header))
	binary.LittleEndian.PutUint32(staged[start+1:], crc32.ChecksumIEEE(header))
	isLarge := f.payloadSize >= coalescingLimit
	if !isLarge && f.payload != nil {
		staged = append(staged, f.payload.Bytes()...)
	}
	if !isLarge && !isLast && len(staged) < 4*coalescingLimit {
		return staged, nil
	}
	err := conn.SetWriteDeadline(time.Now().Add(streamTimeout))
	if err == nil && isLarge {
		err = socket.CoalesceWrites(conn, func() error {
			_, err := (&net.Buffers{staged, f.payload.Bytes()}).WriteTo(conn)
			return err
		})
	} else if err == nil {
		_, err = conn.Write(staged)
	}
	return staged[:0], err
}

// receiver is the incoming half of a stream.
type receiver struct {
	conn   net.Conn
	reader *bufio.Reader
	pool   *buffer.Pool
}

func newReceiver(conn net.Conn, pool *buffer.Pool) *receiver {
	return &receiver{conn, bufio.NewReaderSize(conn, readBufferSize), pool}
}

// receiveFrame reads the next frame into f. A payload that is an object has been verified against
// f.ref. If only the payload was refused, the stream stays usable and payloadErr says why.
func (r *receiver) receiveFrame(f *frame) (payloadErr, err error) {
	if err := r.receiveHeader(f); err != nil || f.payloadSize == 0 {
		return nil, err
	}
	if f.payloadSize > r.reader.Buffered() { // A sender that pauses must not hold a buffer for long.
		if err := r.conn.SetReadDeadline(time.Now().Add(streamTimeout)); err != nil {
			return nil, err
		}
		defer r.conn.SetReadDeadline(time.Time{}) //nolint:errcheck // The next read reports a closed connection.
	}
	var payload *buffer.Buffer
	isObject := f.kind == kindPut || f.ref.Size > 0
	switch {
	case !isObject:
		payload = buffer.Wrap(make([]byte, f.payloadSize))
	case f.kind == kindPut:
		payload, payloadErr = r.pool.Allocate(f.payloadSize, buffer.ForWrite)
	default:
		payload, payloadErr = r.pool.Allocate(f.payloadSize, buffer.ForRead)
	}
	if payloadErr != nil {
		_, err = r.reader.Discard(f.payloadSize)
		return payloadErr, err
	}
	body := socket.NewBulkReader(r.conn, r.reader, f.payloadSize)
	defer body.Close()
	if _, err = io.ReadFull(body, payload.Bytes()); err != nil {
		payload.Release()
		return nil, err
	}
	if isObject && (f.payloadSize != f.ref.Size || object.ComputeChecksum(payload.Bytes()) != f.ref.Checksum) {
		payload.Release()
		return fmt.Errorf("received %d bytes that do not match size %d and checksum %016x", f.payloadSize, f.ref.Size, f.ref.Checksum), nil
	}
	f.payload = payload
	return nil, nil
}

func (r *receiver) receiveHeader(f *frame) error {
	*f = frame{}
	data, err := r.reader.Peek(1)
	if err == nil {
		data, err = r.reader.Peek(framePrefixSize + int(data[0]))
	}
	if err != nil {
		return err
	}
	if crc32.ChecksumIEEE(data[framePrefixSize:]) != binary.LittleEndian.Uint32(data[1:]) {
		return fmt.Errorf("%w: frame header has a wrong checksum", wire.ErrMalformed)
	}
	if err := wire.Decode(data[framePrefixSize:], frameVersion, f); err != nil {
		return err
	}
	if f.payloadSize < 0 || f.payloadSize > media.MaxSegmentSize {
		return fmt.Errorf("%w: payload size is %d, expected 0 to %d", wire.ErrMalformed, f.payloadSize, media.MaxSegmentSize)
	}
	_, err = r.reader.Discard(len(data))
	return err
}
