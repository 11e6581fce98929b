package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Irregularities lists what the input has shown so far that its broadcaster should know.
type Irregularities struct {
	// HasVideoPause is set once the video has had a gap of over 4 s in which the audio continued.
	HasVideoPause bool
	// HasTrackGap is set once one track has skipped time that the other has not. Frames were lost, or its clock jumped.
	HasTrackGap bool
	// HasAudioOverlap is set once audio frames have been dropped or compressed to follow their timestamps.
	HasAudioOverlap bool
}

// gapMeter finds Irregularities in the segments.
type gapMeter struct {
	Irregularities
	// balanceTicks is the sum of the video's gaps minus that of the audio's.
	balanceTicks int64
	lastAudio    []media.Sample // The latest frame, if any, without its data.
}

// addSegment takes the input's frames of a segment, and the next one's first video frame. A gap of both tracks may fall
// into two segments, so it takes two to confirm an imbalance.
func (m *gapMeter) addSegment(video, audio []media.Sample, frameTicks int64, isLast bool) {
	const maxUnreportedOverlaps = 5 // An encoder's restart causes this many.
	wasUnbalanced, hasAudio, overlapCount := getDistance(m.balanceTicks, 0) >= minGapTicks, len(audio) > 0, 0
	audio = slices.Concat(m.lastAudio, audio)
	m.balanceTicks += mpegts.MeasureTrackGap(video, audio, frameTicks)
	m.HasTrackGap = m.HasTrackGap || hasAudio && getDistance(m.balanceTicks, 0) >= minGapTicks && (wasUnbalanced || isLast)
	if !hasAudio {
		return
	}
	highestPTS := audio[0].PTS
	for _, frame := range audio[1:] {
		if frame.PTS-highestPTS < aac.GetAudioTicks(frame.Data)/2 {
			overlapCount++
		}
		highestPTS = max(highestPTS, frame.PTS)
	}
	m.lastAudio, m.HasAudioOverlap = []media.Sample{{PTS: highestPTS}}, m.HasAudioOverlap || overlapCount > maxUnreportedOverlaps
}
