package socket

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	// streamInterval is the time between the reads of a live stream, and so the most that they add to its latency.
	streamInterval = 100 * time.Millisecond
	// Streams in the same phase share a wake-up. Several phases keep each burst of work short.
	streamPhaseCount = 4
	// A batch of backlogSize bytes suggests that the sender waits for its receive window, so the next
	// follows after backlogDelay.
	backlogSize  = stagingSize
	backlogDelay = 20 * time.Millisecond
)

// streamState is the part of a Conn that BatchReads adds.
type streamState struct {
	backlog   backlog
	phase     time.Duration
	byteCount int  // Since the previous delay.
	isDrained bool // The previous read has emptied the socket.
}

// BatchReads makes all further reads of conn take place once per streamInterval. A live stream arrives
// as about a hundred messages per second, and waking for each costs more than processing its bytes.
// A deadline, too, interrupts a read only at the next interval. Call it on the goroutine that reads.
func BatchReads(conn net.Conn, readAhead *ReadAhead) {
	if c := findConn(conn); c != nil {
		// The high value silences the runtime's poller, and makes the kernel enlarge the receive buffer.
		c.setLowWatermark(maxLowWatermark)
		c.stream = &streamState{phase: streamInterval / streamPhaseCount * rand.N[time.Duration](streamPhaseCount)}
		c.stream.backlog.readAhead = readAhead
		c.stream.backlog.watchWindow(c.socket)
	}
}

// BatchBodyReads is BatchReads for a request that is the last on its connection.
func BatchBodyReads(r *http.Request, readAhead *ReadAhead) { BatchReads(getRequestConn(r), readAhead) }

func (s *streamState) read(socket syscall.RawConn, buffer []byte) (count int, err error) {
	for {
		if s.isDrained {
			time.Sleep(s.computeDelay(monotonic.Now()))
		}
		if socketErr := socket.Read(func(descriptor uintptr) bool {
			count, err = s.backlog.read(descriptor, buffer)
			return true
		}); socketErr != nil {
			return 0, socketErr
		}
		s.byteCount += max(0, count)
		switch s.isDrained = count < len(buffer); {
		case errors.Is(err, syscall.EAGAIN):
		case err != nil:
			return 0, err
		case count == 0:
			return 0, io.EOF
		default:
			return count, nil
		}
	}
}

func (s *streamState) computeDelay(now time.Duration) time.Duration {
	batchSize := s.byteCount
	if s.byteCount = 0; batchSize >= stalledBufferSize/2 && s.backlog.isShrunk.Load() {
		return backlogDelay / 4
	} else if batchSize >= backlogSize {
		return backlogDelay
	}
	return streamInterval - (now+s.phase)%streamInterval
}
