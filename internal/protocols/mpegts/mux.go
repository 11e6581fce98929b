package mpegts

import (
	"bytes"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	videoStreamID, audioStreamID = 0xe0, 0xc0
	randomAccessFlag, pcrFlag    = 0x40, 0x10
	// pcrFieldSize is the size of an adaptation field that holds only a PCR.
	pcrFieldSize = 8

	// Audio frames share a PES packet to save stuffing: up to maxAudioGroupCount of them, as long as
	// each is within maxAudioDrift ticks of the time that its position implies.
	maxAudioGroupCount = 6
	maxAudioDrift      = media.TicksPerSecond / 500
)

var stuffing = bytes.Repeat([]byte{0xff}, PacketSize)

// Mux appends stream to buffer as one segment: PAT, PMT, the first video frame, then both tracks in
// DTS order. Each PID's continuity counter covers the range that the layout gives. Video frames are
// written unchanged, so each should start with an access unit delimiter.
func Mux(buffer []byte, stream Stream) []byte {
	layout := stream.Layout
	video := trackMuxer{pid: layout.Video, streamID: videoStreamID, frames: stream.Video, hasPCR: true, pcrDelay: layout.PCRDelay}
	audio := trackMuxer{pid: layout.Audio, streamID: audioStreamID, hasPCR: layout.Video.Number == 0, pcrDelay: layout.PCRDelay}
	if layout.Audio.Number != 0 {
		audio.frames = stream.Audio
	}
	const maxTablePacketCount = 2 * (counterMask + 1)
	buffer = slices.Grow(buffer, (maxTablePacketCount+video.planPadding()+audio.planPadding())*PacketSize)

	pat, pmt := buildPAT(layout), buildPMT(layout)
	buffer = appendTable(buffer, layout.PAT, layout.PAT.FirstCounter, pat)
	buffer = appendTable(buffer, layout.PMT, layout.PMT.FirstCounter, pmt)
	if len(video.frames) > 0 {
		buffer = video.appendPES(buffer)
	}
	buffer = appendTableRepeats(buffer, layout.PAT, pat)
	buffer = appendTableRepeats(buffer, layout.PMT, pmt)
	for len(video.frames)+len(audio.frames) > 0 {
		if len(audio.frames) == 0 || (len(video.frames) > 0 && video.frames[0].DTS <= audio.frames[0].DTS) {
			buffer = video.appendPES(buffer)
		} else {
			buffer = audio.appendPES(buffer)
		}
	}
	return buffer
}

func appendTable(buffer []byte, pid PID, counter uint8, section []byte) []byte {
	buffer = append(buffer, SyncByte, 0x40|byte(pid.Number>>8), byte(pid.Number), 0x10|counter&counterMask, 0)
	return append(append(buffer, section...), stuffing[:maxPayloadSize-1-len(section)]...)
}

// appendTableRepeats repeats a table that was written once until its counter reaches NextCounter.
func appendTableRepeats(buffer []byte, pid PID, section []byte) []byte {
	for counter := pid.FirstCounter + 1; (counter^pid.NextCounter)&counterMask != 0; counter++ {
		buffer = appendTable(buffer, pid, counter, section)
	}
	return buffer
}

// trackMuxer writes the PES packets of one PID.
//
// Only a packet with payload advances the continuity counter. So padding is done by spreading the
// last bytes of a PES packet over additional transport packets, one byte each.
type trackMuxer struct {
	pid          PID // FirstCounter advances with each packet.
	streamID     byte
	frames       []media.Sample // Not written yet.
	hasPCR       bool
	pcrDelay     int64
	paddingCount int // Packets still to add.
}

// planPadding sets paddingCount and returns the number of packets, padding included.
func (m *trackMuxer) planPadding() int {
	total := 0
	for frames := m.frames; len(frames) > 0; {
		frameCount, _, packetCount := m.measurePES(frames)
		frames, total = frames[frameCount:], total+packetCount
	}
	m.paddingCount = (int(m.pid.NextCounter) - int(m.pid.FirstCounter) - total) & counterMask
	return total + m.paddingCount
}

