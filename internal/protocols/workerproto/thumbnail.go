package workerproto

import "github.com/pocket-arena/sparecast/internal/media"

// ThumbnailPath receives the JPEG file of one of Update.Thumbnails by PUT. The bearer token is the bundle's capability.
const ThumbnailPath = "/v1/worker/thumbnail"

// AllowsThumbnail reports whether the grant covers the end of a segment's lowest rendition, which is always encoded.
func (g *Grant) AllowsThumbnail() bool {
	return !g.IsCheck() && !g.IsTrial() && g.Bundle.Renditions.Contains(0) && g.Bundle.Slice.Normalize().End == media.SliceUnitCount
}
