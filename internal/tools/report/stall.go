package report

import (
	"cmp"
	"slices"
)

// maxStallCount limits the evidence that is kept. All stalls count in StallSeconds.
const maxStallCount = 20

// Stall is one period in which a sampled viewer's buffer was empty.
type Stall struct {
	Channel     string  `json:"channel"`
	Rendition   string  `json:"rendition,omitempty"`
	TimeSeconds float64 `json:"time_seconds"`
	Seconds     float64 `json:"seconds"`
}

// addStalls keeps the first stall of each of the channels that stalled first.
func (t *Totals) addStalls(stalls ...Stall) {
	t.Stalls = append(t.Stalls, stalls...)
	slices.SortStableFunc(t.Stalls, func(a, b Stall) int { return cmp.Compare(a.TimeSeconds, b.TimeSeconds) })
	isListed := map[string]bool{}
	t.Stalls = slices.DeleteFunc(t.Stalls, func(s Stall) bool {
		isRepeated := isListed[s.Channel]
		isListed[s.Channel] = true
		return isRepeated || len(isListed) > maxStallCount
	})
}
