package catalog

import (
	"cmp"
	"math"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// AccessVersion is the format version that stores IsSigned and FirstRevision.
const AccessVersion = 5

// NeedsToken reports whether viewers need a playback token for an item of target.
func (i *Item) NeedsToken(target *channel.Channel) bool {
	lastRevision := i.Revision
	if i.State == StateWriting {
		lastRevision = math.MaxInt64
	}
	return i.IsSigned && i.Revision > target.SignedMedia.OpenedRevision || target.NeedsToken(i.getFirstRevision(), lastRevision)
}

// getFirstRevision returns a lower bound for the revisions of the item's media. A window's ID is that of its first object.
func (i *Item) getFirstRevision() int64 { return cmp.Or(i.FirstRevision, int64(i.Window)) }

// InheritAccess makes a new clip need a token if source does. The clip of public media precedes no signed period of target.
func (i *Item) InheritAccess(source *Item, target *channel.Channel) {
	if i.FirstRevision = source.getFirstRevision(); source.NeedsToken(target) {
		i.IsSigned = true
	} else {
		i.FirstRevision = max(i.FirstRevision, target.SignedMedia.GetEndRevision())
	}
}
