package mpegts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// maxSizeBeforePMT is how many bytes may precede the first PMT.
const maxSizeBeforePMT = 4 << 20

var (
	// ErrNotMPEGTS means that no packet can be found in the data.
	ErrNotMPEGTS = errors.New("data is not MPEG-TS")
	// ErrTruncated means that the input ended inside a packet or a frame.
	ErrTruncated = errors.New("MPEG-TS data is truncated")
)

// Demuxer turns a transport stream into frames, whose timestamps keep their 33-bit values. It reads
// the first program's first H.264 and first AAC track. It tolerates lost packets and stray bytes, as
// decoders do, and marks the video frames that they damage (h264.MarkDamaged). A field picture is a frame of its own here; PictureParser finds the pairs.
type Demuxer struct {
	writer media.SampleWriter
	layout Layout

	pat, pmt sectionReader
	video    videoReader
	audio    audioReader
	counters struct{ pat, pmt, video, audio packetCounter }
	hasPCR   bool
	// ignoresLosses leaves each video frame as it arrived. What servers derive from a stored segment must not depend on their release.
	ignoresLosses bool
	// isVideoStuffed is set if the latest video packet has stuffing, with which muxers end a PES packet.
	isVideoStuffed bool
	// hasPATSinceVideo is set if a PAT has followed the latest video packet, as at the start of a file.
	hasPATSinceVideo bool
	// countsAcrossPES is set once a video PES packet has started with a counter other than 0.
	countsAcrossPES bool
	// audioTicksSinceVideo is the audio that has followed the latest video packet.
	audioTicksSinceVideo int64
	// audioTrackCount counts the PMT's audio tracks in any codec.
	audioTrackCount int

	offset   int64  // Of pending in the stream.
	pending  []byte // Less than syncWindowSize bytes between calls.
	junkSize int    // Bytes skipped since the latest packet.
	hasJunk  bool
}

// NewDemuxer returns a Demuxer that passes frames to writer.
func NewDemuxer(writer media.SampleWriter) *Demuxer {
	demuxer := &Demuxer{writer: writer, layout: Layout{PCRDelay: NewLayout(0, false).PCRDelay}}
	demuxer.pat = sectionReader{tableID: tableIDPAT, emit: demuxer.readPAT}
	demuxer.pmt = sectionReader{tableID: tableIDPMT, emit: demuxer.readPMT}
	demuxer.video.emit = func(frame media.Sample) error { return writer.WriteVideo(frame) }
	demuxer.audio.emit = demuxer.emitAudio
	return demuxer
}

// KeyframePlanner is a SampleWriter that may rely on a keyframe before it has arrived.
type KeyframePlanner interface {
	media.SampleWriter
	// NeedsEveryKeyframe reports whether a damaged keyframe must be replaced by another keyframe.
	NeedsEveryKeyframe() bool
}

// NewLiveDemuxer is NewDemuxer for a publisher's stream, whose video it keeps valid after lost packets.
func NewLiveDemuxer(writer media.SampleWriter) *Demuxer {
	demuxer := NewDemuxer(writer)
	demuxer.video.concealer = new(h264.Concealer)
	if planner, isPlanner := writer.(KeyframePlanner); isPlanner {
		demuxer.video.concealer.NeedsEveryKeyframe = planner.NeedsEveryKeyframe
	}
	return demuxer
}

// emitAudio also emits the last video frame before a still screen, which no next frame would reveal in time.
func (d *Demuxer) emitAudio(frame media.Sample) error {
	const minPauseTicks = 2 * media.TicksPerSecond
	if d.audioTicksSinceVideo += aac.GetAudioTicks(frame.Data); d.audioTicksSinceVideo > minPauseTicks && d.hasWholeVideoFrame() {
		if err := d.video.emitPendingFrame(); err != nil {
			return err
		}
	}
	return d.writer.WriteAudio(frame)
}

// hasWholeVideoFrame reports whether the video is known to end with a frame.
func (d *Demuxer) hasWholeVideoFrame() bool {
	return (d.video.pes.isComplete() || d.isVideoStuffed) && !d.video.isUnaligned
}

// Write implements io.Writer. The stream may be split anywhere. After an error the Demuxer is unusable.
func (d *Demuxer) Write(data []byte) (int, error) {
	size := len(data)
	// Only the start of data is copied behind the pending bytes, until those are used up.
	for len(data) > 0 {
		input, count := data, len(data)
		if len(d.pending) > 0 {
			count = min(count, syncWindowSize)
			d.pending = append(d.pending, data[:count]...)
			input = d.pending
		}
		rest, err := d.readPackets(input, false)
		if err != nil {
			return 0, err
		}
		for _, counter := range []*packetCounter{&d.counters.pat, &d.counters.pmt, &d.counters.video, &d.counters.audio} {
			counter.detachPayload()
		}
		if len(d.pending) > 0 && len(rest) <= count {
			count, rest = count-len(rest), nil
		}
		data, d.pending = data[count:], append(d.pending[:0], rest...)
	}
	return size, nil
}

// Flush emits the last frames. Call it only at a clean end of the stream: a video PES packet need
// not declare its length, so after an interruption the last one may be incomplete.
func (d *Demuxer) Flush() error { return d.flush(true) }

// FlushCompleteFrames is Flush after an interruption. It drops the last video frame unless that is known to be complete.
func (d *Demuxer) FlushCompleteFrames() error { return d.flush(false) }

