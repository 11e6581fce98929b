package channel

import (
	"math"
	"slices"
)

// SignedPeriod is a range of revisions in which a channel was signed. End is the revision at which it became public.
type SignedPeriod struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// SignedMedia says which media of a public channel still needs a playback token (journal/signed-media.md).
type SignedMedia struct {
	// Periods are oldest first. The slice is never modified.
	Periods []SignedPeriod `json:"periods,omitempty"`
	// OpenedRevision is the revision at which all saved media was last made public, or 0.
	OpenedRevision int64 `json:"opened_revision,omitempty"`
}

// GetEndRevision returns the revision below which the objects of the live store need a token, or 0.
func (m SignedMedia) GetEndRevision() int64 {
	if len(m.Periods) == 0 {
		return 0
	}
	return m.Periods[len(m.Periods)-1].End
}

// NeedsToken reports whether media that was saved from firstRevision to lastRevision needs a playback token.
func (c *Channel) NeedsToken(firstRevision, lastRevision int64) bool {
	return c.IsSigned() || slices.ContainsFunc(c.SignedMedia.Periods, func(p SignedPeriod) bool { return firstRevision < p.End && lastRevision >= p.Start })
}

// OpenAllMedia turns c into the channel as the holder of a valid token sees it.
func (c *Channel) OpenAllMedia() {
	c.PlaybackPolicy, c.SignedMedia = "", SignedMedia{OpenedRevision: math.MaxInt64}
}
