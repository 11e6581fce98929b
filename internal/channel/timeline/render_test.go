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
	timeline.RenderMedia = func(c *timeline.Channel, rendition int, view timeline.View) []byte {
		cache, _ := caches.LoadOrStore(c, new(hls.Cache))
		return cache.(*hls.Cache).RenderMedia(c, rendition, view)
	}
}
