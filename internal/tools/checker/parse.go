package checker

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

var statesByGapAttribute = map[string]history.State{
	"REASON=deadline": history.Missed,
	"REASON=shed":     history.Shed,
	"REASON=input":    history.Input,
}

// parsedPlaylist is a media playlist (RFC 8216). Its URIs alias the response body.
type parsedPlaylist struct {
	targetSeconds int64
	firstSequence int64
	isEnded       bool
	entries       []parsedEntry
}

type parsedEntry struct {
	uri      []byte
	date     []byte // The value of EXT-X-PROGRAM-DATE-TIME, if any.
	duration time.Duration
	// discontinuitySequence is the playlist's value plus the discontinuity tags up to this entry.
	discontinuitySequence int64
	state                 history.State
	hasGapTag             bool
}

func (p *parsedPlaylist) getNextSequence() int64 { return p.firstSequence + int64(len(p.entries)) }

// parse replaces p with the playlist in body. It does not allocate once entries has grown.
func (p *parsedPlaylist) parse(body []byte, isFilled bool) error {
	*p = parsedPlaylist{entries: p.entries[:0]}
	rest, hasHeader := bytes.CutPrefix(body, []byte("#EXTM3U\n"))
	if !hasHeader || !bytes.HasSuffix(body, []byte("\n")) {
		return fmt.Errorf("body %.40q must start with #EXTM3U and end with a newline", body)
	}
	pending := parsedEntry{state: history.Published}
	for len(rest) > 0 {
		end := bytes.IndexByte(rest, '\n')
		line := rest[:end]
		rest = rest[end+1:]
		var err error
		switch {
		case len(line) == 0:
		case line[0] == '#':
			err = p.parseTag(line, &pending)
		case pending.duration == 0:
			err = errors.New("URI has no EXTINF")
		case pending.hasGapTag != (pending.state != history.Published && !isFilled):
			err = fmt.Errorf("EXT-X-GAP is %t for a %v entry, with filled %t", pending.hasGapTag, pending.state, isFilled)
		default:
			pending.uri = line
			p.entries = append(p.entries, pending)
			pending = parsedEntry{state: history.Published, discontinuitySequence: pending.discontinuitySequence}
		}
		if err != nil {
			return fmt.Errorf("line %.120q: %w", line, err)
		}
	}
	if p.targetSeconds == 0 || pending.duration != 0 {
		return errors.New("EXT-X-TARGETDURATION, or the URI of the last EXTINF, is missing")
	}
	return nil
}

func (p *parsedPlaylist) parseTag(line []byte, pending *parsedEntry) (err error) {
	name, value, _ := bytes.Cut(line, []byte(":"))
	switch string(name) {
	case "#EXTINF":
		value, _, _ = bytes.Cut(value, []byte(","))
		seconds, err := strconv.ParseFloat(string(value), 64)
		if err != nil || !(seconds > 0 && seconds < 3600) {
			return errors.New("duration is not a number between 0 and 3600")
		}
		pending.duration = time.Duration(math.Round(seconds * float64(time.Second)))
	case "#EXT-X-PROGRAM-DATE-TIME":
		pending.date = value
	case "#EXT-X-GAP":
		pending.hasGapTag = true
	case "#EXT-X-SPARECAST-GAP":
		if pending.state = statesByGapAttribute[string(value)]; pending.state == history.Unobserved {
			return errors.New("reason is not deadline, shed or input")
		}
	case "#EXT-X-DISCONTINUITY":
		pending.discontinuitySequence++
	case "#EXT-X-ENDLIST":
		p.isEnded = true
	case "#EXT-X-TARGETDURATION":
		p.targetSeconds, err = p.parseHeaderNumber(value)
	case "#EXT-X-MEDIA-SEQUENCE":
		p.firstSequence, err = p.parseHeaderNumber(value)
	case "#EXT-X-DISCONTINUITY-SEQUENCE":
		pending.discontinuitySequence, err = p.parseHeaderNumber(value)
	}
	return err
}

func (p *parsedPlaylist) parseHeaderNumber(value []byte) (int64, error) {
	if len(p.entries) > 0 {
		return 0, errors.New("tag follows the first entry")
	}
	number, err := strconv.ParseUint(string(value), 10, 62)
	return int64(number), err
}
