package media

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFit(t *testing.T) {
	for source, expected := range map[Format]string{
		{Width: 1920, Height: 1080, FrameRate: 60}:    "284x160/2 640x360/2 852x480/2 1280x720/1",
		{Width: 3840, Height: 2160, FrameRate: 29.97}: "284x160/1 640x360/1 852x480/1 1280x720/1",
		{Width: 1280, Height: 720, FrameRate: 50}:     "284x160/2 640x360/2 852x480/2",
		{Width: 1080, Height: 1920, FrameRate: 25}:    "160x284/1 360x640/1 480x852/1 720x1280/1",
		{Width: 720, Height: 720, FrameRate: 30}:      "160x160/1 360x360/1 480x480/1",
		{Width: 3440, Height: 1440, FrameRate: 120}:   "284x118/4 640x268/4 852x356/4 1280x536/2",
		{Width: 480, Height: 270, FrameRate: 60}:      "284x160/2 480x270/2",
		{Width: 854, Height: 480, FrameRate: 30}:      "284x160/1 640x360/1",
		{Width: 160, Height: 90, FrameRate: 30}:       "160x90/1",
	} {
		var sizes []string
		for _, output := range NewDefaultLadder().Fit(source) {
			sizes = append(sizes, fmt.Sprintf("%dx%d/%d", output.Width, output.Height, output.FrameDivisor))
		}
		require.Equal(t, expected, strings.Join(sizes, " "), "source %+v", source)
	}
}

func TestLabelsAndBitratesFollowTheSource(t *testing.T) {
	for expected, source := range map[string]struct {
		Format
		bitrate int
	}{
		"160p30@230 360p30@630 480p30@1400 720p60@3400": {Format{Width: 1920, Height: 1080, FrameRate: 59.94}, 5_800_000},
		"160p25@230 360p25@445 480p25@514 720p25@630":   {Format{Width: 1280, Height: 720, FrameRate: 25}, 840_000},
		"160p30@230 360p30@630 480p30@1275":             {Format{Width: 854, Height: 480, FrameRate: 30}, 1_700_000},
		"160p30@48 270p30@63":                           {Format{Width: 480, Height: 270, FrameRate: 60}, 100_000},
	} {
		var actual []string
		for index, output := range NewDefaultLadder().FitUpToSource(source.Format) {
			actual = append(actual, fmt.Sprintf("%s@%d", NewDefaultLadder()[index].FormatLabel(output, source.Format), output.LimitBitrate(source.Format, source.bitrate).Bitrate/1000))
		}
		require.Equal(t, expected, strings.Join(actual, " "))
	}
}

func TestValidate(t *testing.T) {
	require.NoError(t, NewDefaultLadder().Validate())
	for expected, change := range map[string]func(Ladder){
		"must be unique":        func(l Ladder) { l[1].Name = l[0].Name },
		`differ from "source"`:  func(l Ladder) { l[1].Name = SourceName },
		"bitrate >= 1000":       func(l Ladder) { l[1].Bitrate = 630 },
		"list the lowest first": func(l Ladder) { l[0], l[1] = l[1], l[0] },
	} {
		ladder := NewDefaultLadder()
		change(ladder)
		require.ErrorContains(t, ladder.Validate(), expected)
	}
}

func TestNarrowSourceKeepsTheMinimumDimension(t *testing.T) {
	for _, source := range []Format{{Width: 16, Height: 8192, FrameRate: 30}, {Width: 8192, Height: 17, FrameRate: 30}} {
		outputs := NewDefaultLadder().Fit(source)
		require.Len(t, outputs, 4)
		for _, output := range outputs {
			require.Equal(t, MinDimension, min(output.Width, output.Height))
		}
	}
}

func TestInterlacedSourceGetsAFieldRateOutput(t *testing.T) {
	for source, expected := range map[Format][]float64{
		{Width: 1920, Height: 1080, FrameRate: 30, Interlaced: true}: {30, 30, 30, 60},
		{Width: 720, Height: 576, FrameRate: 25, Interlaced: true}:   {25, 25, 25, 50},
		{Width: 720, Height: 480, FrameRate: 30, Interlaced: true}:   {30, 30, 30, 60},
	} {
		var frameRates []float64
		for _, output := range NewDefaultLadder().Fit(source) {
			frameRates = append(frameRates, output.GetFrameRate(source.FrameRate))
			require.EqualValues(t, float64(output.Width*output.Height)*output.GetFrameRate(source.FrameRate), output.CountPixels(int(source.FrameRate)))
		}
		require.Equal(t, expected, frameRates)
	}
}
