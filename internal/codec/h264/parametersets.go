package h264

import (
	"bytes"
	"errors"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	maxSPSCount = 32
	// maxTotalPPSSize bounds the bytes of the PPS that are kept. An encoder that takes a new ID for each GOP abandons the oldest.
	maxTotalPPSSize = 8 << 10
)

var errNoParameterSets = errors.New("the first video frame lacks an H.264 SPS, PPS or slice; start each segment at a keyframe")

type sequenceParameters struct {
	unit   []byte
	id     int
	fields *h264syntax.SPS // nil if err is set.
	format media.Format
	err    error
}

type pictureParameters struct {
	unit      []byte
	id, spsID int
}

// ParameterSets holds the latest SPS and PPS of each ID, and knows which SPS the latest slice uses.
type ParameterSets struct {
	spsByID        [maxSPSCount]*sequenceParameters
	latest, active *sequenceParameters
	pps            []pictureParameters // Oldest first.
	// Revision changes with the result of AppendActive.
	Revision int
}

func (p *ParameterSets) storeSPS(unit []byte) {
	reader := bitReader{data: unit[1:]}
	reader.readBits(24) // Profile and level.
	id := reader.readGolomb() % maxSPSCount
	if p.spsByID[id] == nil || !bytes.Equal(unit, p.spsByID[id].unit) {
		sps := &sequenceParameters{unit: bytes.Clone(unit), id: id}
		sps.fields, sps.format, sps.err = parseSPS(unit)
		p.spsByID[id] = sps
	}
	p.latest = p.spsByID[id]
}

func (p *ParameterSets) storePPS(unit []byte) {
	reader := bitReader{data: unit[1:]}
	id, spsID := reader.readGolomb(), reader.readGolomb()
	if index := p.findPPS(id); index >= 0 && bytes.Equal(unit, p.pps[index].unit) {
		return
	} else if index >= 0 {
		p.pps = slices.Delete(p.pps, index, index+1)
	}
	size := len(unit)
	for index, pps := range slices.Backward(p.pps) {
		if size += len(pps.unit); size > maxTotalPPSSize {
			p.pps = slices.Delete(p.pps, 0, index+1)
			break
		}
	}
	p.pps = append(p.pps, pictureParameters{unit: bytes.Clone(unit), id: id, spsID: spsID})
	p.Revision++
}

func (p *ParameterSets) findPPS(id int) int {
	return slices.IndexFunc(p.pps, func(pps pictureParameters) bool { return pps.id == id })
}

// activate selects the SPS of a slice, or the latest one if the slice names none that is known.
func (p *ParameterSets) activate(slice []byte) {
	reader, sps := bitReader{data: slice[1:]}, p.latest
	reader.readGolomb() // first_mb_in_slice
	reader.readGolomb() // slice_type
	if index := p.findPPS(reader.readGolomb()); index >= 0 && p.pps[index].spsID < maxSPSCount && p.spsByID[p.pps[index].spsID] != nil {
		sps = p.spsByID[p.pps[index].spsID]
	}
	if sps != p.active {
		p.active = sps
		p.Revision++
	}
}

// HasSPS reports whether the stream has held an SPS.
func (p *ParameterSets) HasSPS() bool { return p.latest != nil }

// IsComplete reports whether there is an SPS and a PPS for the latest slice.
func (p *ParameterSets) IsComplete() bool {
	return p.active != nil && slices.ContainsFunc(p.pps, func(pps pictureParameters) bool { return pps.spsID == p.active.id })
}

// GetFormat returns the video fields of the active SPS.
func (p *ParameterSets) GetFormat() (media.Format, error) {
	if p.active != nil && p.active.err != nil {
		return media.Format{}, p.active.err
	} else if !p.IsComplete() {
		return media.Format{}, errNoParameterSets
	}
	return p.active.format, nil
}

// AppendActive appends the active SPS and each PPS that refers to it, in Annex B format. No other can
// be used before the next IDR picture. It requires IsComplete.
func (p *ParameterSets) AppendActive(buffer []byte) []byte {
	const startCode = "\x00\x00\x00\x01"
	buffer = append(append(buffer, startCode...), p.active.unit...)
	for _, pps := range p.pps {
		if pps.spsID == p.active.id {
			buffer = append(append(buffer, startCode...), pps.unit...)
		}
	}
	return buffer
}

// ParseFormat returns the video format of an access unit that holds an SPS, a PPS and a slice.
func ParseFormat(accessUnit []byte) (media.Format, error) {
	var parser PictureParser
	parser.Parse(accessUnit)
	return parser.Parameters.GetFormat()
}
