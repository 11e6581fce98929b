package ingest

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// arrivalMeter compares the media that arrives with real time.
type arrivalMeter struct {
	start    savedSegment // The last segment before the present interval.
	previous arrivalInterval
	slowRate float64
}

type arrivalInterval struct{ mediaTime, realTime time.Duration }

func (i arrivalInterval) isSlow() bool { return i.mediaTime > 0 && 10*i.mediaTime < 9*i.realTime }

// addSegment returns the seconds of media that arrive in a second, if that was below 0.9 in the two latest intervals, and
// otherwise 0. A single stall slows only one interval.
func (m *arrivalMeter) addSegment(segment savedSegment) float64 {
	const minInterval = 3 * time.Second
	interval := arrivalInterval{realTime: segment.arrivedAt.Sub(m.start.arrivedAt)}
	if info, start := segment.info, m.start.info; info.Opaque {
		interval.mediaTime = time.Duration(segment.index-m.start.index) * info.Duration
	} else {
		interval.mediaTime = media.ConvertToDuration(media.UnwrapTimestamp(info.StartTicks-start.StartTicks, 0)) + info.Duration - start.Duration
	}
	if m.start.arrivedAt.IsZero() || interval.mediaTime <= 0 {
		interval = arrivalInterval{}
	} else if interval.mediaTime < minInterval {
		return m.slowRate
	}
	if m.slowRate = 0; interval.isSlow() && m.previous.isSlow() {
		m.slowRate = max(0.01, (interval.mediaTime+m.previous.mediaTime).Seconds()/(interval.realTime+m.previous.realTime).Seconds())
	}
	m.start, m.previous = segment, interval
	return m.slowRate
}

// keyframeInterval is the length of a GOP. If isMinimum is set, its start or its end has not been seen.
type keyframeInterval struct {
	duration  time.Duration
	isMinimum bool
}

// gopMeter follows GOPs across segments.
type gopMeter struct {
	previous time.Duration // The latest stated interval, or the latest whole GOP.
	// sinceKeyframe is the known part of the unfinished GOP, and all of it if hasKeyframe is set.
	sinceKeyframe time.Duration
	hasKeyframe   bool
}

// acceptInterval takes a segmenter's measurement: the latest GOP, or the unfinished one if that is longer.
func (m *gopMeter) acceptInterval(duration time.Duration, info media.SegmentInfo) keyframeInterval {
	interval := keyframeInterval{duration, info.EndsInGOP && duration >= info.Duration && duration > m.previous+m.previous/100}
	m.previous = duration
	return interval
}

// measureInterval takes the keyframes of a segment that another muxer has cut. isNext says that it follows the previous one.
func (m *gopMeter) measureInterval(spans mpegts.KeyframeSpans, info media.SegmentInfo, isNext bool) keyframeInterval {
	if !isNext {
		m.sinceKeyframe, m.hasKeyframe = 0, false
	}
	m.sinceKeyframe += spans.First
	longest := max(spans.Longest, m.sinceKeyframe)
	if spans.First < info.Duration {
		if m.hasKeyframe {
			m.previous = m.sinceKeyframe
		}
		m.sinceKeyframe, m.hasKeyframe = spans.Last, true
	}
	return keyframeInterval{max(longest, m.previous), spans.First > 0 && longest > m.previous}
}
