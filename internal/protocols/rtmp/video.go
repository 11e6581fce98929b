package rtmp

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// maxPendingSEISize bounds the bytes that each message without a picture copies again.
const maxPendingSEISize = 16 << 10

// writePictures passes on each picture of a message. There may be two fields, or frames that a
// publisher has joined. Each further one is dated a millisecond later.
func (r *tagReader) writePictures(payload []byte, pts, dts int64) (err error) {
	writePicture := func(size int) error {
		data := r.buffer[:size]
		return r.writer.WriteVideo(mpegts.Frame{PTS: pts, DTS: dts, Data: data, IsKeyframe: mpegts.IsKeyframe(data)})
	}
	r.buffer, r.pendingSEI = append(r.buffer[:0], r.pendingSEI...), r.pendingSEI[:0]
	slicesEnd := 0
	for len(payload) > 0 {
		start := len(r.buffer) + len(startCode)
		if payload, err = r.appendNALUnit(payload, r.lengthSize); err != nil {
			return err
		}
		if len(r.buffer) < start+2 || !mpegts.IsSlice(h264.NALUType(r.buffer[start]&0x1f)) {
			continue
		}
		if slicesEnd > 0 && mpegts.StartsPicture(r.buffer[start:]) {
			if err := writePicture(slicesEnd); err != nil {
				return err
			}
			r.buffer, pts, dts = slices.Delete(r.buffer, 0, slicesEnd), pts+ticksPerMillisecond, dts+ticksPerMillisecond
		}
		slicesEnd = len(r.buffer)
	}
	if slicesEnd == 0 {
		for unitType, unit := range mpegts.IterateHeaders(r.buffer) {
			if unitType == h264.NALUTypeSEI && len(r.pendingSEI)+len(unit) <= maxPendingSEISize {
				r.pendingSEI = append(append(r.pendingSEI, startCode...), unit...)
			}
		}
	}
	return writePicture(len(r.buffer))
}
