package h264

import (
	"bytes"
	"cmp"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// Picture holds what the headers of an H.264 access unit say about it.
type Picture struct {
	IsIDR bool
	// IsRecoveryPoint is set if decoding can start at this picture, which is not an IDR picture. The
	// output is correct after recoveryCount reference frames: 0 in an open GOP, more with intra refresh.
	IsRecoveryPoint bool
	recoveryCount   int
	isReference     bool
	isBFrame        bool // Its first slice is a B slice.
	// IsSecondField is set if the picture completes the frame of the previous access unit.
	IsSecondField bool
	// IsContinuation is set if the access unit holds further slices of the previous one's picture.
	IsContinuation bool
	// HasFieldOrder is set if the picture timing SEI describes exactly two fields.
	HasFieldOrder bool

	// order increases in presentation order. It is valid if hasOrder is set.
	order    int64
	hasOrder bool
	// orderMask selects the bits of order that the slice header holds.
	orderMask int64
	// frameNumber and lsb are frame_num and pic_order_cnt_lsb.
	frameNumber, lsb int
	// ReorderDepth is the SPS's max_num_reorder_frames, or -1.
	ReorderDepth int
}

// IsRandomAccess reports whether decoding can start at the picture.
func (p Picture) IsRandomAccess() bool { return p.IsIDR || p.IsRecoveryPoint }

// IsReference reports whether later pictures may refer to the picture.
func (p Picture) IsReference() bool { return p.isReference }

// IsDisposable reports whether no later picture depends on the picture.
func (p Picture) IsDisposable() bool { return !p.isReference && !p.IsRandomAccess() }

// StartsRefresh reports whether the picture is a recovery point whose output is correct only after later frames.
func (p Picture) StartsRefresh() bool { return !p.IsIDR && p.IsRecoveryPoint && p.recoveryCount > 0 }

// ExtendsFrame reports whether the access unit belongs to the frame of the previous one.
func (p Picture) ExtendsFrame() bool { return p.IsSecondField || p.IsContinuation }

// Precedes reports whether the picture is known to be presented before other.
func (p Picture) Precedes(other Picture) bool {
	return p.hasOrder && other.hasOrder && p.order < other.order
}

// IsRecovered reports whether a decoder that starts at the first picture is correct after the last.
func IsRecovered(pictures []Picture) bool {
	referenceCount := 0
	for _, picture := range pictures {
		if picture.isReference {
			referenceCount++
		}
	}
	return pictures[0].IsIDR || pictures[0].IsRecoveryPoint && pictures[0].recoveryCount < referenceCount
}

// PictureParser reads the access units of one stream in decode order. The zero value is ready for use.
// Headers that it cannot parse leave the Picture's fields unset.
type PictureParser struct {
	Parameters ParameterSets
	sps        *h264syntax.SPS // The active one, if it is valid.
	previous   pictureID

	// referenceOrder and referenceLSB are the order and pic_order_cnt_lsb of the latest reference picture.
	referenceOrder, referenceLSB int64
	hasReference                 bool
	firstField                   fieldID // The previous picture, if it is a field without a partner.
}

type fieldID struct {
	isField, isBottom bool
	frameNumber       int
}

// pictureID holds the values that all slices of a picture share (ITU-T H.264, 7.4.1.2.4).
type pictureID struct {
	fieldID
	exists, isIDR, isReference bool
	idrID, lsb                 int
}

// Parse reads an Annex B access unit up to its first slice header.
func (p *PictureParser) Parse(accessUnit []byte) Picture {
	picture := Picture{ReorderDepth: -1}
	for unitType, unit := range IterateHeaders(accessUnit) {
		switch {
		case unitType == h264syntax.NALUTypeSPS:
			p.Parameters.storeSPS(unit)
			p.sps = p.Parameters.latest.fields // For the SEI, which precedes the slice that selects an SPS.
		case unitType == h264syntax.NALUTypePPS:
			p.Parameters.storePPS(unit)
		case unitType == h264syntax.NALUTypeSEI:
			p.readSEI(&picture, unit)
		case IsSlice(unitType):
			picture.IsIDR, picture.isReference = unitType == h264syntax.NALUTypeIDR, unit[0]&referenceMask != 0
			picture.IsRecoveryPoint = picture.IsRecoveryPoint && !picture.IsIDR
			if p.Parameters.activate(unit); p.Parameters.active != nil {
				p.sps = p.Parameters.active.fields
			}
			if p.sps != nil {
				p.readSliceHeader(&picture, unit)
			}
		}
	}
	return picture
}

// readSEI follows ITU-T H.264, D.1.3 and D.1.8.
func (p *PictureParser) readSEI(picture *Picture, unit []byte) {
	const pictureTiming, topBottom, bottomTop = 1, 3, 4
	for reader := (bitReader{data: unit[1:]}); len(reader.data) > 2; {
		payloadType, size := reader.readSEINumber(), reader.readSEINumber()
		payload := reader
		reader.skipBytes(size)
		switch {
		case reader.hasOverrun:
		case payloadType == recoveryPointPayloadType:
			picture.IsRecoveryPoint, picture.recoveryCount = true, payload.readGolomb()
		case payloadType == pictureTiming && p.sps != nil && p.sps.VUI != nil && p.sps.VUI.PicStructPresentFlag:
			if hrd := cmp.Or(p.sps.VUI.NalHRD, p.sps.VUI.VclHRD); hrd != nil {
				payload.readBits(int(hrd.CpbRemovalDelayLengthMinus1) + 1)
				payload.readBits(int(hrd.DpbOutputDelayLengthMinus1) + 1)
			}
			structure := payload.readBits(4)
			picture.HasFieldOrder = structure == topBottom || structure == bottomTop
		}
	}
}

// readPictureID reads a slice header (ITU-T H.264, 7.3.3) up to the end of pic_order_cnt_lsb.
func readPictureID(reader *bitReader, sps *h264syntax.SPS, isIDR bool) (id pictureID, firstMacroblock, sliceType int) {
	firstMacroblock, sliceType = reader.readGolomb(), reader.readGolomb()
	reader.readGolomb() // pic_parameter_set_id
	if sps.SeparateColourPlaneFlag {
		reader.readBits(2)
	}
	id.exists, id.isIDR, id.frameNumber = true, isIDR, reader.readBits(getFrameNumberLength(sps))
	if id.isField = !sps.FrameMbsOnlyFlag && reader.readBits(1) == 1; id.isField {
		id.isBottom = reader.readBits(1) == 1
	}
	if isIDR {
		id.idrID = reader.readGolomb()
	}
	if sps.PicOrderCntType == 0 {
		id.lsb = reader.readBits(getLSBLength(sps))
	}
	return id, firstMacroblock, sliceType
}

func getFrameNumberLength(sps *h264syntax.SPS) int { return int(sps.Log2MaxFrameNumMinus4) + 4 }

func getLSBLength(sps *h264syntax.SPS) int { return int(sps.Log2MaxPicOrderCntLsbMinus4) + 4 }

// readSliceHeader follows ITU-T H.264, 8.2.1. The order is unknown with pic_order_cnt_type 1.
func (p *PictureParser) readSliceHeader(picture *Picture, unit []byte) {
	const maxSliceType, maxLSBLength, idrOrderStep = 9, 16, 1 << 20
	sps, reader := p.sps, bitReader{data: unit[1:]}
	id, firstMacroblock, sliceType := readPictureID(&reader, sps, picture.IsIDR)
	if sliceType > maxSliceType {
		return
	}
	picture.isBFrame, id.isReference = sliceType%5 == 1, picture.isReference // Table 7-6.
	field, lsbLength := id.fieldID, getLSBLength(sps)
	if picture.IsContinuation = firstMacroblock > 0 && id == p.previous; picture.IsContinuation {
		return
	}
	p.previous, picture.frameNumber, picture.lsb = id, id.frameNumber, id.lsb
	picture.IsSecondField = field.isField && !picture.IsIDR && p.firstField == fieldID{true, !field.isBottom, field.frameNumber}
	if p.firstField = field; picture.IsSecondField {
		p.firstField = fieldID{}
	}
	if sps.VUI != nil && sps.VUI.BitstreamRestriction != nil {
		picture.ReorderDepth = int(min(sps.VUI.BitstreamRestriction.MaxNumReorderFrames, maxReorderDepth))
	}
	switch {
	case sps.PicOrderCntType == 2: // Presentation order is decode order.
		p.referenceOrder++
		picture.order, picture.hasOrder = p.referenceOrder, true
	case sps.PicOrderCntType == 0 && lsbLength <= maxLSBLength:
		if picture.IsIDR {
			p.referenceOrder += idrOrderStep
		}
		lsb, shift := int64(id.lsb), 64-lsbLength
		picture.orderMask = 1<<lsbLength - 1
		// A difference of half of the range counts as forward. Before the first reference picture, its base is unknown.
		p.hasReference = p.hasReference || picture.isReference
		picture.order, picture.hasOrder = p.referenceOrder-(p.referenceLSB-lsb)<<shift>>shift, p.hasReference && !reader.hasOverrun
		if picture.isReference {
			p.referenceOrder, p.referenceLSB = picture.order, lsb
		}
	}
}

// TrimDelimiter returns an access unit without its leading access unit delimiter, if it has one.
func TrimDelimiter(accessUnit []byte) []byte {
	const delimiterSize = 2
	if _, rest, _ := bytes.Cut(accessUnit, ShortStartCode); len(rest) > delimiterSize && h264syntax.NALUType(rest[0]&0x1f) == h264syntax.NALUTypeAccessUnitDelimiter {
		return rest[delimiterSize:]
	}
	return accessUnit
}
