package ingest

import (
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// minRateInterval is the least time over which a rate is measured, because a shorter segment may be
// little more than a keyframe. The owner's pacing bounds the bitrate of a series of such segments.
const minRateInterval = time.Second

// A segment may exceed its channel's max_bitrate by a share for audio and the container, and by the buffer of the
// encoder's rate control. So an encoder that is set to the limit is never refused.
const (
	channelBitrateTolerance = 1.1
	encoderBufferSeconds    = 1
)

// checkLimits refuses a segment of size bytes whose bitrate or frame rate is too high. channelLimit is the channel's max_bitrate, or 0.
func (s *Service) checkLimits(size int, info media.SegmentInfo, channelLimit int) error {
	if channelLimit > 0 && 8*float64(size) > float64(channelLimit)*(channelBitrateTolerance*info.Duration.Seconds()+encoderBufferSeconds) {
		return newStatusError(http.StatusRequestEntityTooLarge, "bitrate is %.2f Mbit/s; the channel's max_bitrate is %.2f Mbit/s, so lower the encoder's bitrate",
			float64(computeBitrate(size, info.Duration))/1e6, float64(channelLimit)/1e6)
	}
	interval := max(info.Duration, minRateInterval)
	bitrate, limit := float64(computeBitrate(size, interval)), float64(s.options.MaxBitrate)
	if bitrate > limit*media.MaxSegmentBitrate/media.MaxBitrate {
		return newStatusError(http.StatusRequestEntityTooLarge, "bitrate is %.1f Mbit/s; the limit is %.1f Mbit/s",
			float64(computeBitrate(size, info.Duration))/1e6, limit/1e6)
	}
	// The 1% covers timestamps in milliseconds and an estimated duration.
	if float64(info.FrameCount) > 1.01*media.MaxFrameRate*interval.Seconds() {
		return newStatusError(http.StatusBadRequest, "frame rate is %.0f fps; the limit is %d fps",
			float64(info.FrameCount)/info.Duration.Seconds(), media.MaxFrameRate)
	}
	return nil
}

func computeBitrate(size int, duration time.Duration) int {
	return int(8 * float64(size) / duration.Seconds())
}
