package push

import (
	"context"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// A server with a slow link may be unable to tell the channel's owner that a segment is arriving. A standby would get
// the turn before the publisher has tried another server. So the publisher sends a notice through that other server.

// noticeInterval is below the time for which one notice keeps the turn.
const noticeInterval = timing.Failover / 2

// needsUploadNotice is false once the body is delivered: that server is congested rather than slow, and gets hedges.
func (p *Publisher) needsUploadNotice(body *bodyReader, previousTime time.Time) bool {
	return p.nextIndex > 0 && time.Since(previousTime) >= noticeInterval && time.Since(body.startTime) >= 3*progressTimeout/4 && body.getDeliveredSize() < body.size
}

// sendUploadNotice ignores the outcome, since the next notice replaces a lost one.
func (p *Publisher) sendUploadNotice(ctx context.Context, server string) {
	ctx, cancel := context.WithTimeout(ctx, lingerTimeout)
	defer cancel()
	_, _ = p.sendWithoutBody(ctx, http.MethodGet, server, "/v1/ingest/"+p.options.Channel+"?uploading="+p.options.Broadcast)
}
