package ffmpeg

import (
	"bytes"
	"iter"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	startCode = "\x00\x00\x00\x01"
	// delimiter is an access unit delimiter that allows any slice type.
	delimiter = startCode + "\x09\xf0"
)

// iterateUnits yields the type and bytes of every NAL unit of an Annex B access unit.
func iterateUnits(accessUnit []byte) iter.Seq2[h264syntax.NALUType, []byte] {
	return func(yield func(h264syntax.NALUType, []byte) bool) {
		for unit := range bytes.SplitSeq(accessUnit, []byte(startCode[1:])) {
			if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && !yield(h264syntax.NALUType(unit[0]&0x1f), unit) {
				return
			}
		}
	}
}

func appendUnit(buffer, unit []byte) []byte { return append(append(buffer, startCode...), unit...) }

func findSPS(frame media.Sample) []byte {
	for unitType, unit := range h264.IterateHeaders(frame.Data) {
		if unitType == h264syntax.NALUTypeSPS {
			return unit
		}
	}
	return nil
}

// collectParameterSets returns every SPS and PPS of frames in Annex B format, in order.
func collectParameterSets(frames []media.Sample) (units []byte) {
	for _, frame := range frames {
		for unitType, unit := range h264.IterateHeaders(frame.Data) {
			if unitType == h264syntax.NALUTypeSPS || unitType == h264syntax.NALUTypePPS {
				units = appendUnit(units, unit)
			}
		}
	}
	return units
}

// insertUnits returns a copy of an access unit with Annex B units at its start.
func insertUnits(accessUnit, units []byte) []byte {
	return slices.Concat([]byte(delimiter), units, accessUnit[len(readDelimiter(accessUnit)):])
}

func readDelimiter(accessUnit []byte) []byte {
	const delimiterSize = 2
	index := bytes.Index(accessUnit, []byte(startCode[1:])) + len(startCode) - 1
	if index+delimiterSize <= len(accessUnit) && h264syntax.NALUType(accessUnit[index]&0x1f) == h264syntax.NALUTypeAccessUnitDelimiter {
		return accessUnit[:index+delimiterSize]
	}
	return nil
}

// trimTrailingUnits removes the NAL units after an access unit's last slice. At the end of its input,
// FFmpeg reports them as a frame without a picture.
func trimTrailingUnits(accessUnit []byte) []byte {
	for {
		index := bytes.LastIndex(accessUnit, []byte(startCode[1:]))
		if header := index + len(startCode) - 1; index < 0 || header < len(accessUnit) && h264.IsSlice(h264syntax.NALUType(accessUnit[header]&0x1f)) {
			return accessUnit
		}
		accessUnit = accessUnit[:index]
	}
}

// replaceSEI returns an access unit with only the delimiter, parameter sets and slices of accessUnit, and with the
// Annex B units of sei. It copies only if that changes something.
func replaceSEI(accessUnit, sei []byte) []byte {
	isKept := func(unitType h264syntax.NALUType) bool {
		return h264.IsSlice(unitType) || unitType >= h264syntax.NALUTypeSPS && unitType <= h264syntax.NALUTypeAccessUnitDelimiter
	}
	isUnchanged := len(sei) == 0
	for unitType := range iterateUnits(accessUnit) {
		if isUnchanged = isUnchanged && isKept(unitType); !isUnchanged {
			break
		}
	}
	if isUnchanged {
		return accessUnit
	}
	result := make([]byte, 0, len(accessUnit)+len(sei)+len(startCode))
	for unitType, unit := range iterateUnits(accessUnit) {
		if h264.IsSlice(unitType) {
			result, sei = append(result, sei...), nil
		}
		if isKept(unitType) {
			result = appendUnit(result, unit)
		}
	}
	return result
}

// measurePictureSize returns the bytes of a frame's slices, without the filler of a constant bitrate.
func measurePictureSize(frame media.Sample) (size int) {
	for unitType, unit := range iterateUnits(frame.Data) {
		if h264.IsSlice(unitType) {
			size += len(unit)
		}
	}
	return size
}
