package rtmp

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	// audioHeaderTimeout is the duration of raw frames from which their configuration is inferred.
	audioHeaderTimeout = time.Second
	// undeclaredVideoTimeout is the duration of audio after which metadata without video counts as true.
	undeclaredVideoTimeout = 4 * time.Second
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
	case packetType == packetSequenceStart && !aac.HasADTSHeader(payload):
		config, err := aac.ParseAudioConfig(payload)
		if err != nil {
			return err
		}
		return r.setAudioConfig(config)
	case packetType != packetSequenceStart && packetType != packetCodedFrames:
		return nil
	}
	pts := r.unwrapTime(m.timestamp)
	if aac.HasADTSHeader(payload) {
		return r.readADTSFrames(payload, pts)
	}
	if r.audioConfig != (aac.AudioConfig{}) {
		return r.writeRawAudio(payload, pts)
	}
	r.declareAudio(1)
	if r.earlyAudio.add(media.Sample{PTS: pts, DTS: pts, Data: payload}) < audioHeaderTimeout {
		return nil
	}
	return r.writeEarlyAudio()
}

// readADTSFrames reads a payload that has kept its ADTS headers. They override the sequence header.
func (r *tagReader) readADTSFrames(payload []byte, pts int64) error {
	sampleCount := 0
	for len(payload) > 0 {
		var frame aac.ADTSFrame
		frame, payload = aac.CutADTSFrame(payload, r.audioConfig)
		if frame.Config.HasCustomLayout() {
			return aac.ErrChannelLayout
		}
		if err := r.setAudioConfig(frame.Config); err != nil {
			return err
		}
		if len(frame.Blocks) == 0 {
			continue
		}
		var err error
		if r.buffer, err = frame.AppendTo(r.buffer[:0]); err != nil {
			return err
		}
		if err := r.writeAudio(pts + frame.ConvertSamples(sampleCount)); err != nil {
			return err
		}
		sampleCount += frame.SampleCount
	}
	return nil
}

// setAudioConfig also passes on the frames that have waited for it.
func (r *tagReader) setAudioConfig(config aac.AudioConfig) error {
	if config == r.audioConfig {
		return nil
	}
	r.audioConfig = config
	r.declareAudio(1)
	for _, sample := range r.earlyAudio.removeAll() {
		if err := r.writeRawAudio(sample.Data, sample.PTS); err != nil {
			return err
		}
	}
	return nil
}

// writeEarlyAudio stops waiting for the sequence header.
func (r *tagReader) writeEarlyAudio() error {
	if len(r.earlyAudio.samples) == 0 {
		return nil
	}
	return r.setAudioConfig(aac.InferAudioConfig(r.earlyAudio.samples))
}

// writeRawAudio passes on each frame of payload. FLV allows only one, but FFmpeg accepts more.
func (r *tagReader) writeRawAudio(payload []byte, pts int64) (err error) {
	for sampleCount := 0; len(payload) > 0; sampleCount += aac.BlockSize {
		var block []byte
		block, payload = r.blockCutter.CutBlock(payload, r.audioConfig)
		if r.buffer, err = r.audioConfig.AppendFrame(r.buffer[:0], block); err != nil {
			return err
		}
		if err := r.writeAudio(pts + (aac.ADTSHeader{Config: r.audioConfig}).ConvertSamples(sampleCount)); err != nil {
			return err
		}
	}
	return nil
}

// writeAudio passes on the ADTS frame in the buffer.
func (r *tagReader) writeAudio(pts int64) error {
	if r.audioOnlyError != nil && !r.hasVideo {
		if r.audioTicks += aac.GetAudioTicks(r.buffer); media.ConvertToDuration(r.audioTicks) > undeclaredVideoTimeout {
			return r.audioOnlyError
		}
	}
	return r.writer.WriteAudio(media.Sample{PTS: pts, DTS: pts, Data: r.buffer})
}

// selectAudioTrack returns the packet of track 0 in a multitrack message, or no payload. OBS sends its
// VOD track like this.
func (r *tagReader) selectAudioTrack(body []byte) (packetType byte, payload []byte, err error) {
	const sizeFieldSize = 3
	errTruncated := errors.New("multitrack RTMP audio message ends inside a track")
	if len(body) == 0 {
		return 0, nil, errTruncated
	}
	var fourCC []byte
	for trackType, rest := body[0]>>4, body[1:]; len(rest) > fourCCSize; {
		if fourCC == nil || trackType == multitrackManyCodecs {
			fourCC, rest = rest[:fourCCSize], rest[fourCCSize:]
		}
		trackID, data := rest[0], rest[1:]
		if rest = nil; trackType != multitrackOneTrack {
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
