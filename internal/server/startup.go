package server

import (
	"context"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// startWaitTimeout exceeds a normal start. After it, an upload is refused for the lack of a quorum.
const startWaitTimeout = 2 * timing.Failure

// startupAwareWriter holds an upload that arrives between the opening of the listeners and the server's
// registration, as in every rolling restart. The first segment of a broadcast is refused before that.
type startupAwareWriter struct{ *server }

func (s startupAwareWriter) Write(ctx context.Context, request replica.WriteRequest) (object.Ref, error) {
	s.waitForStart(ctx)
	return s.replica.Write(ctx, request)
}

func (s *server) waitForStart(ctx context.Context) {
	if !s.isStarted.Load() {
		select {
		case <-s.startEnded:
		case <-time.After(startWaitTimeout):
		case <-ctx.Done():
		}
	}
}
