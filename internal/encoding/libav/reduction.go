//go:build libav

package libav

// #include <libavutil/frame.h>
import "C"

import (
	"fmt"
	"math"
	"unsafe"

	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/encoding/scale"
)

// timing describes a sequence of pictures.
type timing struct{ frameRate, timeBase C.AVRational }

// pictureWriter takes pictures without their references, and may change their timestamps and types.
type pictureWriter func(picture *C.AVFrame, pictures timing) error

// reduction runs a resident.Reduction.
type reduction struct {
	resident.Reduction
	writers    []pictureWriter // Those of further reductions, and then that of the output.
	inputCount int
	// These are nil before the first picture.
	scaled                   *C.AVFrame
	lumaScaler, chromaScaler *scale.Scaler
}

// newReductionWriters returns a writer for each of the reductions.
func newReductionWriters(reductions []resident.Reduction, outputs []*output) (writers []pictureWriter, err error) {
	for _, settings := range reductions {
		if settings.OutputIndex < 0 || settings.OutputIndex >= len(outputs) || settings.Step < 1 {
			return nil, fmt.Errorf("reduction has output %d and step %d, expected one of %d outputs and at least 1", settings.OutputIndex, settings.Step, len(outputs))
		}
		r := &reduction{Reduction: settings}
		if r.writers, err = newReductionWriters(settings.Reductions, outputs); err != nil {
			return nil, err
		}
		r.writers, writers = append(r.writers, outputs[settings.OutputIndex].writePicture), append(writers, r.writePicture)
	}
	return writers, nil
}

func writeToAll(writers []pictureWriter, picture *C.AVFrame, pictures timing) error {
	for _, write := range writers {
		if err := write(picture, pictures); err != nil {
			return err
		}
	}
	return nil
}

// openScalers relies on the graph to keep the format of the first picture.
func (r *reduction) openScalers(first *C.AVFrame) (err error) {
	if first.format != C.AV_PIX_FMT_YUV420P {
		return fmt.Errorf("picture has pixel format %d, expected yuv420p", first.format)
	}
	source, target := scale.Size{Width: int(first.width), Height: int(first.height)}, scale.Size{Width: r.Width, Height: r.Height}
	if r.lumaScaler, err = scale.New(source, target, scale.SitingCenter); err != nil {
		return err
	}
	siting := scale.SitingLeft
	if location := first.chroma_location; location == C.AVCHROMA_LOC_CENTER || location == C.AVCHROMA_LOC_TOP || location == C.AVCHROMA_LOC_BOTTOM {
		siting = scale.SitingCenter
	}
	if r.chromaScaler, err = scale.New(source.Halve(), target.Halve(), siting); err != nil {
		return err
	}
	r.scaled = C.av_frame_alloc()
	r.scaled.format, r.scaled.width, r.scaled.height = first.format, C.int(r.Width), C.int(r.Height)
	if err := checkStatus("copy a picture's properties", C.av_frame_copy_props(r.scaled, first)); err != nil {
		return err
	}
	aspect := &r.scaled.sample_aspect_ratio
	C.av_reduce(&aspect.num, &aspect.den, C.int64_t(aspect.num)*C.int64_t(source.Width*target.Height), C.int64_t(aspect.den)*C.int64_t(target.Width*source.Height), math.MaxInt32)
	return checkStatus("allocate a picture", C.av_frame_get_buffer(r.scaled, 0))
}

func (r *reduction) writePicture(picture *C.AVFrame, pictures timing) error {
	index := r.inputCount - r.FirstIndex
	if r.inputCount++; index < 0 || index%r.Step != 0 {
		return nil
	}
	if r.scaled == nil {
		if err := r.openScalers(picture); err != nil {
			return err
		}
	}
	// x264 copies each picture, so the buffer stays the same, and in the cache.
	if err := checkStatus("allocate a picture", C.av_frame_make_writable(r.scaled)); err != nil {
		return err
	}
	for index, scaler := range []*scale.Scaler{r.lumaScaler, r.chromaScaler, r.chromaScaler} {
		scaler.ScalePlane(getPlane(r.scaled, index), getPlane(picture, index))
	}
	r.scaled.pts, pictures.frameRate = picture.pts, C.av_div_q(pictures.frameRate, C.AVRational{num: C.int(r.Step), den: 1})
	return writeToAll(r.writers, r.scaled, pictures)
}

// getPlane takes a picture in yuv420p.
func getPlane(picture *C.AVFrame, index int) scale.Plane {
	size, stride := scale.Size{Width: int(picture.width), Height: int(picture.height)}, int(picture.linesize[index])
	if index > 0 {
		size = size.Halve()
	}
	return scale.Plane{Samples: unsafe.Slice((*byte)(picture.data[index]), (size.Height-1)*stride+size.Width), Stride: stride}
}
