package recording

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/media"
)

const dateLayout = "2006-01-02T15:04:05.000Z"

// Playlist holds what the playlists of a recording or a clip say.
type Playlist struct {
	FirstSequence int64
	Date          int64 // Of the first entry, in Unix nanoseconds.
	Variants      []timeline.Variant
	Entries       []Entry
	IsEnded       bool
}

// HasTrack reports whether the playlist has a variant or an entry with that name.
func (p *Playlist) HasTrack(name string) bool {
	return name == media.SourceName || slices.ContainsFunc(p.Variants, func(v timeline.Variant) bool { return v.Name == name }) ||
		slices.ContainsFunc(p.Entries, func(e Entry) bool { return e.FindTrack(name) >= 0 })
}

// RenderMultivariant offers the source only if players can switch to any of its segments, as a live playlist does.
// directory precedes each URI. The watch page reads the session data.
func (p *Playlist) RenderMultivariant(directory string, omitsAudio bool) []byte {
	text := time.Unix(0, p.Date).UTC().AppendFormat([]byte("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-SESSION-DATA:DATA-ID=\"sparecast.start\",VALUE=\""), dateLayout)
	text = append(text, "\"\n"...)
	isRendition := func(v timeline.Variant) bool { return v.Name != media.SourceName && !v.IsAudioOnly() }
	omitsSource := slices.ContainsFunc(p.Variants, isRendition) && slices.ContainsFunc(p.Entries, func(e Entry) bool { return e.IsDependent })
	for _, variant := range p.Variants {
		if isRendition(variant) || variant.IsAudioOnly() && !omitsAudio || variant.Name == media.SourceName && !omitsSource {
			text = hls.AppendVariant(text, variant, directory, hls.FormatFileName(0, timeline.ViewFilled))
		}
	}
	return text
}

// RenderMedia returns the playlist of a track. It has type EVENT even after its end, because a playlist may only grow.
func (p *Playlist) RenderMedia(trackName string, view timeline.View) []byte {
	if slices.ContainsFunc(p.Variants, func(v timeline.Variant) bool { return v.Name == trackName && v.IsAudioOnly() }) {
		return hls.ConvertToAudio(p.RenderMedia(media.SourceName, view), trackName)
	}
	text := fmt.Appendf(make([]byte, 0, 256+64*len(p.Entries)), "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-MEDIA-SEQUENCE:%d\n",
		media.TargetDuration.Seconds(), p.FirstSequence)
	date := time.Unix(0, p.Date).UTC()
	for index := range p.Entries {
		entry := &p.Entries[index]
		if index > 0 && (entry.Discontinuity || p.Entries[index-1].IsLost() && !entry.IsLost()) {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if index == 0 || entry.Discontinuity {
			text = date.AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), dateLayout+"\n")
		}
		date = date.Add(entry.Duration)
		track := Track{Supplier: media.SourceName, Gap: GapArchive}
		if trackIndex := entry.FindTrack(trackName); trackIndex >= 0 {
			track = entry.Tracks[trackIndex]
		}
		if entry.IsLost() || track.Gap != timeline.NoGap && view == timeline.ViewGaps {
			text = append(text, "#EXT-X-GAP\n"...)
		}
		if track.Gap == GapArchive {
			text = append(text, "#EXT-X-SPARECAST-GAP:REASON=archive\n"...)
		} else if track.Gap != timeline.NoGap {
			text = append(append(append(text, "#EXT-X-SPARECAST-GAP:REASON="...), track.Gap.String()...), '\n')
		}
		text = append(hls.AppendDuration(append(text, "#EXTINF:"...), entry.Duration), ",\n../"+hls.SegmentDirectory+"/"...)
		text = append(AppendFileName(text, p.FirstSequence+int64(index), track.Supplier), '\n')
	}
	if p.IsEnded {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

// AppendFileName appends the last element of a segment's URI and of its key in the archive.
func AppendFileName(text []byte, sequence int64, trackName string) []byte {
	return append(append(append(strconv.AppendInt(text, sequence, 10), '-'), trackName...), ".ts"...)
}

// ParseFileName is the inverse of AppendFileName, and accepts one spelling only.
func ParseFileName(name string) (sequence int64, trackName string, isValid bool) {
	sequenceText, trackName, _ := strings.Cut(strings.TrimSuffix(name, ".ts"), "-")
	sequence, _ = strconv.ParseInt(sequenceText, 10, 64) // The comparison below detects an error.
	return sequence, trackName, string(AppendFileName(nil, sequence, trackName)) == name
}