// measurePES returns how many leading frames form the next PES packet, their size, and the least
// number of transport packets that hold it.
func (m *trackMuxer) measurePES(frames []media.Sample) (frameCount, payloadSize, packetCount int) {
	frameCount, payloadSize = 1, len(frames[0].Data)
	overhead := getPESHeaderSize(&frames[0])
	if m.hasPCR {
		overhead += pcrFieldSize
	}
	if header, isValid := aac.ParseADTSHeader(frames[0].Data); isValid && m.streamID == audioStreamID {
		for ; frameCount < min(len(frames), maxAudioGroupCount); frameCount++ {
			drift := frames[frameCount].PTS - frames[0].PTS - header.ConvertSamples(frameCount*header.SampleCount)
			if max(drift, -drift) > maxAudioDrift {
				break
			}
			payloadSize += len(frames[frameCount].Data)
		}
	}
	return frameCount, payloadSize, (overhead + payloadSize + maxPayloadSize - 1) / maxPayloadSize
}

// appendPES writes the next PES packet. buffer has the capacity for it.
func (m *trackMuxer) appendPES(buffer []byte) []byte {
	frameCount, remainingSize, packetCount := m.measurePES(m.frames)
	frames := m.frames[:frameCount]
	m.frames = m.frames[frameCount:]
	addedCount := max(0, min(m.paddingCount, remainingSize-packetCount))
	m.paddingCount -= addedCount
	packetCount += addedCount

	var headerArray [pesFixedHeaderSize + 2*timestampSize]byte
	var fieldArray [pcrFieldSize - 1]byte
	header := appendPESHeader(headerArray[:0], m.streamID, &frames[0], remainingSize)
	var fields []byte
	capacity := maxPayloadSize - len(header)
	if m.hasPCR {
		fields = m.appendPCR(fieldArray[:0], &frames[0])
		capacity -= pcrFieldSize
	}
	data := frames[0].Data
	for startFlag := byte(0x40); packetCount > 0; packetCount-- {
		size := min(capacity, remainingSize-(packetCount-1))
		remainingSize -= size
		buffer = append(buffer, SyncByte, startFlag|byte(m.pid.Number>>8), byte(m.pid.Number), 0x10|m.pid.FirstCounter&counterMask)
		m.pid.FirstCounter++
		if size < maxPayloadSize {
			buffer = append(appendAdaptationField(buffer, fields, maxPayloadSize-len(header)-size), header...)
			startFlag, header, fields, capacity = 0, nil, nil, maxPayloadSize
		}
		for size > len(data) {
			buffer, size = append(buffer, data...), size-len(data)
			frames = frames[1:]
			data = frames[0].Data
		}
		buffer, data = append(buffer, data[:size]...), data[size:]
	}
	return buffer
}

// appendPCR appends the flags and the PCR of an adaptation field.
func (m *trackMuxer) appendPCR(buffer []byte, frame *media.Sample) []byte {
	flags, pcr := byte(pcrFlag), frame.DTS-m.pcrDelay
	if frame.IsKeyframe {
		flags |= randomAccessFlag
	}
	return append(buffer, flags, byte(pcr>>25), byte(pcr>>17), byte(pcr>>9), byte(pcr>>1), byte(pcr<<7)|0x7e, 0)
}

// appendAdaptationField fills size bytes after the packet header with which buffer ends.
func appendAdaptationField(buffer, fields []byte, size int) []byte {
	if size == 0 {
		return buffer
	}
	buffer[len(buffer)-1] |= 0x20
	buffer = append(buffer, byte(size-1))
	if size == 1 {
		return buffer
	}
	if len(fields) == 0 {
		return append(append(buffer, 0), stuffing[:size-2]...)
	}
	return append(append(buffer, fields...), stuffing[:size-1-len(fields)]...)
}
