package ffmpeg

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Only numbers are taken from a job.
const (
	globalArguments = "-hide_banner -nostdin -nostats -loglevel error -max_error_rate 1 -filter_complex_threads 1"
	// Probing would decode the first frames twice. Without it, "-strict strict" is needed for the
	// decoder to take the reordering depth from the SPS, rather than learn it by dropping a frame.
	// Without "-flags unaligned", FFmpeg 5.1 rounds the SPS's left crop down to keep its rows aligned in memory.
	pipeInputArguments = "-copyts -protocol_whitelist pipe -f mpegts -nofind_stream_info -strict strict -flags unaligned -noautorotate -c:v h264"
	// showAllArguments make the decoder return the pictures that it does not count as recovered.
	showAllArguments = "-flags2 +showall"
)

// outputPlan holds what decides the arguments of one output.
type outputPlan struct {
	media.Output
	source       media.Format
	reorderDepth int
	contentHints
}

// buildArguments returns the command line of a bundle. Output n goes to the n-th pipe of runProcess.
func (e *Encoder) buildArguments(line *timeline, plans []outputPlan, threads int) []string {
	outputs := make([]media.Output, len(plans))
	for index, plan := range plans {
		outputs[index] = plan.Output
	}
	inputArguments := pipeInputArguments
	if line.showsAllFrames {
		inputArguments += " " + showAllArguments
	}
	arguments := slices.Concat(
		strings.Fields(globalArguments), strings.Fields(inputArguments), e.buildDecoderArguments(outputs, threads),
		[]string{"-i", "pipe:0", "-filter_complex", e.buildGraph(line.buildSelectionFilters(), line.format, outputs, line.frames.Start)},
	)
	for index, plan := range plans {
		// Only the last output reports progress, and so needs a write for each frame.
		flushFlag := 0
		if index == len(plans)-1 {
			flushFlag = 1
		}
		arguments = slices.Concat(arguments, e.buildOutputArguments(index, plan, mpegts.MaxFrameCount, divideThreads(outputs, index, threads)),
			strings.Fields(fmt.Sprintf("-protocol_whitelist pipe -f mpegts -flush_packets %d pipe:%d", flushFlag, firstOutputDescriptor+index)))
	}
	return arguments
}

// BuildContinuousCommand returns a command that encodes a whole file to HLS in one process, with the
// settings of Encode. Benchmarks compare with it to show what division into jobs costs.
func (e *Encoder) BuildContinuousCommand(sourcePath string, source media.Format, outputs []media.Output, threads int, outputDirectory string) []string {
	command := slices.Concat([]string{e.options.Program, "-y"}, strings.Fields(globalArguments), e.buildDecoderArguments(outputs, threads),
		[]string{"-i", sourcePath, "-filter_complex", e.buildGraph("null", source, outputs, 0)})
	for index, output := range outputs {
		gopLength := int(math.Round(output.GetFrameRate(source.FrameRate) * media.TargetDuration.Seconds()))
		plan := outputPlan{Output: output, source: source, reorderDepth: maxOutputReorderDepth}
		command = slices.Concat(command, e.buildOutputArguments(index, plan, gopLength, divideThreads(outputs, index, threads)),
			strings.Fields(fmt.Sprintf("-map 0:a? -c:a copy -f hls -hls_time %v -hls_list_size 0", media.TargetDuration.Seconds())),
			[]string{filepath.Join(outputDirectory, fmt.Sprintf("output%d-.m3u8", index))})
	}
	return command
}

func (e *Encoder) buildDecoderArguments(outputs []media.Output, threads int) []string {
	// Scaling hides the blocking of frames that no other refers to. That of all B-frames costs 1% of the bitrate.
	unfilteredFrames := "bidir"
	if slices.ContainsFunc(outputs, func(output media.Output) bool { return !output.IsEconomy }) {
		unfilteredFrames = "noref"
	}
	return slices.Concat([]string{"-skip_loop_filter", unfilteredFrames, "-threads", strconv.Itoa(threads)}, e.options.InputArguments)
}

// divideThreads returns the threads of one output's codec. Small outputs get one, which means that
// they run in FFmpeg's main thread.
func divideThreads(outputs []media.Output, index, threads int) int {
	const frameCount = 240
	var totalPixels int64
	for _, output := range outputs {
		totalPixels += output.CountPixels(frameCount)
	}
	return min(threads, int(2*int64(threads)*outputs[index].CountPixels(frameCount)/totalPixels)+1)
}

func (e *Encoder) buildOutputArguments(index int, plan outputPlan, gopLength, threads int) []string {
	level := plan.FindLevel(plan.source.FrameRate)
	arguments := []string{
		"-map", fmt.Sprintf("[output%d]", index), "-fps_mode", "passthrough", "-c:v", e.options.Codec, "-threads", strconv.Itoa(threads),
		"-profile:v", "high", "-level:v", fmt.Sprintf("%d.%d", level/10, level%10), "-g", strconv.Itoa(gopLength),
		"-bsf:v", buildTagFilter(plan.source),
	}
	if e.options.Codec == DefaultCodec {
		return slices.Concat(arguments, buildX264Arguments(e.options.Preset, plan, e.pass), e.options.OutputArguments)
	}
	bitrate, bufferSize := strconv.Itoa(plan.Bitrate), strconv.Itoa(int(float64(plan.Bitrate)*minBufferSeconds))
	return slices.Concat(arguments, []string{"-bf", "0", "-b:v", bitrate, "-maxrate", bitrate, "-bufsize", bufferSize}, e.options.OutputArguments)
}
