package rtmp

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	// maxPendingSEISize bounds the bytes that each message without a picture copies again.
	maxPendingSEISize = 16 << 10
	// videoHeaderTimeout bounds the duration of the frames before the first SPS.
	videoHeaderTimeout = timing.Session
)

func (r *tagReader) readVideo(m message) error {
	body := m.body
	if len(body) < 2 || body[0]>>4&7 == videoFrameCommand {
		return nil
	}
	r.hasVideo = true
	codec, packetType, payload := body[0]&0x0f, body[1], body[2:]
	hasCompositionTime := packetType != packetSequenceEnd
	if body[0]&videoEnhancedFlag != 0 {
		var err error
		if packetType, payload, err = parseEnhancedHeader(body, "avc1", packetVideoMultitrack); errors.Is(err, errMultitrack) {
			packetType, payload, err = unwrapVideoTrack(payload)
		}
		if err != nil {
			return err
		}
		hasCompositionTime = packetType == packetCodedFrames
	} else if codec != videoCodecH264 {
		return &media.UnsupportedCodecError{Codec: cmp.Or(videoCodecNames[codec], fmt.Sprint("with FLV ID ", codec))}
	}
	var compositionTime int64
	if hasCompositionTime {
		if len(payload) < compositionTimeFieldSize {
			return fmt.Errorf("RTMP video message has only %d bytes", len(body))
		}
		compositionTime, payload = int64(parseUint24(payload))<<40>>40, payload[compositionTimeFieldSize:]
	}
	switch {
	case len(payload) == 0: // FFmpeg sends an empty sequence header first if it copies a stream with in-band parameter sets.
	case packetType == packetSequenceStart:
		return r.readVideoConfiguration(payload)
	case packetType == packetCodedFrames, packetType == packetCodedFramesX:
		dts := r.unwrapTime(m.timestamp)
		return r.readFrame(media.Sample{PTS: dts + compositionTime*ticksPerMillisecond, DTS: dts, Data: payload})
	}
	return nil
}

// unwrapVideoTrack returns the packet of a multitrack message that holds only track 0.
func unwrapVideoTrack(body []byte) (packetType byte, payload []byte, err error) {
	const trackIDOffset = 1 + fourCCSize
	if len(body) <= trackIDOffset || body[0]>>4 != multitrackOneTrack || body[trackIDOffset] != 0 {
		return 0, nil, errMultitrack
	}
	return body[0] & 0x0f, body[trackIDOffset+1:], checkFourCC(body[1:trackIDOffset], "avc1")
}

// readVideoConfiguration passes on the parameter sets of a sequence header as an access unit without
// a picture, and then the frames that have waited for them.
func (r *tagReader) readVideoConfiguration(header []byte) error {
	units, err := r.framing.readSequenceHeader(header)
	if err == nil {
		err = r.writePictures(slices.Values(units), 0, 0)
	}
	if err != nil || !containsSPS(slices.Values(units)) {
		return err
	}
	r.hasSPS = true
	for _, sample := range r.earlyVideo.removeAll() {
		// A frame of another framing belongs to an earlier stream, as one from a relay's cache may.
		if units, err := r.framing.splitFrame(sample.Data); err == nil {
			if err := r.writePictures(units, sample.PTS, sample.DTS); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *tagReader) readFrame(sample media.Sample) error {
	units, err := r.framing.splitFrame(sample.Data)
	switch {
	case err != nil && isConfigurationRecord(sample.Data):
		return r.readVideoConfiguration(sample.Data)
	case r.hasSPS && err != nil:
		return err
	case r.hasSPS:
	case err == nil && containsSPS(units):
		r.hasSPS = true
		r.earlyVideo.removeAll() // In-band parameter sets apply only to what follows them.
	case r.earlyVideo.add(sample) > videoHeaderTimeout:
		return fmt.Errorf("%v of H.264 frames arrived without an AVC sequence header; restart the encoder", videoHeaderTimeout)
	default:
		return nil
	}
	return r.writePictures(units, sample.PTS, sample.DTS)
}

func containsSPS(units iter.Seq[[]byte]) bool {
	for unit := range units {
		if getUnitType(unit) == h264syntax.NALUTypeSPS {
			return true
		}
	}
	return false
}

// writePictures passes on each picture of a message in Annex B format. There may be two fields, or
// frames that a publisher has joined. Each further one is dated a millisecond later.
func (r *tagReader) writePictures(units iter.Seq[[]byte], pts, dts int64) error {
	writePicture := func(size int) error {
		data := r.buffer[:size]
		return r.writer.WriteVideo(media.Sample{PTS: pts, DTS: dts, Data: data, IsKeyframe: h264.IsKeyframe(data)})
	}
	r.buffer, r.pendingSEI = append(r.buffer[:0], r.pendingSEI...), r.pendingSEI[:0]
	slicesEnd := 0
	for unit := range units {
		isSlice := len(unit) >= 2 && h264.IsSlice(getUnitType(unit))
		if isSlice && slicesEnd > 0 && h264.StartsPicture(unit) {
			if err := writePicture(slicesEnd); err != nil {
				return err
			}
			r.buffer, slicesEnd = slices.Delete(r.buffer, 0, slicesEnd), 0
			pts, dts = pts+ticksPerMillisecond, dts+ticksPerMillisecond
		}
		if len(r.buffer)+len(unit) > mpegts.MaxFrameSize {
			return fmt.Errorf("frame has more than %d bytes", mpegts.MaxFrameSize)
		}
		if r.buffer = append(append(r.buffer, startCode...), unit...); isSlice {
			slicesEnd = len(r.buffer)
		}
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
