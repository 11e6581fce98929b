package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newSelectionHistory saves a segment every 4 s from firstSecond on, with the given numbers of renditions.
func newSelectionHistory(viewers int, firstSecond float64, renditionCounts ...int) *channelChecker {
	c := &channelChecker{channelHistory: &channelHistory{Viewers: viewers}, history: &history{}, saved: map[int]savedSegment{}}
	for level := range c.listings {
		c.listings[level] = map[int]listing{}
	}
	for sequence, count := range renditionCounts {
		e := newExchange(201, firstSecond+4*float64(sequence))
		c.saved[sequence] = savedSegment{upload: upload{exchange: e}, firstAttemptAt: e.Start}
		for level := range sourceLevel {
			if c.listings[level][sequence] = (listing{}); level >= count {
				c.listings[level][sequence] = listing{entry: entry{GapReason: "shed"}}
			}
		}
	}
	return c
}

// The first two channels are inverted at second 4, and a third changes at changeSecond.
func TestShedOrderExemptsOnlyTwoSecondsAroundAChange(t *testing.T) {
	for changeSecond, isExempt := range map[float64]bool{1.7: false, 2: true, 4: true, 6: true, 6.3: false} {
		violations := checkOrderAcrossChannels([]*channelChecker{
			newSelectionHistory(100, 0, 3, 3), newSelectionHistory(10, 1, 4, 4), newSelectionHistory(1000, changeSecond-4, 3, 4),
		})
		require.Equal(t, isExempt, len(violations) == 0, "change at %v s: %v", changeSecond, violations)
	}
}

func TestFlappingChannelHidesNoLastingInversion(t *testing.T) {
	require.NotEmpty(t, checkLastingInversions([]*channelChecker{
		newSelectionHistory(100, 0, 3, 3, 3), newSelectionHistory(10, 1, 4, 4, 4), newSelectionHistory(1, 0, 1, 2, 1, 2),
	}))
}

func TestShedOrderForbidsADifferenceOfTwoRenditions(t *testing.T) {
	require.NotEmpty(t, checkOrderAcrossChannels([]*channelChecker{newSelectionHistory(10, 0, 2, 2), newSelectionHistory(100, 1, 4, 4)}))
}

// The line jumps to a random position after every holdTime, and channels begin and end at any time.
// A shorter hold could repeat in step with the segments, and invert channels without any visible change.
func TestShedOrderAcceptsHistoriesOfOneCutLine(t *testing.T) {
	const channelCount, maxSeconds = 100, 120
	random := rand.New(rand.NewPCG(1, 2))
	for _, holdTime := range []time.Duration{maxSelectionInterval, 5 * time.Second, 8 * time.Second, 20 * time.Second} {
		lines := make([]int, maxSeconds*time.Second/holdTime+1)
		for index := range lines {
			lines[index] = random.IntN(3 * channelCount)
		}
		var checkers []*channelChecker
		for rank := range channelCount {
			firstSecond, counts := 40*random.Float64(), make([]int, random.IntN(20))
			for sequence := range counts {
				line := lines[int((firstSecond+4*float64(sequence))/holdTime.Seconds())]
				counts[sequence] = 1 + (line+rank)/channelCount
			}
			checkers = append(checkers, newSelectionHistory(rank, firstSecond, counts...))
		}
		require.Empty(t, checkOrderAcrossChannels(checkers), "hold time %v", holdTime)
		require.Empty(t, checkLastingInversions(checkers), "hold time %v", holdTime)
	}
}
