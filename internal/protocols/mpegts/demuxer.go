package mpegts

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// maxSizeBeforePMT is how many bytes may precede the first PMT.
const maxSizeBeforePMT = 4 << 20

var (
	// ErrNotMPEGTS means that a packet does not start with the sync byte.
	ErrNotMPEGTS = errors.New("data is not MPEG-TS")
	// ErrTruncated means that the input ended inside a packet or a frame.
	ErrTruncated = errors.New("MPEG-TS data is truncated")
)

// Demuxer turns a transport stream into frames, whose timestamps keep their 33-bit values. It reads
// the first program's first H.264 and first AAC track. It tolerates lost packets, as decoders do.
type Demuxer struct {
	writer FrameWriter
	layout Layout

	pat, pmt     sectionReader
	video, audio pesReader
	counters     struct{ pat, pmt, video, audio packetCounter }
	hasPCR       bool
	audioTail    Frame // An ADTS frame that continues in the next PES packet.

	offset      int64 // Of the next packet.
	partial     [PacketSize]byte
	partialSize int
}

// NewDemuxer returns a Demuxer that passes frames to writer.
func NewDemuxer(writer FrameWriter) *Demuxer {
	demuxer := &Demuxer{writer: writer, layout: Layout{PCRDelay: NewLayout(0, false).PCRDelay}}
	demuxer.pat = sectionReader{tableID: tableIDPAT, emit: demuxer.readPAT}
	demuxer.pmt = sectionReader{tableID: tableIDPMT, emit: demuxer.readPMT}
	demuxer.video = pesReader{emit: demuxer.emitVideo, maxKeptSize: MaxFrameSize}
	demuxer.audio = pesReader{emit: demuxer.emitAudio, maxKeptSize: MaxFrameSize}
	return demuxer
}

// Write implements io.Writer. The stream may be split anywhere. After an error the Demuxer is unusable.
func (d *Demuxer) Write(data []byte) (int, error) {
	size := len(data)
	if d.partialSize > 0 {
		count := copy(d.partial[d.partialSize:], data)
		data, d.partialSize = data[count:], d.partialSize+count
		if d.partialSize < PacketSize {
			return size, nil
		}
		if err := d.readPacket(&d.partial); err != nil {
			return 0, err
		}
	}
	for ; len(data) >= PacketSize; data = data[PacketSize:] {
		if err := d.readPacket((*[PacketSize]byte)(data)); err != nil {
			return 0, err
		}
	}
	for _, counter := range []*packetCounter{&d.counters.pat, &d.counters.pmt, &d.counters.video, &d.counters.audio} {
		counter.detachPayload()
	}
	d.partialSize = copy(d.partial[:], data)
	if d.partialSize > 0 && data[0] != SyncByte {
		return 0, d.newSyncError(data[0])
	}
	return size, nil
}

// Flush emits the last frames. Call it only at a clean end of the stream: a video PES packet need
// not declare its length, so after an interruption the last one may be incomplete.
func (d *Demuxer) Flush() error {
	switch {
	case d.partialSize > 0:
		return fmt.Errorf("%w: the last packet has %d of %d bytes", ErrTruncated, d.partialSize, PacketSize)
	case d.layout.Video.Number == 0:
		return fmt.Errorf("%d bytes of MPEG-TS data hold no PAT and PMT", d.offset)
	}
	return errors.Join(d.video.flush(), d.audio.flush())
}

func (d *Demuxer) newSyncError(value byte) error {
	return fmt.Errorf("%w: byte %d is 0x%02x, expected the sync byte 0x%02x", ErrNotMPEGTS, d.offset, value, SyncByte)
}

