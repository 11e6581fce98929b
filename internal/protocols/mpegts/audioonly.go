package mpegts

import "github.com/pocket-arena/sparecast/internal/media"

// ExtractAudio returns a segment or part without its video track. The audio keeps its timestamps and
// continuity counters, so the results of consecutive segments are continuous. Without audio, it has only the tables.
func ExtractAudio(data []byte) ([]byte, error) {
	var collector audioCollector
	demuxer := NewDemuxer(&collector)
	if _, err := demuxer.Write(data); err != nil {
		return nil, err
	} else if err := demuxer.Flush(); err != nil {
		return nil, err
	}
	layout := demuxer.layout
	if layout.Video = (PID{}); layout.Audio.Number == 0 {
		layout.Audio = NewLayout(0, true).Audio
	}
	return Mux(nil, Stream{Layout: layout, Audio: collector.stream.Audio}), nil
}

// audioCollector copies no video.
type audioCollector struct{ frameCollector }

func (*audioCollector) WriteVideo(media.Sample) error { return nil }
