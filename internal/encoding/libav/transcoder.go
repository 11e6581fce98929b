//go:build libav

package libav

// #include <libavcodec/avcodec.h>
import "C"

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
)

// FrameWriter receives an encoded frame, and must not retain its Data.
type FrameWriter func(outputIndex int, frame media.Sample) error

// Transcoder decodes H.264 frames, and passes the pictures through a graph to its encoders.
type Transcoder struct {
	graphText string
	decoder   *C.AVCodecContext
	packet    *C.AVPacket
	picture   *C.AVFrame
	graph     *graph // Nil before the first picture, whose format it needs.
	outputs   []*output
	// writersByLabel consume the outputs of the graph.
	writersByLabel map[string][]pictureWriter
	endPTS         int64 // Above the PTS of every frame so far, also of one without a picture.
}

// NewTranscoder opens the decoder. The libraries log errors to standard error.
func NewTranscoder(pipeline resident.Pipeline, writeFrame FrameWriter) (*Transcoder, error) {
	C.av_log_set_level(C.AV_LOG_ERROR)
	C.av_log_set_flags(C.AV_LOG_SKIP_REPEATED)
	codec := C.avcodec_find_decoder_by_name(C.CString("h264"))
	if codec == nil {
		return nil, errors.New("libavcodec has no decoder h264")
	}
	t := &Transcoder{graphText: pipeline.Graph, decoder: C.avcodec_alloc_context3(codec), packet: C.av_packet_alloc(), picture: C.av_frame_alloc()}
	for index, settings := range pipeline.Outputs {
		t.outputs = append(t.outputs, newOutput(settings, func(frame media.Sample) error { return writeFrame(index, frame) }))
	}
	reductionWriters, err := newReductionWriters(pipeline.Reductions, t.outputs)
	if err != nil {
		return nil, err
	}
	t.writersByLabel = map[string][]pictureWriter{resident.ReductionLabel: reductionWriters}
	for index, output := range t.outputs {
		t.writersByLabel[fmt.Sprint("output", index)] = []pictureWriter{output.writePicture}
	}
	t.decoder.pkt_timebase = tickTimeBase
	return t, applyOptions("open the decoder", pipeline.DecoderOptions, func(options **C.AVDictionary) C.int {
		return C.avcodec_open2(t.decoder, codec, options)
	})
}

// WriteFrame takes the next access unit, and writes the frames that it completes. A damaged one is logged and skipped.
func (t *Transcoder) WriteFrame(frame media.Sample) error {
	if len(frame.Data) == 0 { // An empty packet would end the stream.
		return nil
	}
	if err := checkStatus("allocate a packet", C.av_new_packet(t.packet, C.int(len(frame.Data)))); err != nil {
		return err
	}
	defer C.av_packet_unref(t.packet)
	copy(unsafe.Slice((*byte)(t.packet.data), len(frame.Data)), frame.Data)
	t.packet.pts, t.packet.dts = C.int64_t(frame.PTS), C.int64_t(frame.DTS)
	t.endPTS = max(t.endPTS, frame.PTS+1)
	for _, output := range t.outputs {
		if first := output.settings.FirstPTS; frame.IsKeyframe && first != 0 && frame.PTS > first {
			output.keyframeOffsets = append(output.keyframeOffsets, frame.PTS-first)
		}
	}
	return t.decodePacket(t.packet)
}

// EndRun takes a record of resident.AppendRunEnd.
func (t *Transcoder) EndRun(outputIndex int, pictureIndex int64) {
	t.outputs[outputIndex].runEnds = append(t.outputs[outputIndex].runEnds, pictureIndex)
}

// Flush writes all remaining frames.
func (t *Transcoder) Flush() error {
	if err := t.decodePacket(nil); err != nil {
		return err
	}
	if t.graph == nil {
		return errors.New("decoder returned no picture")
	}
	if err := t.graph.flush(t.endPTS); err != nil {
		return err
	}
	for _, output := range t.outputs {
		if err := output.flush(); err != nil {
			return err
		}
	}
	return nil
}

// decodePacket drains the decoder if packet is nil.
func (t *Transcoder) decodePacket(packet *C.AVPacket) error {
	if err := logDecoderError(C.avcodec_send_packet(t.decoder, packet)); err != nil {
		return err
	}
	for {
		status := C.avcodec_receive_frame(t.decoder, t.picture)
		if isDrained(status) {
			return nil
		}
		err := logDecoderError(status)
		if status >= 0 {
			err = t.filterPicture()
		}
		if err != nil {
			return err
		}
	}
}

// logDecoderError returns only a lack of memory, after which the pictures of an intact stream would be wrong.
func logDecoderError(status C.int) error {
	err := checkStatus("decode", status)
	if err != nil && status != errorMemory {
		fmt.Fprintln(os.Stderr, err)
		return nil
	}
	return err
}

func (t *Transcoder) filterPicture() (err error) {
	t.picture.pts = t.picture.best_effort_timestamp
	if t.graph == nil {
		if t.graph, err = newGraph(t.graphText, t.picture, t.writersByLabel); err != nil {
			return err
		}
	}
	return t.graph.writePicture(t.picture)
}
