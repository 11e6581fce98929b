package segmenter

import (
	"cmp"
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Players take a new audio configuration only at a discontinuity, and that is possible only at a keyframe or recovery point.
// The frames of a GOP that have another one are converted. See journal/bugs/audio-change-inside-a-gop.md.

// audioChangeTolerance is how long after a keyframe a configuration may start and still count as that keyframe's.
const audioChangeTolerance = second / 4

// cutAtAudioChange ends the segment of the oldest cut at its first keyframe or recovery point with another audio configuration.
func (s *Segmenter) cutAtAudioChange() {
	c, first := s.cuts[0], s.video.frames[0]
	config, frames := s.chooseSegmentConfig(c), s.video.frames[:c.frameCount]
	if first.role != startsSegment && c.frameCount < s.plannedCount && s.video.frames[c.frameCount].role == startsLaterPart {
		frames = s.video.frames[:c.frameCount+1] // The oldest cut can still become its segment's last part.
	}
	for index := 1; index < len(frames); index++ {
		frame := &frames[index]
		if !frame.picture.IsRandomAccess() || first.role != startsSegment && !s.canStartSegmentInParts(frame) {
			continue
		}
		if next := s.chooseAudioConfig(index, c); next == config || next == (aac.AudioConfig{}) {
			continue
		}
		if first.role != startsSegment { // The new segment keeps the planned cuts and end.
			frame.role, s.parts.isPermanent = startsFirstPart, true
		}
		if index < c.frameCount {
			s.cuts[0].frameCount -= index
			s.cuts = slices.Insert(s.cuts, 0, newCut(frames[:c.frameCount], index))
		}
		return
	}
}

// canStartSegmentInParts reports whether frame, which is inside a planned segment with parts, can start another one.
// A later IDR picture ends that only if the planned one is Dependent too.
func (s *Segmenter) canStartSegmentInParts(frame *queuedFrame) bool {
	isDependent := !s.video.frames[0].IsKeyframe
	if s.video.frames[0].role == startsLaterPart {
		isDependent = s.parts.segment.Info.Dependent
	}
	return s.canStartParts(frame) && (frame.IsKeyframe || isDependent)
}

// chooseSegmentConfig returns the audio configuration of the oldest cut c.
func (s *Segmenter) chooseSegmentConfig(c cut) aac.AudioConfig {
	first, inherited := s.video.frames[0], s.output.audioConfig
	if !first.picture.IsRandomAccess() || first.role == startsLaterPart || s.output.isVideoOnly && s.audioTrackCount == 0 {
		return inherited
	}
	return cmp.Or(s.chooseAudioConfig(0, c), s.audio.findConfig(math.MinInt64, c.endPTS), inherited, s.audio.findFirstConfig(), s.declaredAudio, aac.DefaultAudioConfig)
}

// chooseAudioConfig returns the configuration for the GOP that starts at index, in or after the oldest cut c: the one that
// has the most audio up to the next random access point or the end of c. It is zero if no frame has arrived for that time.
func (s *Segmenter) chooseAudioConfig(index int, c cut) aac.AudioConfig {
	startPTS, endPTS := s.video.frames[index].PTS, c.endPTS
	for _, frame := range s.video.frames[min(index+1, c.frameCount):c.frameCount] {
		if frame.picture.IsRandomAccess() {
			endPTS = min(endPTS, frame.PTS)
			break
		}
	}
	return s.audio.findConfig(startPTS, max(endPTS, startPTS+audioChangeTolerance))
}

// findConfig returns the configuration that has the most frames from startPTS to endPTS, and of equal ones the later.
func (a *audioTrack) findConfig(startPTS, endPTS int64) (config aac.AudioConfig) {
	counts := map[aac.AudioConfig]int{}
	for index, frame := range a.frames {
		if index >= a.mappedCount {
			frame.PTS = a.getTime(frame, endPTS)
		}
		if frame.PTS >= endPTS {
			break
		}
		if candidate := aac.GetAudioConfig(frame.Data); frame.PTS >= startPTS {
			if counts[candidate]++; counts[candidate] >= counts[config] {
				config = candidate
			}
		}
	}
	return config
}

// getConversionLookahead returns how many ticks of audio the conversion of the oldest cut c reads beyond its last frame, or 0.
func (s *Segmenter) getConversionLookahead(c cut) int64 {
	frames := s.audio.frames[:s.countAudioBefore(c.endPTS)]
	if len(frames) == 0 {
		return 0
	}
	source, target := aac.GetAudioConfig(frames[len(frames)-1].Data), s.chooseSegmentConfig(c)
	if source == target || target == (aac.AudioConfig{}) {
		return 0
	}
	return aac.GetLookaheadTicks(source, target)
}

// lacksConversionLookahead reports whether converting the oldest cut c now would leave a click at its end.
func (s *Segmenter) lacksConversionLookahead(c cut) bool {
	ticks := s.getConversionLookahead(c)
	for _, frame := range s.audio.frames[s.countAudioBefore(c.endPTS):] {
		ticks -= aac.GetAudioTicks(frame.Data)
	}
	return ticks > 0
}

// listConversionLookahead returns the audio frames after the oldest cut c that its conversion reads, with ptsOffset added to their PTS.
func (s *Segmenter) listConversionLookahead(c cut, ptsOffset int64) (frames []media.Sample) {
	ticks := s.getConversionLookahead(c)
	for index := s.countAudioBefore(c.endPTS); ticks > 0 && index < len(s.audio.frames); index++ {
		frame := s.audio.frames[index]
		if index >= s.audio.mappedCount {
			frame.PTS = s.audio.getTime(frame, c.endPTS)
		}
		frames, ticks = append(frames, media.Sample{PTS: frame.PTS + ptsOffset, Data: frame.Data}), ticks-aac.GetAudioTicks(frame.Data)
	}
	return frames
}
