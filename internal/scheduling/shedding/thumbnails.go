package shedding

import "math"

// ShedsThumbnails reports whether the channels of one class get no new thumbnails. That step precedes
// the first one that sheds a rendition of the class.
func (l Line) ShedsThumbnails(isProtected bool) bool {
	return l.includes(Line{Action: ActionShed, PixelRate: math.MaxInt64, Rank: Rank{IsProtected: isProtected}})
}
