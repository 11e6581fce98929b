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
	partTarget    time.Duration
	partHoldBack  time.Duration
	parts         []parsedPart
	open          parsedEntry // Has the tags and parts that follow the last URI.
}

type parsedPart struct {
	uri      []byte
	duration time.Duration
}

type parsedEntry struct {
	uri      []byte
	date     []byte // The value of EXT-X-PROGRAM-DATE-TIME, if any.
	duration time.Duration
	// discontinuitySequence is the playlist's value plus the discontinuity tags up to this entry.
	discontinuitySequence int64
	state                 history.State
	hasGapTag             bool
	partStart, partEnd    int // In parsedPlaylist.parts.
}

func (p *parsedPlaylist) getParts(e *parsedEntry) []parsedPart { return p.parts[e.partStart:e.partEnd] }

func (p *parsedPlaylist) getNextSequence() int64 { return p.firstSequence + int64(len(p.entries)) }

// parse replaces p with the playlist in body. It does not allocate once entries has grown.
func (p *parsedPlaylist) parse(body []byte, isFilled bool) error {
	*p = parsedPlaylist{entries: p.entries[:0], parts: p.parts[:0]}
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
			pending = parsedEntry{state: history.Published, discontinuitySequence: pending.discontinuitySequence, partStart: len(p.parts), partEnd: len(p.parts)}
		}
		if err != nil {
			return fmt.Errorf("line %.120q: %w", line, err)
		}
	}
	if p.open = pending; p.targetSeconds == 0 || pending.duration != 0 {
		return errors.New("EXT-X-TARGETDURATION, or the URI of the last EXTINF, is missing")
	}
	return nil
}

func (p *parsedPlaylist) parseTag(line []byte, pending *parsedEntry) (err error) {
	name, value, _ := bytes.Cut(line, []byte(":"))
	switch string(name) {
	case "#EXTINF":
		value, _, _ = bytes.Cut(value, []byte(","))
		pending.duration, err = parseDuration(value)
	case "#EXT-X-PART-INF":
		p.partTarget, err = parseDuration(findAttribute(value, "PART-TARGET="))
	case "#EXT-X-SERVER-CONTROL":
		if holdBack := findAttribute(value, "PART-HOLD-BACK="); holdBack != nil {
			p.partHoldBack, err = parseDuration(holdBack)
		}
	case "#EXT-X-PART":
		part := parsedPart{uri: bytes.Trim(findAttribute(value, "URI="), `"`)}
		if part.duration, err = parseDuration(findAttribute(value, "DURATION=")); p.partTarget == 0 || len(part.uri) == 0 || pending.duration != 0 {
			return errors.New("part needs a URI and an EXT-X-PART-INF, and must precede its segment's EXTINF")
		}
		p.parts = append(p.parts, part)
		pending.partEnd++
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

func parseDuration(text []byte) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(string(text), 64)
	if err != nil || !(seconds > 0 && seconds < 3600) {
		return 0, errors.New("duration is not a number between 0 and 3600")
	}
	return time.Duration(math.Round(seconds * float64(time.Second))), nil
}

// findAttribute returns the value that follows prefix in a list of attributes without quoted commas, or nil.
func findAttribute(list []byte, prefix string) []byte {
	for attribute := range bytes.SplitSeq(list, []byte(",")) {
		if value, isFound := bytes.CutPrefix(attribute, []byte(prefix)); isFound {
			return value
		}
	}
	return nil
}

func (p *parsedPlaylist) parseHeaderNumber(value []byte) (int64, error) {
	if len(p.entries) > 0 {
		return 0, errors.New("tag follows the first entry")
	}
	number, err := strconv.ParseUint(string(value), 10, 62)
	return int64(number), err
}
