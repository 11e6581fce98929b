package ingest

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Warnings hold no measured value, so that the stored status changes rarely.
const (
	warningLongGOP      = "the keyframe interval exceeds the segment duration, so viewers are offered only the transcoded renditions, which cost more; set it to 2 s"
	warningProfile      = "browsers cannot play the source's H.264 profile; send 8-bit 4:2:0 video (FFmpeg: -pix_fmt yuv420p)"
	warningTooFast      = "the publisher sends faster than real time, so it is slowed down and may lose renditions; send at the media's own rate (FFmpeg: -re)"
	warningDroppedAudio = "audio was dropped because its timestamps overlap"
	warningOpenGOP      = "keyframes are not IDR frames (open GOP or intra refresh), so viewers are offered only the transcoded renditions, which cost more; use closed GOPs of 2 s"
	warningSilence      = "audio was missing or changed its format between keyframes, and silence was inserted"
	warningPause        = "the video paused for more than 4 s, and the audio after that was cut; repeat the picture at least once a second (FFmpeg: -fps_mode cfr)"
	warningAudioTracks  = "the stream has more than one audio track; only the first AAC track is used, so mix or select the tracks at the source"
	warningRepaired     = "a segment was remuxed because of stray bytes, unaligned PES packets, wrong timestamps, or missing or changing audio"
)

// An encoder's restart causes this much overlap and silence in a segment, which get no warning.
const (
	maxUnreportedAudioDrops = 5
	maxUnreportedSilence    = time.Second
)

func appendAudioWarnings(warnings []string, segment segmenter.Segment) []string {
	if segment.DroppedAudioFrameCount > maxUnreportedAudioDrops && !segment.FollowsShortenedPause { // The count includes the audio that was cut.
		warnings = append(warnings, warningDroppedAudio)
	}
	if segment.AudioTrackCount > 0 && segment.Silence > maxUnreportedSilence {
		warnings = append(warnings, warningSilence)
	}
	if segment.FollowsShortenedPause {
		warnings = append(warnings, warningPause)
	}
	if segment.AudioTrackCount > 1 {
		warnings = append(warnings, warningAudioTracks)
	}
	return warnings
}

// describeInput returns the status that one saved segment implies.
func (s *Service) describeInput(protocol string, info media.SegmentInfo, size int, keyframeInterval time.Duration, receipt timeline.Receipt) channel.InputStatus {
	status := channel.InputStatus{
		Protocol: protocol, Server: s.options.ServerName, Format: info.Format,
		Bitrate:                 computeBitrate(size, info.Duration),
		KeyframeIntervalSeconds: math.Round(keyframeInterval.Seconds()*100) / 100,
	}
	if info.Recovers {
		status.Warnings = append(status.Warnings, warningOpenGOP)
	} else if info.Dependent && keyframeInterval == 0 || keyframeInterval > media.MaxSegmentDuration { // A pause also divides a short GOP.
		status.Warnings = append(status.Warnings, warningLongGOP)
	}
	if receipt.IsAhead {
		status.Warnings = append(status.Warnings, warningTooFast)
	}
	if !h264.HasPlayableProfile(info.VideoCodec) {
		status.Warnings = append(status.Warnings, warningProfile)
	}
	return status
}

func (u *upload) appendWarnings(warnings []string) []string {
	if u.hasExtraAudio {
		warnings = append(warnings, warningAudioTracks)
	}
	if u.hasShortenedPause {
		warnings = append(warnings, warningPause)
	}
	if u.isRepaired {
		warnings = append(warnings, warningRepaired)
	}
	return warnings
}
