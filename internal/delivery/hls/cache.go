package hls

import "github.com/pocket-arena/sparecast/internal/channel/timeline"

// Cache holds the media playlists of one channel, each rendered once per change. The zero value is empty.
type Cache struct {
	listingVersion uint64
	texts          map[timeline.PartPlaylist][]byte
}

// RenderPlaylist is the function of that name. The caller must not modify the result.
func (cache *Cache) RenderPlaylist(p timeline.PartPlaylist) []byte {
	if cache.texts == nil {
		cache.texts = map[timeline.PartPlaylist][]byte{}
	} else if cache.listingVersion != p.GetListingVersion() {
		clear(cache.texts)
	}
	cache.listingVersion = p.GetListingVersion()
	text, isCached := cache.texts[p]
	if !isCached {
		text = RenderPlaylist(p)
		cache.texts[p] = text
	}
	return text
}
