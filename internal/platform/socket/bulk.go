package socket

import (
	"io"
	"net"
	"net/http"
)

const (
	// maxLowWatermark bounds the kernel memory that a connection holds before its reader wakes.
	maxLowWatermark = 1 << 20
	// maxBufferedBytes exceeds what bufio and TLS can hold when they wait for the socket.
	maxBufferedBytes = 96 << 10
)

// BulkReader reads a known number of bytes, and wakes per megabyte instead of per packet. It raises
// SO_RCVLOWAT, but never above the bytes that the peer has yet to send, so it delays nothing that
// needs them all. The end of the connection and a deadline still wake the reader at once.
type BulkReader struct {
	reader         io.Reader
	conn           *Conn // Nil if there is nothing to optimize.
	remainingBytes int
	lowWatermark   int // 0 stands for the default.
}

// NewBulkReader returns a reader for the next size bytes of reader, whose source is conn.
func NewBulkReader(conn net.Conn, reader io.Reader, size int) *BulkReader {
	r := &BulkReader{reader: reader, remainingBytes: size}
	if size > maxBufferedBytes {
		r.conn = findConn(conn)
	}
	return r
}

// NewBodyReader returns a reader for the request's body.
func NewBodyReader(r *http.Request) *BulkReader {
	return NewBulkReader(getRequestConn(r), r.Body, int(r.ContentLength))
}

func (r *BulkReader) Read(buffer []byte) (int, error) {
	// Powers of two need fewer system calls than exact values, which TLS would change every 16 KiB.
	lowWatermark := maxLowWatermark
	for lowWatermark > max(0, r.remainingBytes-maxBufferedBytes) {
		if lowWatermark /= 2; lowWatermark < maxBufferedBytes/2 {
			lowWatermark = 0
		}
	}
	r.setLowWatermark(lowWatermark)
	count, err := r.reader.Read(buffer)
	r.remainingBytes -= count
	return count, err
}

// Close restores the socket for the reads that follow. It closes nothing.
func (r *BulkReader) Close() { r.setLowWatermark(0) }

func (r *BulkReader) setLowWatermark(size int) {
	if r.conn == nil || size == r.lowWatermark {
		return
	}
	r.lowWatermark = size
	r.conn.setLowWatermark(size)
}
