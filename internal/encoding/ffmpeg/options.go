package ffmpeg

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/sandbox"
)

// Defaults of Options.
const (
	DefaultProgram = "ffmpeg"
	DefaultCodec   = "libx264"
	DefaultPreset  = "veryfast"

	defaultTimeout = 30 * time.Second
	maxThreads     = 64
)

var presets = []string{"ultrafast", "superfast", "veryfast", "faster", "fast", "medium", "slow"}

// ClusterOptions are what a server decides for all workers. They hold no free-form argument:
// FFmpeg's arguments can read and write files, and a worker's machine belongs to someone else.
type ClusterOptions struct {
	// Preset is the x264 preset. DefaultPreset stands for cheaper settings with its picture. Other codecs ignore it.
	Preset string `json:"preset" yaml:"preset"`
}

// Validate checks that the preset is known or empty.
func (o ClusterOptions) Validate() error {
	if o.Preset != "" && !slices.Contains(presets, o.Preset) {
		return fmt.Errorf("preset is %q, expected one of %v", o.Preset, presets)
	}
	return nil
}

// Options configure the encoder. All but ClusterOptions are decided on the worker's machine.
type Options struct {
	ClusterOptions
	// Program is a path, or a name on PATH. FFmpeg 5.1 or later is needed.
	Program string
	// ResidentProgram is the path of sparecast-encoder, or "". It replaces Program if it works, unless Program, Codec,
	// the arguments or Filter are set.
	ResidentProgram string
	// Codec is an H.264 encoder of FFmpeg, such as h264_nvenc.
	Codec string
	// Threads limits encoder.Request.Threads. 0 sets no limit.
	Threads int
	// InputArguments precede -i; OutputArguments follow the built-in output options and so override them.
	InputArguments, OutputArguments []string
	// Filter is appended to the video filters, for example format=nv12,hwupload.
	Filter string
	// Sandbox is what the program may access besides what its other options imply.
	Sandbox sandbox.Policy
	// KeepsPriority runs FFmpeg at the worker's CPU priority. By default it gets only idle cycles.
	KeepsPriority bool
	// AddIdleGroup is called with the process group of each program that has idle priority, and remove after its exit. It is optional.
	AddIdleGroup func(groupID int) (remove func())
	// SpareMemory is the bytes that the sources which exceed a slot's memory may use besides, together. 0 sets no limit.
	SpareMemory int64
	// Timeout limits one process. It is far above a job's deadline, at which the server cancels the job.
	Timeout time.Duration
	Logger  *slog.Logger // Optional.
}

func (o *Options) applyDefaults() error {
	o.Program, o.Codec, o.Preset = cmp.Or(o.Program, DefaultProgram), cmp.Or(o.Codec, DefaultCodec), cmp.Or(o.Preset, DefaultPreset)
	o.Threads, o.Timeout = cmp.Or(o.Threads, maxThreads), cmp.Or(o.Timeout, defaultTimeout)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.Threads < 1 || o.Threads > maxThreads {
		return fmt.Errorf("threads is %d, expected 1 to %d", o.Threads, maxThreads)
	}
	if o.Timeout < 0 {
		return fmt.Errorf("timeout is %v, expected a positive duration", o.Timeout)
	}
	return cmp.Or(o.Validate(), o.Sandbox.Validate())
}

var (
	hardwareArgumentPattern = regexp.MustCompile(`hwaccel|hwupload|hwmap|_device|opencl`)
	argumentPathPattern     = regexp.MustCompile(`(?:^|[\n=:'])(/[^\n=:',;]+)`)
)

// BuildPolicy returns Sandbox, with the hardware that the codec or the arguments need, and with the
// files that the arguments name by absolute paths, such as a filter's lookup table.
func (o *Options) BuildPolicy() sandbox.Policy {
	policy, arguments := o.Sandbox, strings.Join(slices.Concat(o.InputArguments, o.OutputArguments, []string{o.Filter}), "\n")
	isSoftwareCodec := strings.HasPrefix(cmp.Or(o.Codec, DefaultCodec), "lib")
	policy.AllowsHardware = policy.AllowsHardware || !isSoftwareCodec || hardwareArgumentPattern.MatchString(arguments)
	for _, match := range argumentPathPattern.FindAllStringSubmatch(arguments, -1) {
		if info, err := os.Stat(match[1]); err == nil && info.Mode().IsRegular() {
			policy.ReadablePaths = append(slices.Clip(policy.ReadablePaths), match[1])
		}
	}
	return policy
}
