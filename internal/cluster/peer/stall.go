package peer

import (
	"context"
	"errors"
	"time"

	"github.com/coder/websocket"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// stallInterval is the silence after which a stream with calls gets a ping, and then the time for its answer.
const stallInterval = timing.Report

var errStalled = errors.New("the connection is silent, although the server accepts a new one")

// watchStall returns when only the stream's own connection is silent, as after a firewall has lost its state.
// A slow link or a busy server delays a handshake at least as much as a ping, so lateness alone fails no stream.
func (c *StreamClient) watchStall(s *clientStream, url string) error {
	for s.ctx.Err() == nil {
		frameCount := s.frameCount.Load()
		staysSilent := func(duration time.Duration) bool {
			return monotonic.Sleep(s.ctx, duration) && s.frameCount.Load() == frameCount
		}
		if !staysSilent(stallInterval) || !s.hasCalls() {
			continue
		}
		s.sendFrame(frame{kind: kindPing})
		if staysSilent(stallInterval) && c.canOpenStream(s.ctx, url) && staysSilent(timing.Poll) {
			return errStalled
		}
	}
	return nil
}

func (c *StreamClient) canOpenStream(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*stallInterval)
	defer cancel()
	conn, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: c.client}) //nolint:bodyclose // Dial owns the body.
	if err == nil {
		_ = conn.CloseNow()
	}
	return err == nil
}

func (s *clientStream) hasCalls() bool {
	s.callsMutex.Lock()
	defer s.callsMutex.Unlock()
	return len(s.calls) > 0
}
