package admin

// A backup's transfer takes as long as the operator's link needs, so it times out only while no byte moves.

import (
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// bodySilenceTimeout equals the listener's timeout for a whole body.
	bodySilenceTimeout = 3 * timing.Session
	progressWriteSize  = 64 << 10
	// minRestoreRate is in bytes of the body per second. Each channel and token is a write to etcd.
	minRestoreRate = 256 << 10
)

// estimateRestoreTime returns what a body of size bytes adds to the time in which no byte moves.
func estimateRestoreTime(size int64) time.Duration {
	return time.Duration(max(0, size)/minRestoreRate) * time.Second
}

// progressReader calls onProgress after each read of some bytes that is not the last.
type progressReader struct {
	io.ReadCloser
	onProgress func()
}

func (p progressReader) Read(data []byte) (int, error) {
	count, err := p.ReadCloser.Read(data)
	if count > 0 && err == nil {
		p.onProgress()
	}
	return count, err
}

// progressWriter extends the response's deadline before each piece.
type progressWriter struct{ http.ResponseWriter }

func (p progressWriter) Write(data []byte) (total int, _ error) {
	for piece := range slices.Chunk(data, progressWriteSize) {
		_ = http.NewResponseController(p.ResponseWriter).SetWriteDeadline(time.Now().Add(responseTimeout)) // Fails only without a connection.
		count, err := p.ResponseWriter.Write(piece)
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}

// extendDeadlines is for a request whose admin token is verified.
func extendDeadlines(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	controller := http.NewResponseController(w)
	r.Body = progressReader{r.Body, func() { // Either call fails only without a connection.
		_ = controller.SetReadDeadline(time.Now().Add(bodySilenceTimeout))
		_ = controller.SetWriteDeadline(time.Now().Add(responseTimeout + estimateRestoreTime(min(r.ContentLength, 1<<40))))
	}}
	return progressWriter{w}
}
