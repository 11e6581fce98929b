package timeline

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	healthPeriod = 5 * media.TargetDuration
	// starvingSilence exceeds the interval of punctual segments and a failover.
	starvingSilence = 2 * media.TargetDuration
	// minPaceInterval is the media over which a slow arrival differs from jitter.
	minPaceInterval = 3 * time.Second
	minSteadyRate   = 0.9
)

// MeasureHealth returns nil unless the channel is live. It uses only the window, so it is the same for every protocol and owner.
func (c *Channel) MeasureHealth(now time.Duration) *channel.Health {
	if !c.IsLive() || len(c.segments) == 0 {
		return nil
	}
	newest, silence := c.segments[len(c.segments)-1], c.GetSilence(now)
	health := &channel.Health{NominalFrameRate: newest.Info.FrameRate, SilenceSeconds: roundHundredths(silence.Seconds()), Pace: c.classifyPace(silence)}
	var duration time.Duration
	var size, frameCount int
	var missingCount float64
	oldest := newest
	for _, s := range slices.Backward(c.segments) {
		if duration >= healthPeriod {
			break
		}
		oldest, duration, size, frameCount = s, duration+s.Info.Duration, size+s.Object.Size, frameCount+s.Info.FrameCount
		missingCount += s.Info.FrameRate*s.Info.Duration.Seconds() - float64(s.Info.FrameCount)
		if s.Discontinuity {
			health.DiscontinuityCount++
		}
	}
	seconds := duration.Seconds()
	health.MeasuredSeconds, health.Bitrate, health.FrameRate = roundHundredths(seconds), int(8*float64(size)/seconds), roundHundredths(float64(frameCount)/seconds)
	health.DroppedFrameCount = max(0, int(math.Round(missingCount)))
	// The time by which the next segment is overdue counts too.
	if elapsed := newest.savedAt - oldest.savedAt + max(0, silence-media.MaxSegmentDuration); elapsed > 0 {
		health.ArrivalRate = roundHundredths((duration - oldest.Info.Duration).Seconds() / elapsed.Seconds())
	}
	return health
}

// classifyPace needs two slow intervals in a row for channel.PaceStarving, since a single stall slows only one.
func (c *Channel) classifyPace(silence time.Duration) channel.Pace {
	if silence > starvingSilence {
		return channel.PaceStarving
	}
	var mediaTime, realTime time.Duration
	var isAfterSlowInterval bool
	for index := len(c.segments) - 1; index > 0; index-- {
		mediaTime, realTime = mediaTime+c.segments[index].Info.Duration, realTime+c.segments[index].savedAt-c.segments[index-1].savedAt
		switch isSlow := mediaTime.Seconds() < minSteadyRate*realTime.Seconds(); {
		case mediaTime < minPaceInterval:
		case isSlow && c.segments[index].Index == 0 && index > 1: // The frames before a disconnect are saved late, for the same stall.
		case !isSlow && !isAfterSlowInterval:
			return channel.PaceSteady
		case !isSlow:
			return channel.PaceUncertain
		case isAfterSlowInterval:
			return channel.PaceStarving
		default:
			mediaTime, realTime, isAfterSlowInterval = 0, 0, true
		}
	}
	return channel.PaceUncertain
}

func roundHundredths(value float64) float64 { return math.Round(value*100) / 100 }
