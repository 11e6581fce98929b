package virtual

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// sendBurst sends segmentCount times 4 s of media at once, and then stays connected.
func sendBurst(c *Cluster, s *Server, name, streamKey string, segmentCount int64) stream {
	upload := startStream(c, s, name, streamKey, 0)
	for index := range segmentCount {
		_, err := upload.writer.Write(mpegtstest.NewSegment(c.t, index, 10))
		require.NoError(c.t, err)
	}
	return upload
}

func TestPacedStreamDoesNotDelayItsSuccessor(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		segmentCount int64 // The lead of 5 minutes is 75 segments, and the queue holds 8.
		isReset      bool
	}{"connected, with a full queue": {86, false}, "reset": {83, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				paced := sendBurst(c, c.Servers[0], "news", streamKey, test.segmentCount)
				time.Sleep(8 * time.Second)
				if test.isReset {
					paced.writer.CloseWithError(io.ErrClosedPipe)
				}
				successor := sendBurst(c, c.Servers[0], "news", streamKey, 1)
				successor.writer.Close()
				time.Sleep(6 * time.Second) // The successor inherits the lead, so it is paced for one segment.
				require.Len(t, successor.answer, 1, "the successor is still waiting")
				require.Regexp(t, `^200 .*"segment_count":1\b`, <-successor.answer)
			})
		})
	}
}
