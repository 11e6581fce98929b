package ffmpeg

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// sample is the pictures of drawSampleThumbnails at 320x180, with noise, so that every encoded frame
// has bytes that a fault can damage.
//
//go:generate ffmpeg -v error -y -f lavfi -i "color=s=320x180:r=30,geq=lum='40+120*lt(X,W*(N+1)/8)+50*gte(Y,H/2)':cb='100+60*gte(X,W/2)':cr='100+60*gte(Y,H/2)',noise=c0s=16:c0f=t" -frames:v 8 -c:v libx264 -qp 30 -b_strategy 0 -sc_threshold 0 sample.ts
//go:embed sample.ts
var sample []byte

const sampleFrameCount = 8

// drawSampleThumbnails does not depend on FFmpeg, so a wrong decoder cannot agree with itself.
func drawSampleThumbnails(frameCount int) (thumbnails []byte) {
	appendPlane := func(width, height int, getValue func(x, y int) int) {
		for index := range width * height {
			thumbnails = append(thumbnails, byte(getValue(index%width, index/width)))
		}
	}
	const width, height = thumbnailWidth, thumbnailHeight
	for frame := range frameCount {
		appendPlane(width, height, func(x, y int) int { return 160 - 120*min(1, x*8/width/(frame+1)) + 50*(2*y/height) })
		appendPlane(width/2, height/2, func(x, _ int) int { return 100 + 60*(4*x/width) })
		appendPlane(width/2, height/2, func(_, y int) int { return 100 + 60*(4*y/height) })
	}
	return thumbnails
}

// checkInstallation encodes the sample and compares the decoded result with the known pictures.
func (e *Encoder) checkInstallation(ctx context.Context) error {
	if err := e.encodeSample(ctx); err != nil {
		return fmt.Errorf("program %q with codec %q fails on a valid sample: %w", e.GetProgram(), e.options.Codec, err)
	}
	return nil
}

func (e *Encoder) encodeSample(ctx context.Context) error {
	info, err := mpegts.Probe(sample)
	if err != nil {
		return err
	}
	description := encoder.Description{Info: info, Output: media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 3_000_000}}
	request := encoder.NewRequest(description)
	request.Source = sample
	results, err := e.transcode(ctx, request)
	if err != nil {
		return err
	}
	differences, err := e.compareResult(ctx, results[0], info.FrameCount, media.FrameRange{End: info.FrameCount}, drawSampleThumbnails(info.FrameCount))
	if errors.Is(err, errUndecodable) {
		return fmt.Errorf("%w: %w", encoder.ErrWrongPictures, err)
	} else if difference := findLargestDifference(differences); difference > maxDifference {
		return fmt.Errorf("%w: its pictures are wrong by %.1f levels, expected at most %d", encoder.ErrWrongPictures, difference, maxDifference)
	}
	return err
}