func (d *Demuxer) readPacket(packet *[PacketSize]byte) error {
	const errorFlag, startFlag, adaptationFlag, payloadFlag = 0x80, 0x40, 0x20, 0x10
	if packet[0] != SyncByte {
		return d.newSyncError(packet[0])
	}
	d.offset += PacketSize
	if d.layout.Video.Number == 0 && d.offset > maxSizeBeforePMT {
		return fmt.Errorf("the first %d bytes of MPEG-TS data hold no PAT and PMT", maxSizeBeforePMT)
	}
	var adaptation []byte
	payload := packet[4:]
	if packet[3]&adaptationFlag != 0 {
		end := min(len(payload), 1+int(payload[0]))
		adaptation, payload = payload[1:end], payload[end:]
	}
	if packet[1]&errorFlag != 0 || packet[3]&payloadFlag == 0 || len(payload) == 0 {
		return nil
	}
	isStart, counter := packet[1]&startFlag != 0, packet[3]&counterMask
	switch binary.BigEndian.Uint16(packet[1:]) & pidMask {
	case patPID: // First, because 0 also stands for a PID that is not known yet.
		if d.counters.pat.acceptPacket(&d.layout.PAT, counter, payload) {
			return d.pat.readPayload(payload, isStart)
		}
	case d.layout.Video.Number:
		if d.counters.video.acceptPacket(&d.layout.Video, counter, payload) {
			err := d.video.readPayload(payload, isStart)
			if isStart && !d.hasPCR {
				d.readPCR(adaptation)
			}
			return err
		}
	case d.layout.Audio.Number:
		if d.counters.audio.acceptPacket(&d.layout.Audio, counter, payload) {
			return d.audio.readPayload(payload, isStart)
		}
	case d.layout.PMT.Number:
		if d.counters.pmt.acceptPacket(&d.layout.PMT, counter, payload) {
			return d.pmt.readPayload(payload, isStart)
		}
	}
	return nil
}

func (d *Demuxer) readPAT(section []byte) (err error) {
	if sectionNumber := section[6]; sectionNumber == 0 {
		d.layout.ProgramNumber, d.layout.PMT.Number, err = parsePAT(section)
	}
	return err
}

func (d *Demuxer) readPMT(section []byte) (err error) {
	if binary.BigEndian.Uint16(section[3:]) == d.layout.ProgramNumber {
		d.layout.Video.Number, d.layout.Audio.Number, err = parsePMT(section)
	}
	return err
}

// readPCR takes the PCR delay from the adaptation field of the packet that started the current frame.
func (d *Demuxer) readPCR(adaptation []byte) {
	if len(adaptation) < 7 || adaptation[0]&pcrFlag == 0 {
		return
	}
	pcr := int64(binary.BigEndian.Uint32(adaptation[1:]))<<1 | int64(adaptation[5]>>7)
	if delay := UnwrapTimestamp(d.video.frame.DTS-pcr, 0); delay >= 0 && delay <= 10*TicksPerSecond {
		d.layout.PCRDelay, d.hasPCR = delay, true
	}
}

func (d *Demuxer) emitVideo(frame Frame) error {
	frame.IsKeyframe = IsKeyframe(frame.Data)
	return d.writer.WriteVideo(frame)
}

// emitAudio splits a PES payload into ADTS frames. Its PTS belongs to the first frame that starts in it.
func (d *Demuxer) emitAudio(packet Frame) error {
	data := packet.Data
	if tail := &d.audioTail; len(tail.Data) > 0 {
		tailSize := len(tail.Data)
		tail.Data = append(tail.Data, data[:min(len(data), maxADTSFrameSize)]...)
		header, isValid := parseADTSHeader(tail.Data)
		if isValid && header.frameSize > len(tail.Data) {
			return nil
		}
		frame := *tail
		tail.Data = tail.Data[:0]
		if _, isRestarted := parseADTSHeader(data); isValid && !isRestarted {
			frame.Data, data = frame.Data[:header.frameSize], data[header.frameSize-tailSize:]
			if err := d.writer.WriteAudio(frame); err != nil {
				return err
			}
		}
	}
	data = skipPartialADTSFrame(data)
	for pts, sampleCount := packet.PTS, 0; len(data) > 0; {
		header, isValid := parseADTSHeader(data)
		if len(data) < max(ADTSHeaderSize, header.frameSize) {
			d.audioTail = Frame{PTS: pts, DTS: pts, Data: append(d.audioTail.Data, data...)}
			return nil
		}
		if !isValid {
			return nil // The rest of this PES packet was damaged in transit.
		}
		if err := d.writer.WriteAudio(Frame{PTS: pts, DTS: pts, Data: data[:header.frameSize]}); err != nil {
			return err
		}
		data, sampleCount = data[header.frameSize:], sampleCount+header.sampleCount
		pts = (packet.PTS + header.convertSamples(sampleCount)) & TimestampMask
	}
	return nil
}
