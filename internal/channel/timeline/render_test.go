package timeline_test

import (
	"sync"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
)

// Each channel has a cache, as in a shard, so a change without a new listing version fails the tests.
func init() {
	var caches sync.Map
	timeline.RenderMultivariant, timeline.RenderParts = hls.RenderMultivariant, hls.RenderParts
	timeline.RenderPlaylist = func(p timeline.PartPlaylist) []byte {
		cache, _ := caches.LoadOrStore(p.Channel, new(hls.Cache))
		return cache.(*hls.Cache).RenderPlaylist(p)
	}
}
