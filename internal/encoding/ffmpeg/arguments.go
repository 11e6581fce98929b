package ffmpeg

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// bufferShare is the rate-control buffer as a share of a segment's nominal size. A segment exceeds
// its bitrate by less than this; the BANDWIDTH of a multivariant playlist allows 25% for this and MPEG-TS.
const bufferShare = 0.15

// buildArguments returns the command line. Only numbers are taken from the job.
func buildArguments(options *Options, description encoder.Description, timeline *timeline) []string {
	output, threads := description.Output, strconv.Itoa(options.Threads)
	bitrate, level := strconv.Itoa(output.Bitrate), output.FindLevel(description.Info.FrameRate)
	var codecArguments []string
	if options.Codec == DefaultCodec {
		codecArguments = []string{"-preset", options.Preset, "-sc_threshold", "0"}
	}
	return slices.Concat(
		strings.Fields("-hide_banner -nostdin -nostats -loglevel error -max_error_rate 1 -copyts -filter_threads 1"),
		// Probing would decode the first frames twice. Without it, "-strict strict" is needed for the
		// decoder to take the reordering depth from the SPS, rather than learn it by dropping a frame.
		strings.Fields("-protocol_whitelist pipe -f mpegts -nofind_stream_info -strict strict -noautorotate -c:v h264"),
		[]string{"-threads", threads},
		options.InputArguments,
		[]string{
			"-i", "pipe:0", "-map", "0:v:0", "-vf", buildFilters(options, description, timeline),
			"-frames:v", strconv.Itoa(timeline.outputCount), "-fps_mode", "passthrough",
			"-c:v", options.Codec, "-threads", threads, "-profile:v", "high", "-level:v", fmt.Sprintf("%d.%d", level/10, level%10),
			"-bf", "0", "-g", strconv.Itoa(mpegts.MaxFrameCount), "-b:v", bitrate, "-maxrate", bitrate,
			"-bufsize", strconv.Itoa(int(float64(output.Bitrate) * max(1, description.Info.Duration.Seconds()) * bufferShare)),
		},
		codecArguments,
		options.OutputArguments,
		strings.Fields("-protocol_whitelist pipe -f mpegts -flush_packets 1 pipe:1"),
	)
}

// buildFilters drops the preroll and keeps every FrameDivisor-th frame. Where the decoder gave up
// on a damaged frame, fps and tpad repeat the previous picture, as a player of the source would.
func buildFilters(options *Options, description encoder.Description, timeline *timeline) string {
	output := description.Output
	filters := fmt.Sprintf("trim=start_pts=%[1]d,setpts=PTS-%[1]d,fps=%d/%d:start_time=0:round=up,tpad=stop=%d:stop_mode=clone,scale=%d:%d,format=yuv420p",
		timeline.startTicks, mpegts.TicksPerSecond, timeline.stepTicks*int64(output.FrameDivisor), timeline.outputCount/2, output.Width, output.Height)
	if options.Filter != "" {
		filters += "," + options.Filter
	}
	return filters
}
