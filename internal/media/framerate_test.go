package media

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFrameRateOfUnevenTimestamps(t *testing.T) {
	const frameTicks = TicksPerSecond / 30
	for name, getDTS := range map[string]func(index int64) int64{
		"grid of audio frames": func(index int64) int64 { return index * frameTicks / 2090 * 2090 },
		"grid of 50 Hz":        func(index int64) int64 { return index * frameTicks / 1800 * 1800 },
		"pairs":                func(index int64) int64 { return index/2*2*frameTicks + index%2*90 },
		"steps of 1 and 3":     func(index int64) int64 { return index/2*2*frameTicks + index%2*frameTicks/2 },
		"every fifth dropped":  func(index int64) int64 { return (index + index/4) * frameTicks },
		"lookahead frames":     func(index int64) int64 { return min(index, 113)*frameTicks + max(0, index-113)*90 },
		"pause":                func(index int64) int64 { return (index + index/100*60) * frameTicks },
	} {
		frames := make([]Sample, 121)
		for index := range frames {
			frames[index].DTS = getDTS(int64(index))
		}
		assert.InDelta(t, 30, EstimateFrameRate(frames), 0.1, name)
	}
}
