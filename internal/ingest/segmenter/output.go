package segmenter

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Durations in ticks.
const (
	// minDTSLead is added to every PTS of both tracks. A rendition has the source's timestamps, and can
	// use B-frames only as far as each DTS precedes its PTS.
	minDTSLead = 80 * second / 1000
	// maxDTSExcess bounds the correction for frames whose PTS precedes their DTS.
	maxDTSExcess = second / 2
	// maxAudioLead is how much audio may precede the first video frame.
	maxAudioLead = second / 10
	// Between these limits, two broadcasts' PTS delays differ by their encoders' B-frames, not by rounding or a still screen.
	minPTSDelayChange, maxPTSDelayChange = second / 200, second / 4
)

// outputState is what the next segment inherits from those before it.
type outputState struct {
	index      int64
	startTicks int64
	format     media.Format
	order      h264.OrderRestorer
	dtsExcess  int64
	preroll    prerollTracker
	gaps       gapMeter

	// audioConfig is the latest one that was output or inherited.
	audioConfig aac.AudioConfig
	converter   aac.Converter
	isVideoOnly bool // See Previous.IsVideoOnly.
	// hasPrevious is set if the first segment continues another broadcast, and isInterrupted if one will probably continue the last.
	hasPrevious, isInterrupted bool
	previousPTSDelay           int64 // See Previous.PTSDelay.
	// lastAudioPTS and audioEnd are those of the latest output frame.
	lastAudioPTS, audioEnd int64
}

// emitReadySegments emits each cut segment whose audio has arrived or is overdue.
func (s *Segmenter) emitReadySegments(isFinal bool) error {
	for len(s.cuts) > 0 && s.prepareOldestCut(isFinal) {
		s.cutAtAudioChange()
		// An encoder counts its refresh in frames, so one that spans a gap says nothing about its settings.
		startsRefresh := s.video.frames[0].picture.IsRecoveryPoint && s.video.frames[0].role == startsSegment && !hasVideoGap(s.video.frames[:s.plannedCount])
		segment := s.buildSegment(s.cuts[0], isFinal && len(s.cuts) == 1)
		s.cuts = s.cuts[1:]
		if len(segment.Data) > media.MaxSegmentSize {
			s.cuts, s.openIndex, s.plannedCount, s.mappedCount = nil, 0, 0, 0 // Later segments would follow a hole.
			s.video.discard(len(s.video.frames))
			return errSegmentTooLarge
		}
		if segment.IsOpen {
			s.options.OnPart(segment)
		} else if err := s.options.OnSegment(segment); err != nil {
			return err
		}
		// A segment in which the picture does not recover cannot end the preroll of later jobs.
		if info := segment.Info; startsRefresh && !info.Recovers && info.EndsInGOP && info.Duration >= media.TargetDuration/2 && !isFinal {
			return fmt.Errorf("intra refresh takes longer than a segment of %.1f s; turn it off, or use no B-frames and a keyframe interval of 2 s", info.Duration.Seconds())
		}
	}
	return nil
}

// hasVideoGap reports whether the DTS steps of frames differ by more than minGapTicks, or a picture is repeated.
func hasVideoGap(frames []queuedFrame) bool {
	shortestStep, longestStep := maxSegmentTicks, int64(0)
	for index, frame := range frames[1:] {
		step := frame.DTS - frames[index].DTS
		shortestStep, longestStep = min(shortestStep, step), max(longestStep, step)
	}
	return longestStep-shortestStep > minGapTicks || slices.ContainsFunc(frames, func(frame queuedFrame) bool { return frame.isRepeated })
}

// prepareOldestCut maps the audio of the oldest cut segment, and reports whether that segment is ready.
func (s *Segmenter) prepareOldestCut(isFinal bool) bool {
	c := &s.cuts[0]
	if c.frameCount < s.plannedCount { // The leading pictures of an open GOP may have changed endPTS.
		*c = newCut(s.video.frames[:s.plannedCount], c.frameCount)
	}
	if s.audio.hasTaken { // Without a frame of its own, the segment would get silence that displaces one.
		c.endPTS = max(c.endPTS, min(s.audio.takenEnd+second/100, c.endDTS+maxAudioCutDelay+maxJitter))
	}
	wait := s.getAudioWait()
	hasAudio := s.mapAudio(c.endPTS, isFinal) || s.countAudioBefore(c.endPTS) < s.audio.mappedCount
	return hasAudio && !s.lacksConversionLookahead(*c) || isFinal || wait == 0 || s.getVideoHorizon()-c.endPTS >= wait
}

