package hls

import (
	"bytes"

	"github.com/pocket-arena/sparecast/internal/media"
)

// AudioPrefix before the name of a source segment or part asks the origin for its audio alone.
const AudioPrefix = "audio."

// ConvertToAudio returns the playlist of the audio-only variant with a name, from the source's. It has the same
// entries and parts, so it never has a gap.
func ConvertToAudio(source []byte, name string) []byte {
	const segmentStart, partStart, reportStart = "\n../" + SegmentDirectory + "/", `URI="`, `REPORT:URI="../`
	text := bytes.ReplaceAll(source, []byte(segmentStart), []byte(segmentStart+AudioPrefix))
	text = bytes.ReplaceAll(text, []byte(partStart+windowPrefix), []byte(partStart+"../"+media.SourceName+"/"+AudioPrefix+windowPrefix))
	// The source's playlist reports this variant, which has its position.
	return bytes.ReplaceAll(text, []byte(reportStart+name+"/"), []byte(reportStart+media.SourceName+"/"))
}
