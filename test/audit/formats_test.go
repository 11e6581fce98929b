package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// renditions lists the playlists of a channel, lowest first. The last is the source.
var renditions = []string{"160p30", "360p30", "480p30", "720p60", "source"}

const sourceLevel = 4

// ladderWidths are half of the default ladder's, so that a hundred channels need about four cores.
var ladderWidths = []int{142, 320, 426, 640}

const ladderVariable = "SPARECAST_LADDER=[" +
	"{name: 160p30, width: 142, height: 80, frame_rate: 30, bitrate: 230000}," +
	"{name: 360p30, width: 320, height: 180, frame_rate: 30, bitrate: 630000}," +
	"{name: 480p30, width: 426, height: 240, frame_rate: 30, bitrate: 1400000}," +
	"{name: 720p60, width: 640, height: 360, frame_rate: 60, bitrate: 3400000}]"

type entry struct {
	Segment               string // The last element of the URI.
	Duration              string
	DiscontinuitySequence int
	GapReason             string // Empty unless the entry is a gap.
	Date                  int64  // EXT-X-PROGRAM-DATE-TIME in Unix milliseconds, or 0.
}

func (e entry) getDuration() time.Duration {
	seconds, _, _ := strings.Cut(e.Duration, ",")
	duration, _ := time.ParseDuration(seconds + "s") // A malformed value gives 0, which breaks the rule "date".
	return duration
}

type playlist struct {
	FirstSequence  int
	TargetDuration int
	Entries        []entry
	IsEnded        bool
}

func (p *playlist) getNextSequence() int { return p.FirstSequence + len(p.Entries) }

// parsePlaylist parses a media playlist. isFilled selects the view without EXT-X-GAP.
func parsePlaylist(text string, isFilled bool) (*playlist, error) {
	if !strings.HasPrefix(text, "#EXTM3U\n") {
		return nil, errors.New("first line is not #EXTM3U")
	}
	result := &playlist{}
	var next entry
	hasGapTag := false
	for line := range strings.Lines(text) {
		var err error
		line = strings.TrimSpace(line)
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			result.FirstSequence, err = strconv.Atoi(value)
		case tag == "#EXT-X-TARGETDURATION":
			result.TargetDuration, err = strconv.Atoi(value)
		case tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.DiscontinuitySequence, err = strconv.Atoi(value)
		case tag == "#EXT-X-DISCONTINUITY":
			next.DiscontinuitySequence++
		case tag == "#EXTINF":
			next.Duration = value
		case tag == "#EXT-X-PROGRAM-DATE-TIME":
			var date time.Time
			date, err = time.Parse(time.RFC3339Nano, value)
			next.Date = date.UnixMilli()
		case tag == "#EXT-X-GAP":
			hasGapTag = true
		case tag == "#EXT-X-SPARECAST-GAP":
			next.GapReason = strings.TrimPrefix(value, "REASON=")
		case tag == "#EXT-X-ENDLIST":
			result.IsEnded = true
		case line == "" || line[0] == '#':
		case !strings.HasPrefix(line, "../segments/"):
			err = errors.New("URI is not relative and under the channel")
		case hasGapTag != (next.GapReason != "" && !isFilled):
			err = fmt.Errorf("EXT-X-GAP present: %t, reason %q, filled view: %t", hasGapTag, next.GapReason, isFilled)
		case next.Duration == "":
			err = errors.New("no EXTINF")
		default:
			next.Segment = path.Base(line)
			result.Entries = append(result.Entries, next)
			next, hasGapTag = entry{DiscontinuitySequence: next.DiscontinuitySequence}, false
		}
		if err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
	}
	return result, nil
}

// content identifies the bytes of a segment.
type content struct {
	Hash uint64
	// SourceHash and Width are zero unless the bytes are a valid result of the synthetic encoder.
	SourceHash uint64
	Width      int
}

// describeContent reads the format that internal/encoding/synthetic/format.go describes.
func describeContent(data []byte) content {
	result := content{Hash: xxh3.Hash(data)}
	order, size := binary.LittleEndian, len(data)
	if size >= 48 && string(data[:4]) == "SPSY" && int(order.Uint32(data[28:])) == size && order.Uint64(data[size-8:]) == xxh3.Hash(data[:size-8]) {
		result.SourceHash, result.Width = order.Uint64(data[8:]), int(order.Uint32(data[16:]))
	}
	return result
}
