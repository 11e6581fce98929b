package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

func TestTimerEncoderFollowsThePlanAndSaltsItsResults(t *testing.T) {
	description := encoder.Description{
		SourceSize: 1000, Info: media.SegmentInfo{FrameCount: 2}, Output: media.Output{Width: 10, Height: 10, FrameDivisor: 1},
	}
	results := map[string]bool{}
	for index, test := range []struct {
		changeEnd time.Duration
		factor    float64
		expected  time.Duration
	}{
		{time.Second, 1, 2 * time.Second},
		{time.Minute, 0.5, 3 * time.Second},
		{4 * time.Second, 0, 5 * time.Second},
		{time.Minute, 0, time.Minute - zombieLeadTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			change := scenario.SpeedChange{Interval: scenario.Interval{Start: time.Second, End: test.changeEnd}, Factor: test.factor}
			e := &timerEncoder{onPhase: func(report.Phase, string, time.Duration) {},
				plan: &scenario.Plan{SlotPixelRate: 100}, clock: runclock.New(),
				worker: &scenario.Worker{Index: index, Speed: 1, Changes: []scenario.SpeedChange{change}},
			}
			e.clock.Start()
			progressByTime := map[time.Duration]float64{}
			request := encoder.NewRequest(description)
			request.ReportProgress = func(fraction float64) { progressByTime[e.clock.Now()] = fraction }
			outputs, err := e.Encode(t.Context(), request)
			require.NoError(t, err)
			result := outputs[0]
			require.Equal(t, test.expected, e.clock.Now())
			require.InDelta(t, 0.5+test.factor/4, progressByTime[1500*time.Millisecond], 1e-9)
			require.NoError(t, synthetic.Validate(description, result))
			require.NotContains(t, results, string(result))
			results[string(result)] = true
		})
	}
}
