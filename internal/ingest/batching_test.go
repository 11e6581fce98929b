package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pacedSocket receives one message per 10 ms and never holds more than 64 KiB.
type pacedSocket struct {
	startTime                         time.Time
	messageSize, readCount, totalSize int
}

func (s *pacedSocket) Read([]byte) (int, error) {
	const interval, window = 10 * time.Millisecond, 64 << 10
	countAvailable := func() int { return int(time.Since(s.startTime)/interval)*s.messageSize - s.totalSize }
	if countAvailable() == 0 {
		time.Sleep(interval - time.Since(s.startTime)%interval)
	}
	count := min(window, countAvailable())
	s.readCount, s.totalSize = s.readCount+1, s.totalSize+count
	return count, nil
}

func TestBatchingSavesReadsAndKeepsUp(t *testing.T) {
	for messageSize, maxReadCount := range map[int]int{100: 220, 7500: 350, 60_000: 1100} {
		synctest.Test(t, func(t *testing.T) {
			socket := &pacedSocket{startTime: time.Now(), messageSize: messageSize}
			reader := batchingReader{reader: socket}
			for socket.totalSize < 1000*messageSize {
				_, err := reader.Read(nil)
				require.NoError(t, err)
			}
			require.LessOrEqual(t, socket.readCount, maxReadCount)
			require.LessOrEqual(t, time.Since(socket.startTime), 10*time.Second+maxBatchDelay)
		})
	}
}
