// Package reference builds the command that a user would run instead of Sparecast.
package reference

import (
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/pocket-arena/sparecast/internal/media"
)

// BuildCommand returns one long-running FFmpeg for a whole ladder: x264's preset veryfast with its
// default B-frames and lookahead, and a buffer of 2 s. Output n has the playlist output<n>-.m3u8.
func BuildCommand(program, clipPath string, format media.Format, outputs []media.Output, outputDirectory string) []string {
	var labels, branches, outputArguments []string
	for index, output := range outputs {
		labels = append(labels, fmt.Sprintf("[in%d]", index))
		branches = append(branches, fmt.Sprintf("[in%d]framestep=%d,scale=%d:%d[out%[1]d]", index, output.FrameDivisor, output.Width, output.Height))
		keyframeInterval := int(math.Round(output.GetFrameRate(format.FrameRate) * media.TargetDuration.Seconds()))
		outputArguments = append(outputArguments, strings.Fields(fmt.Sprintf(
			"-map [out%d] -map 0:a? -c:a copy -fps_mode passthrough -c:v libx264 -preset veryfast -threads 2 -g %d -sc_threshold 0 "+
				"-b:v %d -maxrate %[3]d -bufsize %d -f hls -hls_time 4 -hls_list_size 0", index, keyframeInterval, output.Bitrate, 2*output.Bitrate))...)
		outputArguments = append(outputArguments, filepath.Join(outputDirectory, fmt.Sprintf("output%d-.m3u8", index)))
	}
	graph := fmt.Sprintf("split=%d%s;%s", len(outputs), strings.Join(labels, ""), strings.Join(branches, ";"))
	return append([]string{
		program, "-v", "error", "-nostdin", "-y", "-threads", "2", "-i", clipPath, "-filter_complex_threads", "1", "-filter_complex", graph,
	}, outputArguments...)
}
