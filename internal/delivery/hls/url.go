package hls

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// The URLs under /hls/CHANNEL/ are master.m3u8, RENDITION/[bWINDOW-]VIEW.m3u8, RENDITION/bWINDOW-SEQUENCE.PART.ts and
// segments/[idr.]OBJECT[~OBJECT...].ts; see also AudioPrefix.
// Every URI in a playlist is relative, and no rendition's name has a tilde. journal/url-scheme.md shows where
// playback tokens and holders go.
const (
	// SegmentDirectory is the path element between a channel's name and an object token in a segment URI.
	SegmentDirectory = "segments"
	// PrerollSeparator follows each preroll token in the URI of a dependent source segment that
	// stands in for a rendition. The origin joins the objects into one self-contained segment.
	PrerollSeparator = "~"
	// IDRPrefix asks the origin to start such a segment with an IDR picture, also if its keyframe is a recovery point.
	IDRPrefix = "idr."
	// ThumbnailFileName follows a channel's name.
	ThumbnailFileName = "thumbnail.jpg"
	// PartSuffix tells a part from a playlist.
	PartSuffix = ".ts"

	windowPrefix, windowSuffix = "b", "-"
)

var viewFileNames = [timeline.ViewCount]string{"index.m3u8", "filled.m3u8", "aligned.m3u8", "start.m3u8"}

// FormatFileName returns the last path element of a media playlist. With window 0, it follows the newest window.
func FormatFileName(window timeline.WindowID, view timeline.View) string {
	if window == 0 {
		return viewFileNames[view]
	}
	return windowPrefix + strconv.FormatInt(int64(window), 10) + windowSuffix + viewFileNames[view]
}

// ParseFileName is the inverse of FormatFileName. It accepts one spelling only, so that caches hold a playlist once.
func ParseFileName(name string) (window timeline.WindowID, view timeline.View, isValid bool) {
	prefix, viewName, hasWindow := strings.Cut(name, windowSuffix)
	if hasWindow {
		id, _ := strconv.ParseUint(strings.TrimPrefix(prefix, windowPrefix), 10, 63) // The comparison below detects an error.
		window = timeline.WindowID(id)
	} else {
		viewName = name
	}
	index := slices.Index(viewFileNames[:], viewName)
	return window, timeline.View(index), index >= 0 && FormatFileName(window, timeline.View(index)) == name
}

// AppendPartName appends the last path element of a part.
func AppendPartName(text []byte, window timeline.WindowID, position timeline.PartPosition) []byte {
	text = strconv.AppendInt(append(text, windowPrefix...), int64(window), 10)
	text = strconv.AppendInt(append(text, windowSuffix...), position.Sequence, 10)
	return append(strconv.AppendInt(append(text, '.'), int64(position.Index), 10), PartSuffix...)
}

// ParsePartName is the inverse of AppendPartName, and also accepts one spelling only.
func ParsePartName(name string) (window timeline.WindowID, position timeline.PartPosition, isValid bool) {
	windowText, rest, _ := strings.Cut(strings.TrimPrefix(strings.TrimSuffix(name, PartSuffix), windowPrefix), windowSuffix)
	sequenceText, indexText, _ := strings.Cut(rest, ".")
	id, _ := strconv.ParseUint(windowText, 10, 63) // The comparison below detects an error.
	sequence, _ := strconv.ParseUint(sequenceText, 10, 62)
	index, _ := strconv.ParseUint(indexText, 10, 16)
	window, position = timeline.WindowID(id), timeline.PartPosition{Sequence: int64(sequence), Index: int(index)}
	return window, position, id != 0 && string(AppendPartName(nil, window, position)) == name
}

// PiecesPrefix starts the name of a segment that consists of pieces, each as [PREROLL~...]OBJECT.OFFSET.SIZE.JOIN_SIZE.
const PiecesPrefix = "pieces."

func appendPieces(text []byte, pieces []timeline.Piece) []byte {
	text = append(text, PiecesPrefix...)
	for _, piece := range pieces {
		text = appendPreroll(text, piece.Preroll)
		text = fmt.Appendf(piece.Object.AppendToken(text), ".%d.%d.%d.", piece.Offset, piece.Size, piece.JoinSize)
	}
	return append(text, "ts"...)
}

func appendPreroll(text []byte, preroll []object.Ref) []byte {
	for _, earlier := range preroll {
		text = append(earlier.AppendToken(text), PrerollSeparator...)
	}
	return text
}

// ParseTokens returns the objects of a preroll, followed by the one that needs it. Each is within the size of a segment.
func ParseTokens(tokens string) (refs []object.Ref, isValid bool) {
	for token := range strings.SplitSeq(tokens, PrerollSeparator) {
		ref, err := object.ParseToken(token)
		if err != nil || ref.Size < 0 || ref.Size > media.MaxSegmentSize || len(refs) > timeline.MaxListedPreroll {
			return nil, false
		}
		refs = append(refs, ref)
	}
	return refs, true
}

// ParsePieces returns the pieces in a segment's name. Each is within its object, and all are within the size of a segment.
func ParsePieces(name string) (pieces []timeline.Piece, isValid bool) {
	const fieldCount = 4
	fields, totalSize := strings.Split(strings.TrimPrefix(name, PiecesPrefix), "."), 0
	for ; len(fields) > fieldCount && len(pieces) < media.MaxPartCount; fields = fields[fieldCount:] {
		refs, isValid := ParseTokens(fields[0])
		if !isValid {
			return nil, false
		}
		ref := refs[len(refs)-1]
		var numbers [fieldCount - 1]int
		for index := range numbers {
			number, _ := strconv.ParseUint(fields[1+index], 10, 30) // The comparison below detects an error.
			numbers[index] = int(number)
		}
		piece := timeline.Piece{Object: ref, Offset: numbers[0], Size: numbers[1], JoinSize: numbers[2]}
		if len(refs) > 1 {
			piece.Preroll = refs[:len(refs)-1]
		}
		if totalSize += piece.Size; piece.Preroll != nil && piece.JoinSize == 0 || piece.Size == 0 || piece.Offset+piece.Size > ref.Size || piece.JoinSize > piece.Size || totalSize > media.MaxSegmentSize {
			return nil, false
		}
		pieces = append(pieces, piece)
	}
	return pieces, len(pieces) > 0 && string(appendPieces(nil, pieces)) == name
}
