// Package h264 reads the headers of H.264 access units in Annex B format, and restores their order. It knows no container.
package h264

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

// Limits of the picture size. They admit 2160p in either orientation and 32:9 at 1440 lines.
const (
	minDimension  = 16
	maxDimension  = 8192
	maxPixelCount = 4096 * 2304
)

// referenceMask selects nal_ref_idc in a NAL unit header.
const referenceMask = 0x60

// ShortStartCode precedes every NAL unit in Annex B format.
var ShortStartCode = []byte{0, 0, 1}

// IterateHeaders yields the type and bytes of each NAL unit of an Annex B access unit up to the
// first slice. The slice is yielded with everything after it, so picture data is never scanned.
func IterateHeaders(accessUnit []byte) iter.Seq2[h264syntax.NALUType, []byte] {
	return func(yield func(h264syntax.NALUType, []byte) bool) {
		_, rest, _ := bytes.Cut(accessUnit, ShortStartCode)
		for len(rest) > 0 {
			unitType := h264syntax.NALUType(rest[0] & 0x1f)
			if IsSlice(unitType) {
				yield(unitType, rest)
				return
			}
			var unit []byte
			unit, rest, _ = bytes.Cut(rest, ShortStartCode)
			if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && !yield(unitType, unit) {
				return
			}
		}
	}
}

// IsSlice reports whether a NAL unit of this type holds picture data.
func IsSlice(unitType h264syntax.NALUType) bool {
	return unitType >= h264syntax.NALUTypeNonIDR && unitType <= h264syntax.NALUTypeIDR
}

// StartsPicture reports whether a NAL unit of at least two bytes is a slice whose first_mb_in_slice is 0.
func StartsPicture(unit []byte) bool {
	unitType := h264syntax.NALUType(unit[0] & 0x1f)
	return unit[1]&0x80 != 0 && IsSlice(unitType) && unitType != h264syntax.NALUTypeDataPartitionB && unitType != h264syntax.NALUTypeDataPartitionC
}

// IsKeyframe reports whether an Annex B access unit is an IDR picture.
func IsKeyframe(accessUnit []byte) bool {
	for unitType := range IterateHeaders(accessUnit) {
		if unitType == h264syntax.NALUTypeIDR {
			return true
		}
	}
	return false
}

// parseSPS returns a sequence parameter set and the video fields of its format. FrameRate is 0 unless
// the SPS declares a plausible one.
func parseSPS(unit []byte) (*h264syntax.SPS, media.Format, error) {
	var sps h264syntax.SPS
	if err := sps.Unmarshal(unit); err != nil && sps.VUI == nil {
		return nil, media.Format{}, fmt.Errorf("invalid H.264 sequence parameter set: %w", err)
	} else if err != nil { // Some encoders truncate the VUI, which decoding does not need. The fields before its end are valid.
		sps.VUI.BitstreamRestriction = nil
	}
	width, height := sps.Width(), sps.Height()
	if min(width, height) < minDimension || max(width, height) > maxDimension || width*height > maxPixelCount {
		return nil, media.Format{}, fmt.Errorf("video size %dx%d is outside the limits: %d to %d per side, %d pixels",
			width, height, minDimension, maxDimension, maxPixelCount)
	}
	format := media.Format{Width: width, Height: height, VideoCodec: fmt.Sprintf("avc1.%x", unit[1:4]), Interlaced: !sps.FrameMbsOnlyFlag}
	if rate := sps.FPS(); rate >= 1 && rate <= media.MaxFrameRate {
		format.FrameRate = rate
	}
	if vui := sps.VUI; vui != nil {
		format.FullRange = vui.VideoFullRangeFlag
		if vui.ColourDescriptionPresentFlag {
			format.SetColor(vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients)
		}
	}
	return &sps, format, nil
}

// HasPlayableProfile reports whether a media.Format's VideoCodec has the profile Baseline, Main or
// High, which browsers decode.
func HasPlayableProfile(videoCodec string) bool {
	return slices.ContainsFunc([]string{"avc1.42", "avc1.4d", "avc1.64"}, func(prefix string) bool { return strings.HasPrefix(videoCodec, prefix) })
}

// HasParameterSet reports whether an access unit holds an SPS or a PPS.
func HasParameterSet(frame media.Sample) bool {
	for unitType := range IterateHeaders(frame.Data) {
		if unitType == h264syntax.NALUTypeSPS || unitType == h264syntax.NALUTypePPS {
			return true
		}
	}
	return false
}

// IsDisposable reports whether other frames decode the same without this one.
func IsDisposable(frame media.Sample) bool {
	for unitType, unit := range IterateHeaders(frame.Data) {
		if IsSlice(unitType) {
			return unit[0]&referenceMask == 0 && !HasParameterSet(frame)
		}
	}
	return false
}
