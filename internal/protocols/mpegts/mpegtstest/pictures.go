package mpegtstest

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Picture is a decoded picture.
type Picture struct {
	PTS  int64 // In ticks.
	Hash string
}

// DecodePictures returns the pictures that FFmpeg presents for inputArguments.
func DecodePictures(t testing.TB, input []byte, inputArguments string) (pictures []Picture) {
	t.Helper()
	output := RunFFmpeg(t, input, "-threads 1 -copyts "+inputArguments+" -map 0:v -fps_mode passthrough -enc_time_base 1:90000 -autoscale 0 -f framecrc -")
	for line := range strings.Lines(string(output)) {
		if fields := strings.Fields(strings.ReplaceAll(line, ",", " ")); line[0] != '#' {
			pts, err := strconv.ParseInt(fields[2], 10, 64)
			require.NoError(t, err)
			pictures = append(pictures, Picture{pts, fields[5]})
		}
	}
	return pictures
}
