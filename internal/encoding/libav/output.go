//go:build libav

package libav

/*
#include <libavcodec/avcodec.h>
#include <libavcodec/bsf.h>
*/
import "C"

import (
	"cmp"
	"fmt"
	"slices"
	"unsafe"

	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
)

// maxTickError is the drift, over a segment, between a frame rate and its step in whole ticks.
const maxTickError = 300

// output is an encoder and its bitstream filter.
type output struct {
	settings        resident.Output
	writeFrame      func(media.Sample) error
	packet          *C.AVPacket
	encoder         *C.AVCodecContext // Nil before the first picture.
	bitstreamFilter *C.AVBSFContext
	firstTicks      int64 // Of the first picture.
	// keyframeOffsets are the ticks from the first picture to each IDR picture that is due.
	keyframeOffsets []int64
	pictureCount    int64
	runEnds         []int64 // The indexes of the pictures that must be no B-frames.
}

func newOutput(settings resident.Output, writeFrame func(media.Sample) error) *output {
	return &output{settings: settings, writeFrame: writeFrame, packet: C.av_packet_alloc()}
}

func (o *output) openEncoder(picture *C.AVFrame, frameRate C.AVRational) error {
	codec := C.avcodec_find_encoder_by_name(C.CString(o.settings.Codec))
	if codec == nil {
		return fmt.Errorf("libavcodec has no encoder %q", o.settings.Codec)
	}
	encoder := C.avcodec_alloc_context3(codec)
	encoder.width, encoder.height, encoder.pix_fmt = picture.width, picture.height, int32(picture.format)
	encoder.sample_aspect_ratio, encoder.chroma_sample_location = picture.sample_aspect_ratio, picture.chroma_location
	encoder.color_range, encoder.color_primaries, encoder.color_trc, encoder.colorspace = picture.color_range, picture.color_primaries, picture.color_trc, picture.colorspace
	encoder.framerate, encoder.time_base = frameRate, C.av_inv_q(frameRate)
	o.encoder = encoder
	err := applyOptions("open "+o.settings.Codec, o.settings.Options, func(options **C.AVDictionary) C.int { return C.avcodec_open2(encoder, codec, options) })
	if err != nil {
		return err
	}

	const operation = "open the bitstream filter"
	var filter *C.AVBSFContext
	if err := checkStatus(operation, C.av_bsf_list_parse_str(C.CString(cmp.Or(o.settings.BitstreamFilter, "null")), &filter)); err != nil {
		return err
	}
	if err := checkStatus(operation, C.avcodec_parameters_from_context(filter.par_in, encoder)); err != nil {
		return err
	}
	filter.time_base_in, o.bitstreamFilter = tickTimeBase, filter
	return checkStatus(operation, C.av_bsf_init(filter))
}

func (o *output) writePicture(picture *C.AVFrame, pictures timing) error {
	ticks := int64(C.av_rescale_q(picture.pts, pictures.timeBase, tickTimeBase))
	if o.encoder == nil {
		if err := o.openEncoder(picture, pictures.frameRate); err != nil {
			return err
		}
		o.firstTicks = ticks
	}
	// The source's picture type would force the encoder's.
	picture.pict_type = C.AV_PICTURE_TYPE_NONE
	if slices.Contains(o.runEnds, o.pictureCount) {
		picture.pict_type = C.AV_PICTURE_TYPE_P
	}
	o.pictureCount++
	for ; len(o.keyframeOffsets) > 0 && o.keyframeOffsets[0] <= ticks-o.firstTicks+maxTickError; o.keyframeOffsets = o.keyframeOffsets[1:] {
		picture.pict_type = C.AV_PICTURE_TYPE_I
	}
	picture.pts = C.av_rescale_q(picture.pts, pictures.timeBase, o.encoder.time_base)
	return o.encodePicture(picture)
}

func (o *output) flush() error {
	if o.encoder == nil {
		return nil
	}
	if err := o.encodePicture(nil); err != nil {
		return err
	}
	return o.filterPacket(nil)
}

// encodePicture drains the encoder if picture is nil.
func (o *output) encodePicture(picture *C.AVFrame) error {
	status := C.avcodec_send_frame(o.encoder, picture)
	for status >= 0 {
		if status = C.avcodec_receive_packet(o.encoder, o.packet); isDrained(status) {
			return nil
		} else if status >= 0 {
			C.av_packet_rescale_ts(o.packet, o.encoder.time_base, tickTimeBase)
			if err := o.filterPacket(o.packet); err != nil {
				return err
			}
		}
	}
	return checkStatus("encode", status)
}

// filterPacket drains the bitstream filter if packet is nil.
func (o *output) filterPacket(packet *C.AVPacket) error {
	status := C.av_bsf_send_packet(o.bitstreamFilter, packet)
	for status >= 0 {
		if status = C.av_bsf_receive_packet(o.bitstreamFilter, o.packet); isDrained(status) {
			return nil
		} else if status >= 0 {
			err := o.writeFrame(media.Sample{
				PTS: int64(o.packet.pts), DTS: int64(o.packet.dts), IsKeyframe: o.packet.flags&C.AV_PKT_FLAG_KEY != 0,
				Data: unsafe.Slice((*byte)(o.packet.data), o.packet.size),
			})
			if C.av_packet_unref(o.packet); err != nil {
				return err
			}
		}
	}
	return checkStatus("filter the bitstream", status)
}
