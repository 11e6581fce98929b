package origin

import (
	"hash/maphash"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// maxOrdinaryRequests covers the blocking reloads, parts and segments of about eight caches. A channel with
// more requests in progress is hot, and they follow those of the other channels (journal/hot-channels.md).
const maxOrdinaryRequests = 256

var channelNameSeed = maphash.MakeSeed()

// hotChannels counts the requests in progress by a hash of their channel's name. A collision only lowers a channel's priority.
type hotChannels struct{ requestCounts [1 << 16]atomic.Int32 }

func (c *hotChannels) getRequestCount(r *http.Request) *atomic.Int32 {
	return &c.requestCounts[maphash.String(channelNameSeed, r.PathValue("channel"))%uint64(len(c.requestCounts))]
}

func (o *Origin) waitAfterReload(r *http.Request) error {
	return o.options.Pacer.WaitAfterReload(r.Context(), o.hot.getRequestCount(r).Load() > maxOrdinaryRequests)
}

// waitAfterDelay is waitAfterReload for a request that does not usually block. All that have waited for a failover,
// a slow holder or a broadcast's start would otherwise respond at once, outside the queue.
func (o *Origin) waitAfterDelay(r *http.Request, startTime time.Duration) error {
	if monotonic.Now()-startTime < timing.Poll {
		return nil
	}
	return o.waitAfterReload(r)
}
