package hls

import "github.com/pocket-arena/sparecast/internal/channel/timeline"

// Cache holds the media playlists of one channel, each rendered once per change. The zero value is empty.
type Cache struct {
	listingVersion uint64
	texts          [][timeline.ViewCount][]byte // By ladder index + 1 and view.
	partTexts      map[partKey][]byte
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
func (cache *Cache) RenderParts(p timeline.PartPlaylist, view timeline.View) []byte {
	if cache.dropOutdated(p.Channel); cache.partTexts == nil {
		cache.partTexts = map[partKey][]byte{}
	}
	key := partKey{p, view}
	if cache.partTexts[key] == nil {
		cache.partTexts[key] = RenderParts(p, view)
	}
	return cache.partTexts[key]
}

type partKey struct {
	playlist timeline.PartPlaylist
	view     timeline.View
}

func (cache *Cache) dropOutdated(c *timeline.Channel) {
	if cache.listingVersion != c.GetListingVersion() {
		*cache = Cache{listingVersion: c.GetListingVersion()}
	}
}