func (d *Demuxer) flush(isCleanEnd bool) error {
	rest, err := d.readPackets(d.pending, true)
	switch d.pending = nil; {
	case err != nil:
		return err
	case len(rest) > 0 && isCleanEnd:
		return fmt.Errorf("%w: the last packet has %d of %d bytes", ErrTruncated, len(rest), PacketSize)
	case d.layout.Video.Number == 0 && d.junkSize > 0:
		return d.newSyncError()
	case d.layout.Video.Number == 0:
		return fmt.Errorf("%d bytes of MPEG-TS data hold no PAT and PMT", d.offset)
	}
	if !isCleanEnd && !d.hasWholeVideoFrame() {
		return errors.Join(d.video.scan(), d.audio.flush())
	}
	return errors.Join(d.video.flush(), d.audio.flush())
}

// hasStuffing reports whether an adaptation field, which is nil if absent, is longer than its content (ISO/IEC 13818-1, table 2-6).
func hasStuffing(adaptation []byte) bool {
	const originalPCRFlag, splicingPointFlag, privateDataFlag, extensionFlag, pcrSize = 0x08, 0x04, 0x02, 0x01, 6
	if len(adaptation) == 0 || adaptation[0] == 0 {
		return adaptation != nil
	}
	flags := adaptation[0]
	size := 1 + pcrSize*bits.OnesCount8(flags&(pcrFlag|originalPCRFlag)) + bits.OnesCount8(flags&splicingPointFlag)
	for _, flag := range [...]byte{privateDataFlag, extensionFlag} {
		if flags&flag != 0 && size < len(adaptation) {
			size += 1 + int(adaptation[size])
		}
	}
	return size < len(adaptation)
}

func (d *Demuxer) readPacket(packet *[PacketSize]byte) error {
	const errorFlag, startFlag, adaptationFlag, payloadFlag = 0x80, 0x40, 0x20, 0x10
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
		d.hasPATSinceVideo = true
		if d.counters.pat.acceptPacket(&d.layout.PAT, counter, payload) {
			return d.pat.readPayload(payload, isStart)
		}
	case d.layout.Video.Number:
		if d.counters.video.acceptPacket(&d.layout.Video, counter, payload) {
			d.checkVideoCounter(counter, isStart, adaptation)
			d.isVideoStuffed, d.hasPATSinceVideo, d.audioTicksSinceVideo = hasStuffing(adaptation), false, 0
			err := d.video.readPayload(payload, isStart)
			if isStart && !d.hasPCR {
				d.readPCR(adaptation)
			}
			return err
		}
	case d.layout.Audio.Number:
		if skipsCounter := counter != d.layout.Audio.NextCounter; d.counters.audio.acceptPacket(&d.layout.Audio, counter, payload) {
			return d.audio.readPayload(payload, isStart, skipsCounter)
		}
	case d.layout.PMT.Number:
		if d.counters.pmt.acceptPacket(&d.layout.PMT, counter, payload) {
			return d.pmt.readPayload(payload, isStart)
		}
	}
	return nil
}

// checkVideoCounter records a loss before a video packet that was accepted.
func (d *Demuxer) checkVideoCounter(counter uint8, isStart bool, adaptation []byte) {
	const discontinuityFlag = 0x80
	var flags byte
	if len(adaptation) > 0 {
		flags = adaptation[0]
	}
	if d.counters.video.followsLoss && flags&discontinuityFlag == 0 && !d.ignoresLosses {
		// Another file starts with a PAT. Both counters restart, or both skip before a keyframe.
		// Some muxers restart the counter in each PES packet.
		startsFile := d.hasPATSinceVideo && (counter == 0 && d.layout.PAT.NextCounter == 1 || flags&randomAccessFlag != 0 && !d.counters.pat.isContinued)
		isRestart := isStart && (startsFile || counter == 0 && !d.countsAcrossPES)
		d.video.recordLoss(isStart, d.isVideoStuffed || isRestart)
	}
	d.countsAcrossPES = d.countsAcrossPES || isStart && counter != 0
}

func (d *Demuxer) readPAT(section []byte) (err error) {
	if sectionNumber := section[6]; sectionNumber == 0 {
		d.layout.ProgramNumber, d.layout.PMT.Number, err = parsePAT(section)
	}
	return err
}

func (d *Demuxer) readPMT(section []byte) (err error) {
	if binary.BigEndian.Uint16(section[3:]) != d.layout.ProgramNumber {
		return nil
	}
	d.layout.Video.Number, d.layout.Audio.Number, d.audioTrackCount, err = parsePMT(section)
	if listener, isListener := d.writer.(TrackListener); isListener && err == nil {
		listener.DeclareAudio(aac.AudioConfig{}, d.audioTrackCount)
	}
	return err
}

// readPCR takes the PCR delay from the adaptation field of the packet that started the current frame.
func (d *Demuxer) readPCR(adaptation []byte) {
	if len(adaptation) < 7 || adaptation[0]&pcrFlag == 0 {
		return
	}
	pcr := int64(binary.BigEndian.Uint32(adaptation[1:]))<<1 | int64(adaptation[5]>>7)
	if delay := media.UnwrapTimestamp(d.video.pes.header.dts-pcr, 0); delay >= 0 && delay <= 10*media.TicksPerSecond {
		d.layout.PCRDelay, d.hasPCR = delay, true
	}
}
