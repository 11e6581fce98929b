package hls

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

var partHeader = mediaHeader + fmt.Sprintf("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=%.3f\n#EXT-X-PART-INF:PART-TARGET=%.3f\n",
	timeline.PartHoldBack.Seconds(), media.PartTargetDuration.Seconds())

// RenderParts returns the source's playlist with its parts. The channel must have them; see timeline.Channel.HasParts.
func RenderParts(c *timeline.Channel, view timeline.View) []byte {
	position, firstPartSequence := c.GetPosition(timeline.SourceIndex, view), c.FindFirstPartSequence()
	text := make([]byte, 0, 640+(position.NextSequence-position.FirstSequence)*168+(position.NextSequence-firstPartSequence+1)*512)
	text = appendSequenceTags(append(text, partHeader...), c, position)
	for sequence := position.FirstSequence; sequence < position.NextSequence; sequence++ {
		entry := c.GetListedEntry(sequence, timeline.SourceIndex)
		if text = appendEntryTags(text, &entry, view); sequence >= firstPartSequence {
			text = appendParts(text, c.GetWindowID(), sequence, entry.Parts)
		}
		text = appendSegment(text, &entry)
	}
	if position.IsEnded {
		return append(text, "#EXT-X-ENDLIST\n"...)
	}
	open := c.GetOpenEntry()
	text = appendParts(appendEntryTags(text, &open, view), c.GetWindowID(), position.NextSequence, open.Parts)
	text = append(AppendPartName(append(text, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`...), c.GetWindowID(), c.GetNextPart()), "\"\n"...)
	for index, rendition := range c.GetLadder() {
		if other := c.GetPosition(index, view); other.NextSequence > other.FirstSequence {
			text = fmt.Appendf(text, "#EXT-X-RENDITION-REPORT:URI=\"../%s/%s\",LAST-MSN=%d\n", rendition.Name, FormatFileName(0, view), other.NextSequence-1)
		}
	}
	return text
}

func appendParts(text []byte, window timeline.WindowID, sequence int64, parts []media.Part) []byte {
	for index, part := range parts {
		text = appendDuration(append(text, "#EXT-X-PART:DURATION="...), part.Duration)
		text = append(AppendPartName(append(text, `,URI="`...), window, timeline.PartPosition{Sequence: sequence, Index: index}), '"')
		if index == 0 { // hls.js stalls after a switch if a later part has the attribute.
			text = append(text, ",INDEPENDENT=YES"...)
		}
		text = append(text, '\n')
	}
	return text
}
