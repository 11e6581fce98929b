package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

func TestSlowArrivalIsReportedWhileItLasts(t *testing.T) {
	for name, c := range map[string]struct {
		segmentSeconds, indexStep int64
		isOpaque                  bool
		arrivalSeconds, expected  []float64
	}{
		"0.6 of real time":        {4, 1, false, []float64{0, 6.67, 13.33, 20, 24}, []float64{0, 0, 0.6, 0.6, 0}},
		"one stall":               {4, 1, false, []float64{0, 4, 15, 15.1, 16, 20}, []float64{0, 0, 0, 0, 0, 0}},
		"segments of 2 s":         {2, 1, false, []float64{0, 4, 8, 12, 16, 20}, []float64{0, 0, 0, 0, 0.5, 0.5}},
		"every third segment":     {4, 3, false, []float64{0, 12, 24, 44, 64}, []float64{0, 0, 0, 0, 0.6}},
		"every third opaque one":  {4, 3, true, []float64{0, 12, 24, 44, 64}, []float64{0, 0, 0, 0, 0.6}},
		"jitter around real time": {4, 1, false, []float64{0, 4.6, 8, 12.6, 16}, []float64{0, 0, 0, 0, 0}},
	} {
		var monitor inputMonitor
		start := time.Now()
		for count, seconds := range c.arrivalSeconds {
			index := int64(count) * c.indexStep
			info := media.SegmentInfo{Duration: time.Duration(c.segmentSeconds) * time.Second, Opaque: c.isOpaque, Format: media.Format{VideoCodec: "avc1.64001f"}}
			if !c.isOpaque {
				info.StartTicks = (index*c.segmentSeconds - 9) * media.TicksPerSecond & media.TimestampMask
			}
			status := monitor.describeInput("rtmp", "a", savedSegment{info: info, index: index, arrivedAt: start.Add(time.Duration(seconds * float64(time.Second)))})
			require.Equal(t, c.expected[count], status.SlowArrivalRate, "%s, segment %d", name, index)
			require.Equal(t, c.expected[count] > 0, len(status.Warnings) == 1 && status.Warnings[0] == warningTooSlow, "%s, segment %d", name, index)
		}
	}
}

func TestKeyframeIntervalIsAMinimumUntilAWholeGOPIsSeen(t *testing.T) {
	const segment, gop = 4 * time.Second, 9 * time.Second
	var stated, measured gopMeter
	require.Equal(t, keyframeInterval{segment, true}, stated.acceptInterval(segment, media.SegmentInfo{Duration: segment, EndsInGOP: true}))
	require.Equal(t, keyframeInterval{gop, false}, stated.acceptInterval(gop, media.SegmentInfo{Duration: segment}))
	require.Equal(t, keyframeInterval{gop, false}, stated.acceptInterval(gop, media.SegmentInfo{Duration: segment, EndsInGOP: true}))

	info, withoutKeyframe := media.SegmentInfo{Duration: segment}, mpegts.KeyframeSpans{First: segment, Longest: segment, Last: segment}
	measured.measureInterval(mpegts.KeyframeSpans{Longest: segment, Last: segment}, info, false)
	require.Equal(t, keyframeInterval{2 * segment, true}, measured.measureInterval(withoutKeyframe, info, true))
	require.Equal(t, keyframeInterval{gop, false}, measured.measureInterval(mpegts.KeyframeSpans{First: time.Second, Longest: 3 * time.Second, Last: 3 * time.Second}, info, true))
	require.Equal(t, keyframeInterval{gop, false}, measured.measureInterval(withoutKeyframe, info, true))
	require.Equal(t, keyframeInterval{segment, true}, new(gopMeter).measureInterval(withoutKeyframe, info, false), "other servers have saved the rest")
}
