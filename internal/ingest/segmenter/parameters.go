package segmenter

import (
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

const maxParameterSetSize = 1024

var (
	startCode           = []byte{0, 0, 0, 1}
	accessUnitDelimiter = []byte{0, 0, 0, 1, byte(h264syntax.NALUTypeAccessUnitDelimiter), 0xf0}
)

// activeParameters is an immutable snapshot of the parameter sets.
type activeParameters struct {
	format media.Format
	annexB []byte // The SPS, then each of its PPS.
}

// insertInto returns a copy of a normalized access unit with the parameter sets after its delimiter.
func (a *activeParameters) insertInto(accessUnit []byte) []byte {
	return slices.Concat(accessUnitDelimiter, a.annexB, accessUnit[len(accessUnitDelimiter):])
}

// parameterSets repeats the parameter sets that the pictures use wherever decoding can start.
type parameterSets struct {
	active   *activeParameters // nil before the first keyframe.
	revision int               // Of the parser's parameter sets when active was built.

	parser              h264.PictureParser
	headers, otherUnits []byte // Reused memory.
}

// accessUnit is a normalized access unit, valid until the next one is read.
type accessUnit struct {
	// headers holds a delimiter if a frame starts, the parameter sets where decoding can start or after
	// a change, the other NAL units that precede the first slice, and that slice's start code.
	headers []byte
	slices  []byte // nil if the input held no picture.
	picture h264.Picture
}

func (p *parameterSets) readAccessUnit(data []byte) (accessUnit, error) {
	result := accessUnit{picture: p.parser.Parse(data)}
	p.otherUnits = p.otherUnits[:0]
	for unitType, unit := range h264.IterateHeaders(data) {
		switch {
		case h264.IsSlice(unitType):
			result.slices = unit
		case unitType == h264syntax.NALUTypeSPS || unitType == h264syntax.NALUTypePPS:
			if len(unit) > maxParameterSetSize {
				return accessUnit{}, fmt.Errorf("H.264 %v has %d bytes; the limit is %d", unitType, len(unit), maxParameterSetSize)
			}
		case unitType != h264syntax.NALUTypeAccessUnitDelimiter && unitType != h264syntax.NALUTypeFillerData:
			p.otherUnits = append(append(p.otherUnits, startCode...), unit...)
		}
	}
	if len(result.slices) <= 1 { // A NAL unit header alone is no picture.
		return accessUnit{}, nil
	}
	sets := &p.parser.Parameters
	if !sets.IsComplete() {
		result.picture = h264.Picture{} // Decoding cannot start here.
	}
	if p.headers = p.headers[:0]; !result.picture.ExtendsFrame() {
		p.headers = append(p.headers, accessUnitDelimiter...)
	}
	if isStart := result.picture.IsRandomAccess() && !result.picture.ExtendsFrame(); isStart || (sets.Revision != p.revision && p.active != nil && sets.IsComplete()) {
		if err := p.activate(isStart); err != nil {
			return accessUnit{}, err
		}
		p.headers = append(p.headers, p.active.annexB...)
	}
	p.headers = append(append(p.headers, p.otherUnits...), startCode...)
	result.headers = p.headers
	return result, nil
}

// activate rebuilds the snapshot if needed. A new format takes effect only where decoding can start.
func (p *parameterSets) activate(isRandomAccess bool) error {
	sets := &p.parser.Parameters
	if sets.Revision == p.revision {
		return nil
	}
	format, err := sets.GetFormat()
	if err != nil {
		return err
	}
	if !isRandomAccess && !isSameFormat(format, p.active.format) {
		return nil
	}
	p.active, p.revision = &activeParameters{format: format, annexB: sets.AppendActive(nil)}, sets.Revision
	return nil
}
