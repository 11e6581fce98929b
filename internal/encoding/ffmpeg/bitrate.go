package ffmpeg

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// journal/result-size-limit.md has the measurements behind these values.
const (
	// A right encoder spends up to maxRateShare of its bitrate, and a burst of burstShare times the slice's
	// duration, between minBurstSeconds and maxBurstSeconds.
	maxRateShare, burstShare, minBurstSeconds, maxBurstSeconds = 1.25, 2.5, 1, 2.5
	// headerSize is the bytes for a frame's delimiter, slice header and captions.
	headerSize = 160
	// It spends more only when it has run out of quantizers, which frames at coarseQuantizer or above show. Those
	// have at most coarseBitsPerPixel, and no more than coarseSourceShare times the source's bytes besides a keyframe.
	coarseQuantizer, coarseBitsPerPixel, coarseSourceShare = 46, 3, 2
)

// checkVideoSize wraps encoder.ErrOversized if no right encoder needs a result's videoSize bytes of H.264.
func checkVideoSize(description encoder.Description, result []byte, videoSize int) error {
	info, output, frameCount := description.Info, description.Output, findResultFrames(description).Count()
	seconds := info.Duration.Seconds() * float64(info.FindFrames(description.Slice).Count()) / float64(info.FrameCount)
	allowedSeconds := maxRateShare*seconds + min(max(minBurstSeconds, burstShare*seconds), maxBurstSeconds)
	limit := int(float64(max(output.Bitrate, getLowBitrate(output)))*allowedSeconds/8) + headerSize*frameCount
	if videoSize <= limit {
		return nil
	}
	stream, err := mpegts.Demux(result)
	if err != nil {
		return err
	}
	coarseSize, maxFrameSize := 0, coarseBitsPerPixel*output.Width*output.Height/8
	for index, quantizer := range readQuantizers(stream.Video) {
		if quantizer >= coarseQuantizer {
			coarseSize += min(len(stream.Video[index].Data), maxFrameSize)
		}
	}
	if limit += min(coarseSize, coarseSourceShare*description.SourceSize+maxFrameSize); videoSize <= limit {
		return nil
	}
	return fmt.Errorf("%w: %d frames of %dx%d have %d bytes, expected at most %d for %d bit/s",
		encoder.ErrOversized, frameCount, output.Width, output.Height, videoSize, limit, output.Bitrate)
}
