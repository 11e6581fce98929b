package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const readBufferSize = 32 << 10

// receiver is the incoming half of a stream.
type receiver struct {
	conn   link
	reader *bufio.Reader
	pool   *buffer.Pool
	header [checksumSize + 255 + tagSize]byte
	// onProgress, if set, is called when more of a payload arrives that has already taken timing.Poll.
	onProgress func()
}

func newReceiver(conn link, pool *buffer.Pool) *receiver {
	return &receiver{conn: conn, reader: bufio.NewReaderSize(conn, readBufferSize), pool: pool}
}

// receiveFrame reads the next frame into f. A payload that is an object has been verified against
// f.ref. If only the payload was refused, the stream stays usable and payloadErr says why.
func (r *receiver) receiveFrame(f *frame) (payloadErr, err error) {
	if err := r.receiveHeader(f); err != nil || f.payloadSize == 0 {
		return nil, err
	}
	sealedSize := r.conn.opener.getSealedSize(f.payloadSize)
	if sealedSize > r.reader.Buffered() {
		if err := r.conn.SetReadDeadline(time.Now().Add(timing.Poll)); err != nil {
			return nil, err
		}
		defer r.conn.SetReadDeadline(time.Time{}) //nolint:errcheck // The next read reports a closed connection.
	}
	bulk, now := socket.NewBulkReader(r.conn.Conn, r.reader, sealedSize), monotonic.Now()
	defer bulk.Close()
	body := &payloadReader{receiver: r, source: bulk, startedAt: now, progressAt: now}
	capacity := f.payloadSize + r.conn.opener.getOverhead()
	if f.kind != kindPut && f.ref.Size <= 0 {
		data := make([]byte, capacity)
		if err = r.readRecords(body, data, f.payloadSize, maxRecordSize); err == nil {
			f.payload = buffer.Wrap(data[:f.payloadSize])
		}
		return nil, err
	}
	purpose := buffer.ForRead
	if f.kind == kindPut {
		purpose = buffer.ForWrite
	}
	payload, payloadErr := r.pool.Allocate(capacity, purpose)
	if payloadErr != nil {
		return payloadErr, r.readRecords(body, make([]byte, min(capacity, maxRecordSize+tagSize)), f.payloadSize, 0)
	}
	if err = r.readRecords(body, payload.Bytes(), f.payloadSize, maxRecordSize); err != nil {
		payload.Release()
		return nil, err
	}
	if payload.Truncate(f.payloadSize); f.payloadSize != f.ref.Size || object.ComputeChecksum(payload.Bytes()) != f.ref.Checksum {
		payload.Release()
		return fmt.Errorf("received %d bytes that do not match size %d and checksum %016x", f.payloadSize, f.ref.Size, f.ref.Checksum), nil
	}
	f.payload = payload
	return nil, nil
}

// payloadReader fails after streamTimeout without a byte, so that a sender that pauses does not hold a buffer for long.
// The read deadline expires every timing.Poll, because bytes below the socket's low watermark wake no reader.
type payloadReader struct {
	receiver              *receiver
	source                io.Reader
	startedAt, progressAt time.Duration
}

func (p *payloadReader) Read(destination []byte) (count int, err error) {
	for count == 0 && err == nil {
		count, err = p.source.Read(destination)
		now := monotonic.Now()
		if count > 0 {
			if p.progressAt = now; now-p.startedAt >= timing.Poll && p.receiver.onProgress != nil {
				p.receiver.onProgress()
			}
		}
		if errors.Is(err, os.ErrDeadlineExceeded) && now-p.progressAt < streamTimeout {
			err = p.receiver.conn.SetReadDeadline(time.Now().Add(timing.Poll))
		}
	}
	return count, err
}

// readRecords reads a payload of size bytes. Each record goes stride bytes further into destination
// than the previous one, whose tag it overwrites. A stride of 0 discards the payload.
func (r *receiver) readRecords(body io.Reader, destination []byte, size, stride int) error {
	for offset := 0; size > 0; offset, size = offset+stride, size-maxRecordSize {
		if _, err := r.readRecord(body, destination[offset:], min(size, maxRecordSize)); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) readRecord(source io.Reader, destination []byte, size int) ([]byte, error) {
	record := destination[:size+r.conn.opener.getOverhead()]
	if _, err := io.ReadFull(source, record); err != nil {
		return nil, err
	}
	return r.conn.opener.openRecord(record)
}

func (r *receiver) receiveHeader(f *frame) error {
	*f = frame{}
	size, err := r.reader.ReadByte()
	if err != nil {
		return err
	}
	data, err := r.readRecord(r.reader, r.header[:], checksumSize+int(size))
	if err != nil {
		return err
	}
	if crc32.ChecksumIEEE(data[checksumSize:]) != binary.LittleEndian.Uint32(data) {
		return fmt.Errorf("%w: frame header has a wrong checksum", wire.ErrMalformed)
	}
	if err := wire.Decode(data[checksumSize:], frameVersion, f); err != nil {
		return err
	}
	if f.payloadSize < 0 || f.payloadSize > media.MaxSegmentSize {
		return fmt.Errorf("%w: payload size is %d, expected 0 to %d", wire.ErrMalformed, f.payloadSize, media.MaxSegmentSize)
	}
	return nil
}
