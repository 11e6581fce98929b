package audience

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// The parsers here extract only what a client needs to continue. The checker judges the syntax.

type mediaPlaylist struct {
	firstSequence int64
	entries       []entry
	isEnded       bool
	partHoldBack  time.Duration // 0 without parts.
	openParts     []entry       // They follow the last entry.
}

// entry is a segment or a part.
type entry struct {
	sequence               int64
	uri                    string
	duration               time.Duration
	isGap, isDiscontinuity bool
	isPart, isLaterPart    bool
	parts                  []entry
}

func (p mediaPlaylist) getNextSequence() int64 { return p.firstSequence + int64(len(p.entries)) }

// listFrom returns the entries whose sequence number is at least sequence.
func (p mediaPlaylist) listFrom(sequence int64) []entry {
	return p.entries[min(max(sequence-p.firstSequence, 0), int64(len(p.entries))):]
}

func (e entry) resolvePath(channel, rendition string) string {
	return path.Join(getPlaylistDirectory(channel, rendition), e.uri)
}

func parseMediaPlaylist(text string) mediaPlaylist {
	p := mediaPlaylist{entries: make([]entry, 0, 8)}
	var next entry
	for line := range strings.FieldsSeq(text) {
		tag, value, _ := strings.Cut(line, ":")
		switch {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			p.firstSequence, _ = strconv.ParseInt(value, 10, 64)
		case tag == "#EXT-X-ENDLIST":
			p.isEnded = true
		case tag == "#EXT-X-GAP":
			next.isGap = true
		case tag == "#EXT-X-DISCONTINUITY":
			next.isDiscontinuity = true
		case tag == "#EXTINF":
			seconds, _, _ := strings.Cut(value, ",")
			next.duration, _ = time.ParseDuration(seconds + "s")
		case tag == "#EXT-X-SERVER-CONTROL" && strings.Contains(text, "#EXT-X-PART-INF"):
			p.partHoldBack, _ = time.ParseDuration(findAttribute(value, "PART-HOLD-BACK=") + "s")
		case tag == "#EXT-X-PART":
			part := entry{sequence: p.getNextSequence(), uri: strings.Trim(findAttribute(value, "URI="), `"`), isPart: true, isLaterPart: len(next.parts) > 0}
			part.duration, _ = time.ParseDuration(findAttribute(value, "DURATION=") + "s")
			part.isDiscontinuity = next.isDiscontinuity && !part.isLaterPart
			next.parts = append(next.parts, part)
		case line[0] != '#':
			next.sequence, next.uri = p.getNextSequence(), line
			p.entries, next = append(p.entries, next), entry{}
		}
	}
	p.openParts = next.parts
	return p
}

// findAttribute returns the value that follows prefix in a list of attributes, or "".
func findAttribute(list, prefix string) string {
	_, rest, _ := strings.Cut(list, prefix)
	value, _, _ := strings.Cut(rest, ",")
	return value
}

// variantPattern captures the bandwidth, the rendition, the window and the view of a variant.
var variantPattern = regexp.MustCompile(`(?m)^#EXT-X-STREAM-INF:(?:.*,)?BANDWIDTH=(\d+).*\n([^/\n]+)/(b\d+-)?(filled|index)\.m3u8$`)

type variant struct {
	bandwidth float64
	rendition string
	window    string
	isFilled  bool
}

// listUsableVariants returns the variants within maxBandwidth, otherwise the lowest one, by ascending bandwidth.
// With isCapped, it returns the source only if that is the only variant.
func listUsableVariants(multivariantPlaylist string, maxBandwidth float64, isCapped bool) (variants []variant) {
	matches := variantPattern.FindAllStringSubmatch(multivariantPlaylist, -1)
	for _, match := range matches {
		if !isCapped || match[2] != media.SourceName || len(matches) == 1 {
			bandwidth, _ := strconv.ParseFloat(match[1], 64)
			variants = append(variants, variant{bandwidth: bandwidth, rendition: match[2], window: match[3], isFilled: match[4] == "filled"})
		}
	}
	slices.SortStableFunc(variants, func(a, b variant) int { return cmp.Compare(a.bandwidth, b.bandwidth) })
	for len(variants) > 1 && variants[len(variants)-1].bandwidth > maxBandwidth {
		variants = variants[:len(variants)-1]
	}
	return variants
}
