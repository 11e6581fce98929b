package ffmpeg

import (
	"image"
	"math"
	"sync"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// displayGamma is that of ITU-R BT.1886. Thumbnails of BT.709 sources keep their values, so the others get the same curve.
	displayGamma = 2.4
	// referenceWhite and hlgPeak are in cd/m² (ITU-R BT.2408).
	referenceWhite, hlgPeak = 203.0, 1000.0
	// kneeLevel is the linear level above which HDR highlights are compressed.
	kneeLevel = 0.7
	colorP3   = 12
)

// gamutMatrices convert linear RGB to the primaries of BT.709.
var gamutMatrices = map[uint8][3][3]float64{
	colorBT2020: {{1.6605, -0.5876, -0.0728}, {-0.1246, 1.1329, -0.0083}, {-0.0182, -0.1006, 1.1187}},
	colorP3:     {{1.2249, -0.2249, 0}, {-0.0421, 1.0421, 0}, {-0.0196, -0.0786, 1.0983}},
}

// getDisplayValues returns the 8-bit value for evenly spaced linear levels from 0 to 1.
var getDisplayValues = sync.OnceValue(func() []uint8 {
	values := make([]uint8, 1<<16)
	for index := range values {
		values[index] = uint8(math.Round(255 * math.Pow(float64(index)/float64(len(values)-1), 1/displayGamma)))
	}
	return values
})

// convertToSRGB converts an HDR or wide-gamut picture in place, because browsers show a JPEG file without a profile as sRGB.
func convertToSRGB(picture *image.RGBA, color media.Format) {
	isHDR := color.Transfer == media.TransferPQ || color.Transfer == media.TransferHLG
	if isHDR && color.ColorPrimaries == 0 {
		color.ColorPrimaries = colorBT2020
	}
	matrix, isWide := gamutMatrices[color.ColorPrimaries]
	if !isWide && !isHDR {
		return
	} else if !isWide {
		matrix = [3][3]float64{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}
	}
	var levels [256]float64
	for value := range levels {
		levels[value] = computeLinearLevel(float64(value)/255, color.Transfer)
	}
	values := getDisplayValues()
	for pixel := picture.Pix; len(pixel) > 0; pixel = pixel[4:] {
		red, green, blue, gain := levels[pixel[0]], levels[pixel[1]], levels[pixel[2]], 1.0
		if color.Transfer == media.TransferHLG { // Its levels are the scene's.
			gain = hlgPeak / referenceWhite * math.Pow(0.2627*red+0.678*green+0.0593*blue, 0.2)
		}
		var output [3]float64
		for index, row := range matrix {
			output[index] = max(0, gain*(row[0]*red+row[1]*green+row[2]*blue))
		}
		scale := 1.0 // One for all components, which keeps the hue.
		if excess := max(output[0], output[1], output[2]) - kneeLevel; isHDR && excess > 0 {
			scale = (kneeLevel + excess*(1-kneeLevel)/(excess+1-kneeLevel)) / (kneeLevel + excess)
		}
		for index, level := range output {
			pixel[index] = values[int(min(1, level*scale)*float64(len(values)-1))]
		}
	}
}

// computeLinearLevel follows ITU-R BT.2100, tables 4 and 5. For PQ, 1 is referenceWhite.
func computeLinearLevel(signal float64, transfer uint8) float64 {
	switch {
	case transfer == media.TransferPQ:
		power := math.Pow(signal, 1/78.84375)
		return 10_000 / referenceWhite * math.Pow(max(0, power-0.8359375)/(18.8515625-18.6875*power), 1/0.1593017578125)
	case transfer == media.TransferHLG && signal <= 0.5:
		return signal * signal / 3
	case transfer == media.TransferHLG:
		return (math.Exp((signal-0.55991073)/0.17883277) + 0.28466892) / 12
	}
	return math.Pow(signal, displayGamma)
}
