package cli

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"regexp"

	"github.com/spf13/pflag"

	"github.com/pocket-arena/sparecast/internal/platform/sandbox"
)

func addSandboxModeFlag(flags *pflag.FlagSet, mode *sandbox.Mode) {
	flags.StringVar((*string)(mode), "ffmpeg-sandbox", string(sandbox.ModeRequired),
		"confinement of FFmpeg: required, best-effort (also run without Landlock or seccomp) or off")
}

func addSandboxRemedy(kernelErr error) error {
	return fmt.Errorf("%w; enable it, or accept the risk with --ffmpeg-sandbox %s", kernelErr, sandbox.ModeBestEffort)
}

func addSandboxFlags(flags *pflag.FlagSet, policy *sandbox.Policy) {
	addSandboxModeFlag(flags, &policy.Mode)
	// The --ffmpeg-allow flags let a custom FFmpeg build, wrapper or driver run inside the sandbox. They are off because FFmpeg
	// parses untrusted media, so an exploit gets all that they grant. Set one when the worker's self-test fails for lack of
	// that path, variable or device, and grant no more than that. See journal/encoder-sandbox.md.
	flags.StringSliceVar(&policy.ReadablePaths, "ffmpeg-allow-read", nil, "further files or directories that FFmpeg may read and execute")
	flags.StringSliceVar(&policy.WritablePaths, "ffmpeg-allow-write", nil, "files or directories that FFmpeg may write")
	flags.StringSliceVar(&policy.Variables, "ffmpeg-allow-env", nil, "names of further environment variables that FFmpeg inherits")
	flags.BoolVar(&policy.AllowsHardware, "ffmpeg-allow-hardware", false, "let FFmpeg use video devices (default: if its codec or arguments need them)")
}

// checkSandbox returns an error if FFmpeg would have more or less access than the flags state.
func (f *workerFlags) checkSandbox(logger *slog.Logger) error {
	policy, kernelErr := f.ffmpeg.BuildPolicy(), sandbox.CheckKernel()
	for _, path := range f.ffmpeg.Sandbox.WritablePaths {
		if _, err := os.Stat(path); err != nil && policy.Mode != sandbox.ModeOff { // A Landlock rule needs an existing file.
			return fmt.Errorf("--ffmpeg-allow-write: %w; create it first, or name its directory", err)
		}
	}
	switch {
	case policy.Mode == sandbox.ModeOff:
		logger.Warn("FFmpeg parses broadcasters' video with this user's access to files and the network", "ffmpeg-sandbox", policy.Mode)
		return nil
	case kernelErr != nil && policy.Mode == sandbox.ModeBestEffort:
		logger.Warn("FFmpeg is only partly confined", "error", kernelErr)
		return nil
	case kernelErr != nil:
		return addSandboxRemedy(kernelErr)
	case f.joinTokenFile == "":
		return nil
	}
	for _, program := range []string{f.ffmpeg.Program, f.ffmpeg.ResidentProgram} {
		programPath, _ := exec.LookPath(program) // The self-test reports a missing program.
		if canRead, err := policy.CanRead(programPath, f.joinTokenFile); err != nil {
			return err
		} else if canRead {
			return fmt.Errorf("FFmpeg could read --join-token-file %s; move it out of the directories of programs, libraries and --ffmpeg-allow-read", f.joinTokenFile)
		}
	}
	return nil
}

var deniedAccessPattern = regexp.MustCompile(`(?i)permission denied|not implemented|not permitted|shared librar|status 12[67]`)

// adviseOnSandbox names the flags if the confinement may have caused a self-test's failure.
func adviseOnSandbox(err error) error {
	if err == nil || !deniedAccessPattern.MatchString(err.Error()) {
		return err
	}
	return fmt.Errorf("%w; if FFmpeg needs more than its sandbox grants, see --ffmpeg-allow-read, --ffmpeg-allow-write and --ffmpeg-allow-env; "+
		"if it needs root's privileges, also to enter another user's directory, or further system calls, only --ffmpeg-sandbox %s grants them", err, sandbox.ModeOff)
}
