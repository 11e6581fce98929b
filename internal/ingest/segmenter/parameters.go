package segmenter

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	maxParameterSetSize = 1024
	maxPPSCount         = 8
)

var (
	startCode           = []byte{0, 0, 0, 1}
	accessUnitDelimiter = []byte{0, 0, 0, 1, byte(h264.NALUTypeAccessUnitDelimiter), 0xf0}
)

// activeParameters is an immutable snapshot of the parameter sets.
type activeParameters struct {
	format media.Format
	annexB []byte // The SPS, then every PPS.
}

// insertInto returns a copy of a normalized access unit with the parameter sets after its delimiter.
func (a *activeParameters) insertInto(accessUnit []byte) []byte {
	return slices.Concat(accessUnitDelimiter, a.annexB, accessUnit[len(accessUnitDelimiter):])
}

// parameterSets tracks the latest SPS and the latest PPS of each ID.
type parameterSets struct {
	sps        []byte
	ppsByID    map[uint32][]byte
	active     *activeParameters // nil before the first keyframe.
	hasChanged bool              // Since active was built.

	parser              mpegts.PictureParser
	headers, otherUnits []byte // Reused memory.
}

// accessUnit is a normalized access unit, valid until the next one is read.
type accessUnit struct {
	// headers holds a delimiter if a frame starts, the parameter sets where decoding can start or after
	// a change, the other NAL units that precede the first slice, and that slice's start code.
	headers []byte
	slices  []byte // nil if the input held no picture.
	picture mpegts.Picture
}

func (p *parameterSets) readAccessUnit(data []byte) (accessUnit, error) {
	result := accessUnit{picture: p.parser.Parse(data)}
	p.otherUnits = p.otherUnits[:0]
	for unitType, unit := range mpegts.IterateHeaders(data) {
		switch {
		case mpegts.IsSlice(unitType):
			result.slices = unit
		case unitType == h264.NALUTypeSPS || unitType == h264.NALUTypePPS:
			if err := p.store(unitType, unit); err != nil {
				return accessUnit{}, err
			}
		case unitType != h264.NALUTypeAccessUnitDelimiter && unitType != h264.NALUTypeFillerData:
			p.otherUnits = append(append(p.otherUnits, startCode...), unit...)
		}
	}
	if len(result.slices) <= 1 { // A NAL unit header alone is no picture.
		return accessUnit{}, nil
	}
	if p.sps == nil || len(p.ppsByID) == 0 {
		result.picture = mpegts.Picture{} // Decoding cannot start here.
	}
	if p.headers = p.headers[:0]; !result.picture.IsSecondField {
		p.headers = append(p.headers, accessUnitDelimiter...)
	}
	if isStart := result.picture.IsRandomAccess() && !result.picture.IsSecondField; isStart || (p.hasChanged && p.active != nil) {
		if err := p.activate(isStart); err != nil {
			return accessUnit{}, err
		}
		p.headers = append(p.headers, p.active.annexB...)
	}
	p.headers = append(append(p.headers, p.otherUnits...), startCode...)
	result.headers = p.headers
	return result, nil
}

func (p *parameterSets) store(unitType h264.NALUType, unit []byte) error {
	if len(unit) > maxParameterSetSize {
		return fmt.Errorf("H.264 %v has %d bytes; the limit is %d", unitType, len(unit), maxParameterSetSize)
	}
	if unitType == h264.NALUTypeSPS {
		if !bytes.Equal(unit, p.sps) {
			p.sps, p.hasChanged = bytes.Clone(unit), true
		}
		return nil
	}
	id, err := bits.ReadGolombUnsigned(unit[1:], new(int))
	if err != nil {
		return fmt.Errorf("invalid H.264 picture parameter set: %w", err)
	}
	if bytes.Equal(unit, p.ppsByID[id]) {
		return nil
	}
	if p.ppsByID == nil {
		p.ppsByID = map[uint32][]byte{}
	}
	p.ppsByID[id], p.hasChanged = bytes.Clone(unit), true
	if len(p.ppsByID) > maxPPSCount {
		return fmt.Errorf("stream has more than %d H.264 picture parameter sets", maxPPSCount)
	}
	return nil
}

// activate rebuilds the snapshot if needed. A new format takes effect only where decoding can start.
func (p *parameterSets) activate(isRandomAccess bool) error {
	if !p.hasChanged {
		return nil
	}
	format, err := mpegts.ParseSPS(p.sps)
	if err != nil {
		return err
	}
	if !isRandomAccess && !isSameFormat(format, p.active.format) {
		return nil
	}
	annexB := slices.Concat(startCode, p.sps)
	for _, id := range slices.Sorted(maps.Keys(p.ppsByID)) {
		annexB = append(append(annexB, startCode...), p.ppsByID[id]...)
	}
	p.active, p.hasChanged = &activeParameters{format: format, annexB: annexB}, false
	return nil
}
