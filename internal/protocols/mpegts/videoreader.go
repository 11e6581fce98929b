package mpegts

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// maxUnscannedSize bounds the delay of a frame in a PES packet that holds many.
	maxUnscannedSize = 64 << 10
	maxPESCount      = 4096
)

// videoReader divides an H.264 track into access units (ITU-T H.264, 7.4.1.2.3). Their boundaries need
// not be those of the PES packets, and not every access unit has timestamps.
type videoReader struct {
	pes  pesReader
	emit func(media.Sample) error

	data        []byte // From the start of the current access unit.
	scannedSize int
	packets     []packetStart // The PES packets that overlap data.
	hasUnit     bool          // data starts with a NAL unit.
	hasSlice    bool
	// nextOffset, if positive, is the first NAL unit after a slice that may start the next access unit.
	nextOffset int
	// delimiterOffset is positive if the access unit's delimiter follows units that trailed the previous frame.
	delimiterOffset int
	losses          []packetLoss // Those in data, in order.
	// hasLosses is set once a frame has been changed for one.
	hasLosses bool
	// concealer is nil unless the frames are those of a whole stream. Damaged ones are then only marked.
	concealer *h264.Concealer

	clock videoClock
	// isUnaligned is set once a PES packet has started inside an access unit.
	isUnaligned bool
	// startsInsideFrame is set if data precedes the track's first NAL unit.
	startsInsideFrame bool
	// endsWithSEI is set if an SEI follows the track's last slice.
	endsWithSEI bool
}

type packetStart struct {
	pesHeader
	offset int // In videoReader.data; negative if the packet started in an earlier access unit.
}

// packetLoss is a position in videoReader.data at which transport packets are missing.
// Some muxers count wrongly, so a frame is damaged only if the PES packets do not contradict that.
type packetLoss struct {
	offset int
	// followsPES is set if a PES packet has ended there, and precedesPES if one starts there.
	followsPES, precedesPES bool
}

// recordLoss precedes the first packet after a loss. mayHaveEnded says whether a PES packet without a length counts as complete.
func (r *videoReader) recordLoss(isStart, mayHaveEnded bool) {
	if count := len(r.losses); len(r.data) > 0 && (count == 0 || r.losses[count-1].offset < len(r.data)) {
		r.losses = append(r.losses, packetLoss{len(r.data), r.pes.isComplete() || mayHaveEnded && !r.pes.hasLength, isStart})
	}
}

// retractLosses removes the losses inside the latest PES packet, which has had exactly its declared length.
func (r *videoReader) retractLosses() {
	for count := len(r.losses); count > 0 && len(r.packets) > 0 && r.losses[count-1].offset > r.packets[len(r.packets)-1].offset; count-- {
		r.losses = r.losses[:count-1]
	}
}

// applyLoss returns the first size bytes without the remains of a later frame.
func (r *videoReader) applyLoss(size int) (data []byte, isDamaged bool) {
	index := slices.IndexFunc(r.losses, func(loss packetLoss) bool { return loss.offset <= size && (!loss.followsPES || !loss.precedesPES) })
	if index < 0 {
		return r.data[:size], false
	}
	r.hasLosses = true
	if loss := r.losses[index]; loss.followsPES && !r.isUnaligned && h264.HasSlice(r.data[:loss.offset]) {
		return r.data[:loss.offset], false
	}
	return r.data[:size], true
}

// concealLoss returns the frame that the first size bytes hold, as it is emitted.
func (r *videoReader) concealLoss(frame media.Sample, size int, isDamaged bool) media.Sample {
	switch {
	case r.concealer != nil:
		if frame = r.concealer.Conceal(frame, isDamaged); len(r.losses) > 0 && r.losses[0].offset <= size {
			r.concealer.RecordLoss()
		}
	case isDamaged:
		frame.Data = h264.MarkDamaged(frame.Data)
	}
	return frame
}

