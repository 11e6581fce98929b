package ingest

import (
	"math"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Warnings hold no measured value, so that the stored status changes rarely.
const (
	warningLongGOP      = "the keyframe interval exceeds the segment duration, so viewers are offered only the transcoded renditions, which cost more; set it to 2 s"
	warningProfile      = "browsers cannot play the source's H.264 profile; send 8-bit 4:2:0 video (FFmpeg: -pix_fmt yuv420p)"
	warningDroppedAudio = "audio was dropped because its timestamps overlap or are too far from the video's"
)

// maxUnreportedAudioDrops frames per segment cause no warning; an encoder's restart overlaps that many.
const maxUnreportedAudioDrops = 5

func computeBitrate(size int, duration time.Duration) int {
	return int(8 * float64(size) / duration.Seconds())
}

// checkBitrate treats a short segment, which may be little more than a keyframe, as a full one.
func (s *Service) checkBitrate(size int, duration time.Duration) error {
	if duration < media.TargetDuration/2 {
		duration = media.TargetDuration
	}
	if bitrate := computeBitrate(size, duration); bitrate > s.options.MaxBitrate {
		return newStatusError(http.StatusRequestEntityTooLarge,
			"bitrate is %.1f Mbit/s; the limit is %.1f Mbit/s", float64(bitrate)/1e6, float64(s.options.MaxBitrate)/1e6)
	}
	return nil
}

// describeInput returns the status that one saved segment implies.
func (s *Service) describeInput(protocol string, info media.SegmentInfo, size int, keyframeInterval time.Duration) channel.InputStatus {
	status := channel.InputStatus{
		Protocol: protocol, Server: s.options.ServerName, Format: info.Format,
		Bitrate:                 computeBitrate(size, info.Duration),
		KeyframeIntervalSeconds: math.Round(keyframeInterval.Seconds()*100) / 100,
	}
	if info.Dependent || keyframeInterval > media.MaxSegmentDuration {
		status.Warnings = append(status.Warnings, warningLongGOP)
	}
	if !mpegts.HasPlayableProfile(info.VideoCodec) {
		status.Warnings = append(status.Warnings, warningProfile)
	}
	return status
}
