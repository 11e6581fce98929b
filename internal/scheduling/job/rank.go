package job

import "cmp"

// Rank orders the channels. A channel of lower rank is shed first.
type Rank struct {
	IsProtected bool   `json:"protected,omitempty"`
	Priority    int    `json:"priority,omitempty"`
	Viewers     int    `json:"viewers,omitempty"`
	TieBreak    uint32 `json:"tie_break,omitempty"`
}

// Compare returns a negative number if r is shed before other, and a positive one if after.
func (r Rank) Compare(other Rank) int {
	switch {
	case r.IsProtected == other.IsProtected:
		return cmp.Or(cmp.Compare(r.Priority, other.Priority), cmp.Compare(r.Viewers, other.Viewers), cmp.Compare(r.TieBreak, other.TieBreak))
	case r.IsProtected:
		return 1
	}
	return -1
}