func (r *videoReader) readPayload(payload []byte, isStart bool) error {
	data, followsHeader, err := r.pes.readPayload(payload, isStart)
	if err != nil {
		return err
	}
	if followsHeader {
		if last := len(r.packets) - 1; last >= 0 && r.packets[last].offset == len(r.data) {
			r.packets = r.packets[:last] // It was empty.
		}
		if len(r.packets) == maxPESCount {
			return fmt.Errorf("frame spans more than %d PES packets", maxPESCount)
		}
		r.packets = append(r.packets, packetStart{r.pes.header, len(r.data)})
	}
	if r.data = append(r.data, data...); len(r.losses) > 0 && len(data) > 0 && r.pes.hasLength && r.pes.missingSize == 0 {
		r.retractLosses()
	}
	if !followsHeader && len(r.data)-r.scannedSize < maxUnscannedSize {
		return nil
	}
	return r.scan()
}

// scan emits the access units that the unscanned bytes complete.
func (r *videoReader) scan() error {
	const prefixSize = 5 // A start code, the NAL unit header and the first bit of a slice header.
	for {
		index := bytes.Index(r.data[r.scannedSize:], h264.ShortStartCode)
		if index < 0 || r.scannedSize+index+prefixSize > len(r.data) {
			r.scannedSize = max(r.scannedSize, len(r.data)-prefixSize)
			if len(r.data) > MaxFrameSize {
				return fmt.Errorf("frame has more than %d bytes", MaxFrameSize)
			}
			return nil
		}
		offset := r.scannedSize + index
		r.scannedSize = offset + len(h264.ShortStartCode)
		unitType, startsPicture := h264syntax.NALUType(r.data[offset+3]&0x1f), h264.StartsPicture(r.data[offset+3:])
		if offset > 0 && r.data[offset-1] == 0 {
			offset-- // zero_byte
		}
		if err := r.readUnit(offset, unitType, startsPicture); err != nil {
			return err
		}
	}
}

func (r *videoReader) readUnit(offset int, unitType h264syntax.NALUType, startsPicture bool) (err error) {
	switch {
	case !r.hasUnit:
		r.hasUnit, r.startsInsideFrame = true, len(bytes.Trim(r.data[:offset], "\x00")) > 0
		r.discard(offset)
	case !r.hasSlice:
		// The units that trailed the previous frame may include a delimiter.
		if unitType == h264syntax.NALUTypeAccessUnitDelimiter && r.findPacketAt(offset) >= 0 {
			r.delimiterOffset = offset
		}
	case startsPicture || unitType == h264syntax.NALUTypeAccessUnitDelimiter:
		size := cmp.Or(r.nextOffset, offset)
		if err = r.emitFrame(size); unitType == h264syntax.NALUTypeAccessUnitDelimiter {
			r.delimiterOffset = offset - size
		}
	case h264.IsSlice(unitType):
		r.nextOffset = 0
	case unitType >= h264syntax.NALUTypeSEI && unitType <= h264syntax.NALUTypePPS:
		r.nextOffset = cmp.Or(r.nextOffset, offset)
	}
	r.hasSlice = r.hasSlice || h264.IsSlice(unitType)
	return err
}

// findPacketAt returns the index of the PES packet with timestamps that starts with the NAL unit at offset, or -1.
func (r *videoReader) findPacketAt(offset int) int {
	return slices.IndexFunc(r.packets, func(packet packetStart) bool {
		return packet.hasTimestamps && (packet.offset == offset || packet.offset == offset+1)
	})
}