// buildSegment muxes the oldest cut segment and removes its frames from the queues.
func (s *Segmenter) buildSegment(c cut, isLast bool) Segment {
	output, first := &s.output, s.video.frames[0]
	if output.index == 0 && s.options.FindPrevious != nil {
		if previous, exists := s.options.FindPrevious(); exists {
			output.startTicks, output.previousPTSDelay, output.hasPrevious = previous.EndTicks, previous.PTSDelay, true
			output.audioConfig, output.isVideoOnly = cmp.Or(output.audioConfig, previous.Audio), previous.IsVideoOnly
			s.parts.isPermanent = s.parts.isPermanent || previous.HasParts && first.role != startsSegment
		}
	}
	video, pictures := splitFrames(s.video.frames[:c.frameCount])
	for index, frame := range video { // No PTS may precede its DTS in the output.
		video[index].PTS = max(frame.PTS, frame.DTS-maxDTSExcess-minDTSLead)
	}
	if !s.mustKeepPTS(s.video.frames[:c.frameCount]) {
		output.order.RestoreOrder(video, pictures)
	}
	// The last segment's audio ends with its pictures, whose PTS may just have changed.
	highestPTS := slices.MaxFunc(video, func(a, b media.Sample) int { return cmp.Compare(a.PTS, b.PTS) }).PTS
	c.endPTS = min(c.endPTS, c.endDTS+max(0, highestPTS-video[len(video)-1].DTS)+maxAudioCutDelay+maxJitter)
	output.dtsExcess = min(max(output.dtsExcess, h264.MeasureDTSExcess(video)), maxDTSExcess)
	// With fewer B-frames than the predecessor, the first pictures would overlap its last ones.
	ptsDelay := slices.MinFunc(video, media.ComparePTS).PTS - first.DTS + output.dtsExcess + minDTSLead
	output.dtsExcess = min(output.dtsExcess+max(0, -output.measurePTSDelayChange(ptsDelay)), maxDTSExcess)
	dtsOffset, durationTicks := output.startTicks-first.DTS, c.endDTS-first.DTS
	ptsOffset, startPTS := dtsOffset+output.dtsExcess+minDTSLead, int64(math.MaxInt64)
	if !first.picture.IsRandomAccess() {
		video[0].Data = first.parameters.insertInto(first.Data)
	}
	for index := range video {
		frame := &video[index]
		frame.DTS += dtsOffset
		frame.PTS = max(frame.PTS+ptsOffset, frame.DTS)
		startPTS = min(startPTS, frame.PTS)
	}
	frameRate := chooseFrameRate(media.EstimateFrameRate(video), cmp.Or(output.format.FrameRate, first.parameters.format.FrameRate), durationTicks)
	frameTicks, inputAudio := int64(second/frameRate), s.listAudio(c.endPTS, ptsOffset)
	var next []media.Sample
	if c.frameCount < s.plannedCount {
		next = []media.Sample{{DTS: c.endDTS + dtsOffset, PTS: max(c.endPTS, highestPTS+frameTicks) + ptsOffset}}
	}
	output.gaps.addSegment(append(video, next...), inputAudio, frameTicks, isLast)
	video, pictures = limitDTSSteps(video, next, pictures, s.video.frames[c.frameCount-1].parameters)
	if len(next) > 0 {
		video, pictures = s.padOldestCut(video, pictures, max(frameRate, output.format.FrameRate), dtsOffset, ptsOffset)
	}
	s.separatePTS(video)
	info := mpegts.DescribePictures(first.parameters.format, pictures)
	for _, frame := range video {
		info.VideoSize += len(frame.Data)
	}
	info.FrameRate = frameRate
	info.Duration, info.StartTicks, info.EndsInGOP = media.ConvertToDuration(durationTicks), output.startTicks&media.TimestampMask, c.endsInGOP
	// The format changes only where a discontinuity is possible.
	if !first.picture.IsRandomAccess() || first.role == startsLaterPart {
		info.Interlaced = output.format.Interlaced
	}
	output.audioConfig = s.chooseSegmentConfig(c)
	output.audioConfig.Describe(&info.Format)
	audio := output.fillAudio(inputAudio, s.listConversionLookahead(c, ptsOffset), min(startPTS, first.DTS+maxAudioCutDelay+ptsOffset), c.endPTS+ptsOffset, isLast)

	segment := Segment{
		Data:     mpegts.Mux(s.getOutputBuffer(), mpegts.Stream{Layout: mpegts.NewLayout(output.index, info.AudioCodec != ""), Video: video, Audio: audio.Frames}),
		PTSDelay: mpegts.MeasurePTSDelay(video, info),
		Info:     info, Discontinuity: output.index > 0 && (first.followsJump && !first.keepsReferences || !isSameFormat(info.Format, output.format)),
		KeyframeInterval: min(MaxKeyframeInterval, media.ConvertToDuration(max(s.previousGOPTicks, s.clock.getTime()-s.keyframeTime))),
		Silence:          media.ConvertToDuration(audio.SilenceTicks),
		AudioTrackCount:  s.audioTrackCount, Irregularities: output.gaps.Irregularities,
	}
	segment = s.joinPart(segment, c, video, pictures)
	output.index++
	output.startTicks += durationTicks
	output.format = segment.Info.Format
	s.recordEmittedFrames(s.video.frames[:c.frameCount])
	s.video.discard(c.frameCount)
	s.openIndex, s.plannedCount, s.mappedCount = s.openIndex-c.frameCount, s.plannedCount-c.frameCount, s.mappedCount-c.frameCount
	s.audio.discard(s.countAudioBefore(c.endPTS))
	return segment
}

