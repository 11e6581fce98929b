package ingest

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/playlist"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Warnings hold no measured value, so that the stored status changes rarely.
const (
	warningLongGOP      = "the keyframe interval exceeds the segment duration, so viewers are offered only the transcoded renditions, which cost more; set it to 2 s"
	warningProfile      = "browsers cannot play the source's H.264 profile; send 8-bit 4:2:0 video (FFmpeg: -pix_fmt yuv420p)"
	warningTooFast      = "the publisher sends faster than real time, so it is slowed down and may lose renditions; send at the media's own rate (FFmpeg: -re)"
	warningDroppedAudio = "audio was dropped because its timestamps overlap or are too far from the video's"
)

// maxUnreportedAudioDrops frames per segment cause no warning; an encoder's restart overlaps that many.
const maxUnreportedAudioDrops = 5

// describeInput returns the status that one saved segment implies.
func (s *Service) describeInput(protocol string, info media.SegmentInfo, size int, keyframeInterval time.Duration, receipt playlist.Receipt) channel.InputStatus {
	status := channel.InputStatus{
		Protocol: protocol, Server: s.options.ServerName, Format: info.Format,
		Bitrate:                 computeBitrate(size, info.Duration),
		KeyframeIntervalSeconds: math.Round(keyframeInterval.Seconds()*100) / 100,
	}
	if info.Dependent || keyframeInterval > media.MaxSegmentDuration {
		status.Warnings = append(status.Warnings, warningLongGOP)
	}
	if receipt.IsAhead {
		status.Warnings = append(status.Warnings, warningTooFast)
	}
	if !mpegts.HasPlayableProfile(info.VideoCodec) {
		status.Warnings = append(status.Warnings, warningProfile)
	}
	return status
}