// emitFrame emits the first size bytes. It drops a frame that precedes the track's first timestamps.
func (r *videoReader) emitFrame(size int) (err error) {
	data, isDamaged := r.applyLoss(size)
	frame := media.Sample{Data: data, IsKeyframe: h264.IsKeyframe(data)}
	// At offset 1, the zero byte before the start code was the previous packet's padding.
	index := slices.IndexFunc(r.packets, func(packet packetStart) bool { return packet.hasTimestamps && packet.offset <= 1 })
	// A PES packet that starts at the delimiter has the frame's timestamps, whichever packet held the earlier units.
	if delimiterIndex := r.findPacketAt(r.delimiterOffset); r.delimiterOffset > 0 && delimiterIndex >= 0 {
		index, r.isUnaligned = delimiterIndex, true
	}
	if index >= 0 {
		frame.PTS, frame.DTS, r.packets[index].hasTimestamps = r.packets[index].pts, r.packets[index].dts, false
		r.clock.record(frame)
	}
	if index >= 0 || r.clock.extrapolate(&frame) {
		err = r.emit(r.concealLoss(frame, size, isDamaged))
	}
	r.isUnaligned = r.isUnaligned || slices.ContainsFunc(r.packets, func(packet packetStart) bool {
		return packet.hasTimestamps && packet.offset > 0 && packet.offset < size-1
	})
	r.discard(size)
	r.hasSlice, r.nextOffset, r.delimiterOffset = false, 0, 0
	return err
}

func (r *videoReader) discard(size int) {
	r.data, r.scannedSize = r.data[:copy(r.data, r.data[size:])], max(0, r.scannedSize-size)
	for index := range r.losses {
		r.losses[index].offset -= size
	}
	r.losses = slices.DeleteFunc(r.losses, func(loss packetLoss) bool { return loss.offset <= 0 })
	endedCount := 0
	for index := range r.packets {
		if r.packets[index].offset -= size; r.packets[index].offset <= 0 {
			endedCount = index
		}
	}
	r.packets = slices.Delete(r.packets, 0, endedCount)
}

// emitPendingFrame emits the current access unit, whose last slice must have ended, unless units trail it.
func (r *videoReader) emitPendingFrame() error {
	if err := r.scan(); err != nil || !r.hasSlice || r.nextOffset > 0 || r.isUnaligned {
		return err
	}
	return r.emitFrame(len(r.data))
}

// flush emits the last access unit unless it is known to be incomplete.
func (r *videoReader) flush() error {
	if err := cmp.Or(r.scan(), r.pes.checkEnd()); err != nil || !r.hasSlice {
		return err
	}
	if r.nextOffset > 0 {
		for unitType := range h264.IterateHeaders(r.data[r.nextOffset:]) {
			r.endsWithSEI = r.endsWithSEI || unitType == h264syntax.NALUTypeSEI
		}
	}
	return r.emitFrame(len(r.data))
}

// videoClock estimates the timestamps that a stream omits. Their order is restored with the others'.
type videoClock struct {
	hasStarted    bool
	dts           int64 // The latest one received.
	frameCount    int64 // Since then.
	frameTicks    int64
	keyframeDelay int64
}

// isEstimating reports whether the latest frame had no timestamps.
func (c *videoClock) isEstimating() bool { return c.frameCount > 0 }

func (c *videoClock) record(frame media.Sample) {
	if step := media.UnwrapTimestamp(frame.DTS-c.dts, 0) / (c.frameCount + 1); c.hasStarted && step > 0 && step <= media.TicksPerSecond/10 {
		c.frameTicks = step
	}
	if c.frameTicks == 0 {
		if format, err := h264.ParseFormat(frame.Data); err == nil && format.FrameRate > 0 {
			c.frameTicks = int64(media.TicksPerSecond / format.FrameRate)
		}
	}
	if frame.IsKeyframe {
		c.keyframeDelay = frame.PTS - frame.DTS
	}
	c.hasStarted, c.dts, c.frameCount = true, frame.DTS, 0
}

func (c *videoClock) extrapolate(frame *media.Sample) bool {
	if !c.hasStarted {
		return false
	}
	c.frameCount++
	dts := c.dts + c.frameCount*cmp.Or(c.frameTicks, media.TicksPerSecond/media.DefaultFrameRate)
	frame.PTS, frame.DTS = (dts+c.keyframeDelay)&media.TimestampMask, dts&media.TimestampMask
	return true
}