// measurePTSDelayChange returns by how much the first segment's ptsDelay exceeds that of the previous broadcast.
// It returns 0 for later segments, and outside minPTSDelayChange to maxPTSDelayChange.
func (o *outputState) measurePTSDelayChange(ptsDelay int64) int64 {
	change := ptsDelay - o.previousPTSDelay
	if size := max(change, -change); o.index > 0 || o.previousPTSDelay <= 0 || size < minPTSDelayChange || size > maxPTSDelayChange {
		return 0
	}
	return change
}

// countAudioBefore returns the number of leading mapped frames that start before pts on the timeline.
func (s *Segmenter) countAudioBefore(pts int64) int {
	if index := slices.IndexFunc(s.audio.frames[:s.audio.mappedCount], func(frame queuedFrame) bool { return frame.PTS >= pts }); index >= 0 {
		return index
	}
	return s.audio.mappedCount
}

// listAudio returns the frames of the oldest cut segment, which ends at endPTS, with ptsOffset added to their timestamps.
func (s *Segmenter) listAudio(endPTS, ptsOffset int64) []media.Sample {
	minPTS := int64(math.MinInt64)
	if first := s.video.frames[0]; s.output.format.AudioCodec == "" || !s.audio.hasTaken {
		minPTS = first.DTS - maxAudioLead
	}
	queued := s.audio.frames[:s.countAudioBefore(endPTS)]
	frames := make([]media.Sample, 0, len(queued))
	for _, frame := range queued {
		if frame.PTS >= minPTS {
			frames = append(frames, media.Sample{PTS: frame.PTS + ptsOffset, DTS: frame.PTS + ptsOffset, Data: frame.Data})
		}
	}
	return frames
}

// fillAudio returns a segment's audio track from startPTS to endPTS. It drops the frames that do not follow earlier ones.
func (o *outputState) fillAudio(frames, lookahead []media.Sample, startPTS, endPTS int64, isLast bool) (audio aac.FilledAudio) {
	if o.audioConfig == (aac.AudioConfig{}) {
		return audio
	}
	startPTS -= max(0, o.measurePTSDelayChange(startPTS-o.startTicks)) // The predecessor's audio has ended that much earlier.
	if o.format.AudioCodec == "" {
		o.audioEnd = startPTS
	}
	switch {
	case o.index == 0 && o.hasPrevious: // The predecessor's audio covers the time before startPTS; see aac.FillLostFrames.
		o.lastAudioPTS = startPTS - 1
	case o.format.AudioCodec == "" && len(frames) > 0 && frames[0].PTS-startPTS <= aac.MaxAudioGap:
		o.audioEnd = max(startPTS, frames[0].PTS)
	}
	frames, silenceTicks := o.converter.ConvertFrames(removeLateFrames(frames, o.lastAudioPTS), lookahead, o.audioConfig)
	audio = aac.FillLostFrames(removeLateFrames(frames, o.lastAudioPTS), o.audioConfig, o.audioEnd, endPTS)
	audio.SilenceTicks += silenceTicks
	// After a clean end, only a gap of over two frames is filled. It would split the buffer of Chromium's native player.
	maxGap := 2 * aac.GetAudioTicks(audio.Frames[len(audio.Frames)-1].Data)
	if o.isInterrupted {
		maxGap = 0
	}
	for isLast && endPTS-audio.EndPTS > maxGap {
		silence := aac.FillAudio(nil, o.audioConfig, audio.EndPTS, endPTS)
		audio = aac.FilledAudio{Frames: append(audio.Frames, silence.Frames...), EndPTS: silence.EndPTS, SilenceTicks: audio.SilenceTicks + silence.SilenceTicks}
	}
	o.lastAudioPTS, o.audioEnd = audio.Frames[len(audio.Frames)-1].PTS, audio.EndPTS
	return audio
}

// removeLateFrames removes the frames that do not follow lastPTS and all earlier ones.
func removeLateFrames(frames []media.Sample, lastPTS int64) []media.Sample {
	return slices.DeleteFunc(frames, func(frame media.Sample) bool {
		isLate := frame.PTS <= lastPTS
		lastPTS = max(lastPTS, frame.PTS)
		return isLate
	})
}

// chooseFrameRate prefers the expected rate, if any, where a segment is too short to contradict it:
// with millisecond timestamps it takes about 2 s to tell 29.97 from 30.
func chooseFrameRate(measured, expected float64, durationTicks int64) float64 {
	if durationTicks < 2*second && math.Abs(measured-expected) < expected/10 {
		return expected
	}
	return cmp.Or(measured, expected, media.DefaultFrameRate)
}

func isSameFormat(a, b media.Format) bool {
	a.FrameRate = b.FrameRate
	return a == b
}
