package socket

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stalledBufferSize, which the kernel doubles, is that of a new socket. Linux reopens a window once a sixteenth of the
	// buffer is free, and on loopback only once all of it is.
	stalledBufferSize = 64 << 10
	// maxProxyRoundTrip excludes the senders that stalledBufferSize would limit to under 50 Mbit/s.
	maxProxyRoundTrip = 5 * time.Millisecond
	readAheadStepSize = 16 << 10
	// The divisors of MaxSilence give the time between two checks of a stream, and between two steps.
	checkDivisor, stepDivisor = 8, 100
)

// ReadAhead reopens the receive window of streams that are read slowly or wait for their turn, by moving bytes from the kernel
// to the heap. A proxy would otherwise take the closed window for a paused server (journal/bugs/balancer-cuts-low-bitrate-file.md).
type ReadAhead struct {
	// MaxSilence is about how long a window stays closed, while all streams together hold under MaxBytes.
	MaxSilence time.Duration
	MaxBytes   int64
	usedBytes  atomic.Int64
}

// backlog has the bytes of one stream that precede those in its socket.
type backlog struct {
	// mutex covers each read of the socket, so that the bytes keep their order.
	mutex     sync.Mutex
	readAhead *ReadAhead
	chunks    [][]byte
	isShrunk  atomic.Bool // The socket has stalledBufferSize.
}

// read never blocks. It returns the results of syscall.Read.
func (b *backlog) read(descriptor uintptr, buffer []byte) (count int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.chunks) == 0 {
		return syscall.Read(int(descriptor), buffer)
	}
	for len(b.chunks) > 0 && count < len(buffer) {
		copied := copy(buffer[count:], b.chunks[0])
		if count, b.chunks[0] = count+copied, b.chunks[0][copied:]; len(b.chunks[0]) == 0 {
			b.dropChunk()
		}
	}
	return count, nil
}

func (b *backlog) dropChunk() {
	b.chunks[0], b.chunks = nil, b.chunks[1:]
	b.readAhead.usedBytes.Add(-readAheadStepSize)
}

// watchWindow repeats itself until the socket is closed, and then frees the backlog.
func (b *backlog) watchWindow(socket syscall.RawConn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := b.readAhead.MaxSilence / checkDivisor
	if err := socket.Control(func(descriptor uintptr) {
		if b.drainSocket(int(descriptor)) {
			delay = b.readAhead.MaxSilence / stepDivisor
		}
	}); err == nil {
		time.AfterFunc(delay, func() { b.watchWindow(socket) })
		return
	}
	for len(b.chunks) > 0 {
		b.dropChunk()
	}
}

// drainSocket reports whether it has moved bytes out of a full socket. A socket option that fails reads as 0.
func (b *backlog) drainSocket(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.State != unix.BPF_TCP_ESTABLISHED || time.Duration(info.Last_data_recv)*time.Millisecond < b.readAhead.MaxSilence ||
		time.Duration(info.Min_rtt)*time.Microsecond > maxProxyRoundTrip {
		return false
	}
	queuedSize, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ)
	bufferSize, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	// With few bytes the window is open, and the sender is silent. But a packet's last bytes can fill a small buffer.
	if queuedSize == 0 || queuedSize <= bufferSize/8 && !b.isShrunk.Load() {
		return false
	}
	// A buffer that has grown would have to be drained by megabytes each time, so it shrinks first.
	chunkCount := 1 + max(0, queuedSize-2*stalledBufferSize)/readAheadStepSize
	if b.readAhead.usedBytes.Add(int64(chunkCount*readAheadStepSize)) > b.readAhead.MaxBytes {
		b.readAhead.usedBytes.Add(-int64(chunkCount * readAheadStepSize))
		return false
	}
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, stalledBufferSize) // It fails only on a closed socket.
	b.isShrunk.Store(true)
	for range chunkCount {
		chunk := make([]byte, readAheadStepSize)
		// The queue has bytes, so this read consumes no error of the socket.
		if count, _ := syscall.Read(descriptor, chunk); count > 0 {
			b.chunks = append(b.chunks, chunk[:count])
		} else {
			b.readAhead.usedBytes.Add(-readAheadStepSize)
		}
	}
	return true
}
