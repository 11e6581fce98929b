package hls

import "github.com/pocket-arena/sparecast/internal/channel/timeline"

// Cache holds the media playlists of one channel, each rendered once per change. The zero value is empty.
type Cache struct {
	listingVersion uint64
	texts          [][timeline.ViewCount][]byte // By ladder index + 1 and view.
	partTexts      [timeline.ViewFilled + 1][]byte
}

// RenderMedia is the function of that name. The caller must not modify the result.
func (cache *Cache) RenderMedia(c *timeline.Channel, rendition int, view timeline.View) []byte {
	cache.dropOutdated(c)
	for len(cache.texts) <= rendition+1 {
		cache.texts = append(cache.texts, [timeline.ViewCount][]byte{})
	}
	text := &cache.texts[rendition+1][view]
	if *text == nil {
		*text = RenderMedia(c, rendition, view)
	}
	return *text
}

// RenderParts is the function of that name. The caller must not modify the result.
func (cache *Cache) RenderParts(c *timeline.Channel, view timeline.View) []byte {
	cache.dropOutdated(c)
	text := &cache.partTexts[view]
	if *text == nil {
		*text = RenderParts(c, view)
	}
	return *text
}

func (cache *Cache) dropOutdated(c *timeline.Channel) {
	if cache.listingVersion != c.GetListingVersion() {
		*cache = Cache{listingVersion: c.GetListingVersion()}
	}
}
