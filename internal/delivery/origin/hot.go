package origin

import (
	"hash/maphash"
	"net/http"
	"sync/atomic"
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
