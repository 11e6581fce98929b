package ffmpeg

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/encoding/scale"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// exactDecoderOptions make the decoder return every picture as the stream defines it. With "strict" it takes the
// reordering depth from the SPS, rather than learn it by dropping a frame. Without "unaligned", FFmpeg 5.1 rounds
// the SPS's left crop down to keep its rows aligned in memory.
var exactDecoderOptions = []string{"-strict", "strict", "-flags", "unaligned"}

// outputPlan holds what decides the arguments of one output.
type outputPlan struct {
	media.Output
	source            media.Format
	reorderDepth      int
	frameCount        int // The expected number of the output's frames.
	isLowDelay        bool
	omitsLookahead    bool
	declaredFrameRate float64 // The source's in the playlists, if it may differ from source.FrameRate.
	contentHints
}

// buildPipeline returns the pipeline of a bundle. Only numbers are taken from a job.
func (e *Encoder) buildPipeline(r runner, line *timeline, plans []outputPlan, threads int) resident.Pipeline {
	outputs := make([]media.Output, len(plans))
	for index, plan := range plans {
		outputs[index] = plan.Output
	}
	threads = min(max(threads, 1), e.options.Threads)
	pipeline := resident.Pipeline{DecoderOptions: slices.Concat(exactDecoderOptions, buildDecoderOptions(outputs, threads))}
	inputFilters, reductions := line.buildSelectionFilters()+line.buildThumbnailFilters(len(plans)), planReductions(line.format, outputs, line.frames.Start)
	if _, isResident := r.(*residentRunner); isResident && !e.keepsFilterScaler && e.options.Filter == "" && canReduce(scale.Size{Width: line.format.Width, Height: line.format.Height}, reductions) {
		pipeline.Graph, pipeline.Reductions = buildSourceFilters(inputFilters, line.format, outputs)+"["+resident.ReductionLabel+"]", reductions
	} else {
		pipeline.Graph = e.buildGraph(inputFilters, line.format, outputs, line.frames.Start)
	}
	if line.showsAllFrames || e.showsAllFrames {
		pipeline.DecoderOptions = append(pipeline.DecoderOptions, "-flags2", "+showall")
	}
	for index, plan := range plans {
		pipeline.Outputs = append(pipeline.Outputs, e.buildOutput(plan, mpegts.MaxFrameCount, divideThreads(outputs, index, threads)))
	}
	if line.hasThumbnail {
		pipeline.Outputs = append(pipeline.Outputs, thumbnailOutput)
	}
	return pipeline
}

// continuousSegmentCount is the length of a file for which BuildContinuousCommand has the settings of each frame.
const continuousSegmentCount = 6

// BuildContinuousCommand returns a command that encodes a whole file to HLS in one process, with the
// settings of Encode. Benchmarks compare with it to show what division into jobs costs.
func (e *Encoder) BuildContinuousCommand(sourcePath string, source media.Format, outputs []media.Output, threads int, outputDirectory string) []string {
	command := slices.Concat([]string{e.options.Program, "-y"}, strings.Fields(globalArguments), buildDecoderOptions(outputs, threads), e.options.InputArguments,
		[]string{"-i", sourcePath, "-filter_complex", e.buildGraph("null", source, outputs, 0)})
	for index := range outputs {
		plan := outputPlan{Output: outputs[index], source: source, reorderDepth: maxOutputReorderDepth}
		gopLength := int(math.Round(plan.GetFrameRate(source.FrameRate) * media.TargetDuration.Seconds()))
		plan.frameCount = continuousSegmentCount * gopLength
		output := e.buildOutput(plan, gopLength, divideThreads(outputs, index, threads))
		command = slices.Concat(command, programRunner{options: &e.options}.buildOutputArguments(index, output),
			strings.Fields(fmt.Sprintf("-map 0:a? -c:a copy -f hls -hls_time %v -hls_list_size 0", media.TargetDuration.Seconds())),
			[]string{filepath.Join(outputDirectory, fmt.Sprintf("output%d-.m3u8", index))})
	}
	return command
}

func buildDecoderOptions(outputs []media.Output, threads int) []string {
	// Scaling hides most of the blocking of B-frames. It costs 0.1% of the bitrate in those that are no reference, and 0.7% in all.
	unfilteredFrames := "bidir"
	if slices.ContainsFunc(outputs, func(output media.Output) bool { return output.Effort != media.EffortEconomy }) {
		unfilteredFrames = "noref"
	}
	return []string{"-skip_loop_filter", unfilteredFrames, "-threads", strconv.Itoa(threads)}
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

func (e *Encoder) buildOutput(plan outputPlan, gopLength, threads int) resident.Output {
	level := plan.FindLevel(cmp.Or(plan.declaredFrameRate, plan.source.FrameRate))
	output := resident.Output{Codec: e.options.Codec, BitstreamFilter: buildTagFilter(plan.source), Options: []string{
		"-threads", strconv.Itoa(threads), "-profile:v", "high", "-level:v", fmt.Sprintf("%d.%d", level/10, level%10), "-g", strconv.Itoa(gopLength),
	}}
	if e.options.Codec == DefaultCodec {
		output.Options = append(output.Options, buildX264Arguments(e.options.Preset, plan, e.pass)...)
		return output
	}
	bitrate, bufferSize := strconv.Itoa(plan.Bitrate), strconv.Itoa(int(float64(plan.Bitrate)*minBufferSeconds))
	output.Options = append(output.Options, "-bf", "0", "-b:v", bitrate, "-maxrate", bitrate, "-bufsize", bufferSize)
	return output
}
