package rtmp

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// maxPendingSEISize bounds the bytes that each message without a picture copies again.
const maxPendingSEISize = 16 << 10

// writePictures passes on each picture of a message. There may be two fields, or frames that a
// publisher has joined. Each further one is dated a millisecond later.
func (r *tagReader) writePictures(payload []byte, pts, dts int64) (err error) {
	writePicture := func(size int) error {
		data := r.buffer[:size]
		return r.writer.WriteVideo(media.Sample{PTS: pts, DTS: dts, Data: data, IsKeyframe: h264.IsKeyframe(data)})
	}
	r.buffer, r.pendingSEI = append(r.buffer[:0], r.pendingSEI...), r.pendingSEI[:0]
	slicesEnd := 0
	for len(payload) > 0 {
		start := len(r.buffer) + len(startCode)
		if payload, err = r.appendNALUnit(payload, r.lengthSize); err != nil {
			return err
		}
		if len(r.buffer) < start+2 || !h264.IsSlice(h264syntax.NALUType(r.buffer[start]&0x1f)) {
			continue
		}
		if slicesEnd > 0 && h264.StartsPicture(r.buffer[start:]) {
			if err := writePicture(slicesEnd); err != nil {
				return err
			}
			r.buffer, pts, dts = slices.Delete(r.buffer, 0, slicesEnd), pts+ticksPerMillisecond, dts+ticksPerMillisecond
		}
		slicesEnd = len(r.buffer)
	}
	if slicesEnd == 0 {
		for unitType, unit := range h264.IterateHeaders(r.buffer) {
			if unitType == h264syntax.NALUTypeSEI && len(r.pendingSEI)+len(unit) <= maxPendingSEISize {
				r.pendingSEI = append(append(r.pendingSEI, startCode...), unit...)
			}
		}
	}
	return writePicture(len(r.buffer))
}
