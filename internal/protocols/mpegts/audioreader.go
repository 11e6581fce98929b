package mpegts

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
)

// audioReader divides an AAC track into ADTS frames, which may span PES packets.
type audioReader struct {
	pes  pesReader
	emit func(media.Sample) error

	header     pesHeader    // Of data.
	data       []byte       // The payload of the current PES packet.
	tail       media.Sample // A frame that continues in the next PES packet.
	nextPTS    int64        // The end of the latest frame.
	hasStarted bool         // nextPTS is known.

	// contiguousSize is how much of data precedes the first gap in the continuity counter. Some muxers
	// count wrongly, so hasLoss is set only if the PES packet also differs from its declared length.
	contiguousSize int
	hasLoss        bool
}

func (r *audioReader) readPayload(payload []byte, isStart, skipsCounter bool) error {
	data, followsHeader, err := r.pes.readPayload(payload, isStart)
	if err == nil && followsHeader {
		err = r.splitPacket()
		r.header = r.pes.header
	}
	if err != nil {
		return err
	}
	if r.contiguousSize == len(r.data) && (isStart || !skipsCounter) {
		r.contiguousSize += len(data)
	}
	if r.data = append(r.data, data...); len(r.data) > MaxFrameSize {
		return fmt.Errorf("audio PES packet has more than %d bytes", MaxFrameSize)
	}
	r.hasLoss = r.contiguousSize < len(r.data) && r.pes.hasLength && r.pes.missingSize != 0
	if !r.pes.isComplete() {
		return nil
	}
	r.pes.isOpen = false // What follows without a header belongs to a packet whose start was lost.
	return r.splitPacket()
}

func (r *audioReader) flush() error {
	if err := r.pes.checkEnd(); err != nil {
		return err
	}
	return r.splitPacket()
}

// splitPacket emits the frames that end in the current PES packet.
func (r *audioReader) splitPacket() error {
	data, hasLoss := r.data, r.hasLoss
	if hasLoss { // The time of the frames after the loss is unknown.
		data = data[:r.contiguousSize]
	}
	if r.data, r.contiguousSize, r.hasLoss = r.data[:0], 0, false; len(data) == 0 || !r.header.hasTimestamps && !r.hasStarted {
		return nil
	}
	if tail := &r.tail; len(tail.Data) > 0 {
		tailSize := len(tail.Data)
		tail.Data = append(tail.Data, data[:min(len(data), aac.MaxADTSFrameSize)]...)
		header, isValid := aac.ParseADTSHeader(tail.Data)
		if len(tail.Data) < max(aac.ADTSHeaderSize, header.FrameSize) {
			return nil
		}
		frame := *tail
		tail.Data = tail.Data[:0]
		if _, isRestarted := aac.ParseADTSHeader(data); isValid && !isRestarted {
			frame.Data, data = frame.Data[:header.FrameSize], data[header.FrameSize-tailSize:]
			r.nextPTS = (frame.PTS + header.ConvertSamples(header.SampleCount)) & media.TimestampMask
			if err := r.emit(frame); err != nil {
				return err
			}
		}
	}
	if data = aac.SkipPartialADTSFrame(data); r.header.hasTimestamps && len(data) > 0 {
		r.nextPTS, r.hasStarted = r.header.pts, true
	}
	for firstPTS, sampleCount := r.nextPTS, 0; len(data) > 0; {
		header, isValid := aac.ParseADTSHeader(data)
		if len(data) < max(aac.ADTSHeaderSize, header.FrameSize) {
			if !hasLoss {
				r.tail = media.Sample{PTS: r.nextPTS, DTS: r.nextPTS, Data: append(r.tail.Data, data...)}
			}
			return nil
		}
		if !isValid {
			return nil // The rest of this PES packet was damaged in transit.
		}
		if header.Config.HasCustomLayout() {
			return aac.ErrChannelLayout
		}
		if err := r.emit(media.Sample{PTS: r.nextPTS, DTS: r.nextPTS, Data: data[:header.FrameSize]}); err != nil {
			return err
		}
		data, sampleCount = data[header.FrameSize:], sampleCount+header.SampleCount
		r.nextPTS = (firstPTS + header.ConvertSamples(sampleCount)) & media.TimestampMask
	}
	return nil
}
