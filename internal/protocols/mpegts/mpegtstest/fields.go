package mpegtstest

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"

	bitstream "github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// unitWriter builds an H.264 NAL unit whose content needs no emulation prevention.
type unitWriter struct {
	data     [16 << 10]byte
	position int
}

func (w *unitWriter) writeBits(value, count int) *unitWriter {
	bitstream.WriteBitsUnsafe(w.data[:], &w.position, uint64(value), count)
	return w
}

func (w *unitWriter) writeGolomb(values ...int) *unitWriter {
	for _, value := range values {
		w.writeBits(value+1, 2*bits.Len(uint(value+1))-1)
	}
	return w
}

func (w *unitWriter) finish(header byte) []byte {
	w.writeBits(1, 1)
	return append([]byte{0, 0, 0, 1, header}, w.data[:(w.position+7)/8]...)
}

// GetFieldLuma returns the luma of every pixel in the field at index.
func GetFieldLuma(index int) byte { return byte(32 + index%48*4) }

// NewFieldPictures returns 160x96 video at 50 fields a second, with each field coded as a picture of its
// own (PAFF), which x264 cannot do. The macroblocks are raw samples; every 25th frame is an IDR picture.
func NewFieldPictures(fieldCount int) (fields []media.Sample) {
	const width, fieldHeight, gopLength, sliceTypeI, macroblockTypePCM = 10, 3, 50, 7, 25
	sps := new(unitWriter).writeBits(77<<16|30, 24).writeGolomb(0, 0, 0, 4, 1).writeBits(0, 1).writeGolomb(width-1, fieldHeight-1).writeBits(0b00100, 5).finish(0x67)
	pps := new(unitWriter).writeGolomb(0, 0).writeBits(0, 2).writeGolomb(0, 0, 0).writeBits(0, 3).writeGolomb(0, 0, 0).writeBits(0, 3).finish(0x68)
	for index := range fieldCount {
		order, data, header := index%gopLength, []byte{0, 0, 0, 1, 9, 0xf0}, byte(0x61)
		slice := new(unitWriter).writeGolomb(0, sliceTypeI, 0).writeBits(order/2%16, 4).writeBits(0b10|index%2, 2)
		if order == 0 {
			data, header = slices.Concat(data, sps, pps), 0x65
			slice.writeGolomb(index/gopLength).writeBits(order, 8).writeBits(0, 2)
		} else {
			slice.writeBits(order, 8).writeBits(0, 1)
		}
		slice.writeGolomb(0)
		samples := append(bytes.Repeat([]byte{GetFieldLuma(index)}, 256), bytes.Repeat([]byte{128}, 128)...)
		for range width * fieldHeight {
			offset := (slice.writeGolomb(macroblockTypePCM).position + 7) / 8
			slice.position = 8 * (offset + copy(slice.data[offset:], samples))
		}
		ticks := int64(media.TicksPerSecond + index*media.TicksPerSecond/50)
		fields = append(fields, media.Sample{PTS: ticks, DTS: ticks, Data: append(data, slice.finish(header)...), IsKeyframe: order == 0})
	}
	return fields
}
