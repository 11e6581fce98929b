package usage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
)

func roundToMilliseconds(c lending.CoreSeconds) lending.CoreSeconds {
	return lending.CoreSeconds{Lent: math.Round(c.Lent*1000) / 1000, Used: math.Round(c.Used*1000) / 1000, Discarded: math.Round(c.Discarded*1000) / 1000}
}

// span is the usage from Start to End, which are Unix times in seconds. End is later.
type span struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	lending.CoreSeconds
}

// Recent spans keep a finer resolution than the hour of older ones.
const (
	exactAge  = 2 * time.Minute
	recentAge = 15 * time.Minute
)

// selectResolution returns, in seconds, the length of the aligned periods within which spans are merged.
func selectResolution(s span, now time.Time) int64 {
	switch age := now.Sub(time.Unix(s.Start, 0)); {
	case age < exactAge:
		return 1
	case age < recentAge:
		return 60
	}
	return 3600
}

// mergeSpans keeps the sums.
func mergeSpans(spans []span, now time.Time) (merged []span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.Start, b.Start) }) {
		if last, resolution := len(merged)-1, selectResolution(s, now); last >= 0 && merged[last].Start/resolution == s.Start/resolution {
			merged[last].End, merged[last].CoreSeconds = max(merged[last].End, s.End), roundToMilliseconds(merged[last].Add(s.CoreSeconds, 1))
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// computeShare returns the share of s in the interval. So the results of adjacent intervals add up.
func (s span) computeShare(from, to time.Time) float64 {
	overlap := min(float64(s.End), float64(to.UnixMilli())/1000) - max(float64(s.Start), float64(from.UnixMilli())/1000)
	return max(0, overlap) / float64(s.End-s.Start)
}
