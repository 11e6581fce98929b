package hls

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

var partInformation = fmt.Sprintf("\n#EXT-X-PART-INF:PART-TARGET=%.3f\n", media.PartTargetDuration.Seconds())

// RenderParts returns a playlist for which HasParts holds, in timeline.ViewGaps or timeline.ViewFilled.
func RenderParts(p timeline.PartPlaylist, view timeline.View) []byte {
	position, firstPartSequence := p.GetPosition(), p.FindFirstPartSequence()
	text := make([]byte, 0, 768+(position.NextSequence-position.FirstSequence)*168+(position.NextSequence-firstPartSequence+1)*512)
	text = appendDuration(append(append(text, mediaHeader...), "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK="...), p.GetHoldBack())
	text = appendSequenceTags(append(text, partInformation...), p, position)
	for sequence := position.FirstSequence; sequence < position.NextSequence; sequence++ {
		entry := p.GetListedEntry(sequence)
		if text = appendEntryTags(text, &entry); sequence >= firstPartSequence {
			text = appendParts(text, p, sequence)
		}
		text = appendSegment(text, &entry, view)
	}
	if position.IsEnded {
		return append(text, "#EXT-X-ENDLIST\n"...)
	}
	text = appendParts(appendEntryTags(text, new(p.GetOpenEntry())), p, position.NextSequence)
	text = append(AppendPartName(append(text, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`...), p.GetWindowID(), p.GetNextPart()), "\"\n"...)
	return appendRenditionReports(text, p, view)
}

// appendParts gives no part GAP=YES, with which players lose more time than with its fallback.
func appendParts(text []byte, p timeline.PartPlaylist, sequence int64) []byte {
	for index, part := range p.ListParts(sequence) {
		text = appendDuration(append(text, "#EXT-X-PART:DURATION="...), part.Duration)
		text = append(AppendPartName(append(text, `,URI="`...), p.GetWindowID(), timeline.PartPosition{Sequence: sequence, Index: index}), '"')
		if index == 0 && p.IsIndependent(sequence) { // hls.js stalls after a switch if a later part has the attribute.
			text = append(text, ",INDEPENDENT=YES"...)
		}
		text = append(text, '\n')
	}
	return text
}

func appendRenditionReports(text []byte, p timeline.PartPlaylist, view timeline.View) []byte {
	var window timeline.WindowID
	if p.IsVariant {
		window = p.GetWindowID()
	}
	for rendition := timeline.SourceIndex; rendition < len(p.GetLadder()); rendition++ {
		other := p.GetPartPlaylist(rendition, window)
		other.View = view
		if position := other.GetPosition(); position.NextSequence == position.FirstSequence {
			continue
		}
		last := other.GetNextPart()
		if last.Index == 0 {
			last = timeline.PartPosition{Sequence: last.Sequence - 1, Index: len(other.ListParts(last.Sequence - 1))}
		}
		if rendition != p.Rendition {
			text = appendRenditionReport(text, p.GetLadder().GetName(rendition), FormatFileName(window, view), last)
		}
		if rendition == timeline.SourceIndex && p.GetAudioName() != "" {
			text = appendRenditionReport(text, p.GetAudioName(), FormatFileName(window, view), last)
		}
	}
	return text
}

// appendRenditionReport takes the number of the last segment's parts as end.Index.
func appendRenditionReport(text []byte, name, fileName string, end timeline.PartPosition) []byte {
	text = fmt.Appendf(text, `#EXT-X-RENDITION-REPORT:URI="../%s/%s",LAST-MSN=%d`, name, fileName, end.Sequence)
	if end.Index > 0 {
		text = fmt.Appendf(text, ",LAST-PART=%d", end.Index-1)
	}
	return append(text, '\n')
}
