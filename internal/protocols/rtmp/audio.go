package rtmp

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

func (r *tagReader) readAudio(m message) (err error) {
	if len(m.body) < 2 {
		return nil
	}
	codec, packetType, payload := m.body[0]>>4, m.body[1], m.body[2:]
	if codec == audioCodecEnhanced {
		if packetType, payload, err = parseEnhancedHeader(m.body, "mp4a", packetAudioMultitrack); errors.Is(err, errMultitrack) {
			packetType, payload, err = r.selectAudioTrack(payload)
		}
		if err != nil {
			return err
		}
	} else if codec != audioCodecAAC {
		return &media.UnsupportedCodecError{Codec: getAudioCodecName(codec), IsAudio: true}
	}
	switch {
	case len(payload) == 0:
		return nil
	case packetType == packetSequenceStart:
		if r.audioConfig, err = aac.ParseAudioConfig(payload); err == nil {
			r.declareAudio(1)
		}
		return err
	case packetType != packetCodedFrames:
		return nil
	case r.audioConfig == aac.AudioConfig{}: // The frame precedes the sequence header.
		r.declareAudio(1)
		return nil
	}
	if r.buffer, err = r.audioConfig.AppendFrame(r.buffer[:0], payload); err != nil {
		return err
	}
	pts := r.unwrapTime(m.timestamp)
	return r.writer.WriteAudio(media.Sample{PTS: pts, DTS: pts, Data: r.buffer})
}

// selectAudioTrack returns the packet of track 0 in a multitrack message, or no payload. OBS sends its
// VOD track like this.
func (r *tagReader) selectAudioTrack(body []byte) (packetType byte, payload []byte, err error) {
	const oneTrack, manyCodecs, fourCCSize, sizeFieldSize = 0, 2, 4, 3
	errTruncated := errors.New("multitrack RTMP audio message ends inside a track")
	if len(body) == 0 {
		return 0, nil, errTruncated
	}
	var fourCC []byte
	for trackType, rest := body[0]>>4, body[1:]; len(rest) > fourCCSize; {
		if fourCC == nil || trackType == manyCodecs {
			fourCC, rest = rest[:fourCCSize], rest[fourCCSize:]
		}
		trackID, data := rest[0], rest[1:]
		if rest = nil; trackType != oneTrack {
			if len(data) < sizeFieldSize || len(data) < sizeFieldSize+int(parseUint24(data)) {
				return 0, nil, errTruncated
			}
			end := sizeFieldSize + parseUint24(data)
			data, rest = data[sizeFieldSize:end], data[end:]
		}
		if trackID != 0 {
			r.declareAudio(2)
		} else if payload, err = data, checkFourCC(fourCC, "mp4a"); err != nil {
			return 0, nil, err
		}
	}
	return body[0] & 0x0f, payload, nil
}

func (r *tagReader) declareAudio(minTrackCount int) {
	r.audioTrackCount = max(r.audioTrackCount, minTrackCount)
	if listener, isListener := r.writer.(mpegts.TrackListener); isListener {
		listener.DeclareAudio(r.audioConfig, r.audioTrackCount)
	}
}

func getAudioCodecName(codec byte) string {
	return cmp.Or(audioCodecNames[codec], fmt.Sprint("with FLV ID ", codec))
}
