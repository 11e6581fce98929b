// Command quality compares the FFmpeg encoder's CPU time and picture with those of one long-running
// FFmpeg per channel. Its arguments are progressive MPEG-TS clips. See docs/ffmpeg.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/benchmarks/internal/reference"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
)

var (
	program         = flag.String("ffmpeg", ffmpeg.DefaultProgram, "path of the FFmpeg under test")
	residentProgram = flag.String("resident-encoder", resident.FindProgram(), "path of sparecast-encoder; empty for the FFmpeg program")
	sliceCount      = flag.Int("slices", 2, "slices of each segment, 1 to 8")
	threadCount     = flag.Int("threads", 1, "threads of each encode")
	renditionCount  = flag.Int("renditions", 4, "renditions of the default ladder, from the lowest")
	repeatCount     = flag.Int("repeats", 3, "timed runs")
	isCostOnly      = flag.Bool("cost-only", false, "do not compare pictures")
	isUpscaled      = flag.Bool("upscale", false, "compare at the source's size, not at each rendition's")
	variantList     = flag.String("variants", "program,full,economy,slow", "comma-separated, of those and \"continuous\"; \"full\" is required")
	childVariant    = flag.String("child", "", "internal: encode CLIP into DIRECTORY as this variant")
)

// variantNames starts with the reference. "continuous" is a long-running FFmpeg with the settings of "full",
// and "program" is "full" without the resident encoder.
var variantNames = []string{"reference"}

var variantEfforts = map[string]media.Effort{
	"continuous": media.EffortFull, "program": media.EffortFull, "full": media.EffortFull, "economy": media.EffortEconomy, "slow": media.EffortSlow,
}

func main() {
	flag.Parse()
	if flag.NArg() == 0 || *sliceCount < 1 || *sliceCount > media.SliceUnitCount || *repeatCount < 1 || *renditionCount < 1 {
		flag.Usage()
		os.Exit(2)
	}
	if *childVariant != "" {
		if err := encodeClip(flag.Arg(0), flag.Arg(1), *childVariant); err != nil {
			log.Fatal(err)
		}
		return
	}
	for name := range strings.SplitSeq(*variantList, ",") {
		if _, found := variantEfforts[name]; !found || !strings.Contains(*variantList, "full") {
			log.Fatalf("-variants is %q, expected full and any of continuous, program, economy and slow", *variantList)
		}
		variantNames = append(variantNames, name)
	}
	for _, path := range flag.Args() {
		if err := compareVariants(path); err != nil {
			log.Fatalf("%s: %v", path, err)
		}
	}
}

func compareVariants(path string) error {
	c, err := loadClip(path)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "quality")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer func() { _ = table.Flush() }()

	costs, err := measureCosts(c, directory)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprintf(table, "\n%s\tcore-seconds per 4 s\tof the reference\n", filepath.Base(path))
	for index, name := range variantNames {
		shares := slices.Clone(costs[index])
		for run := range shares {
			shares[run] /= costs[0][run]
		}
		_, _ = fmt.Fprintf(table, "%s\t%.2f\t%.2f\n", name, costs[index], shares)
	}
	if *isCostOnly {
		return nil
	}
	checkSeconds, err := measureCheck(c, filepath.Join(directory, variantNames[len(variantNames)-1]))
	if err != nil {
		return err
	}
	_, _ = fmt.Fprintf(table, "one check\t%.2f\t%.1f%% of one core\n", checkSeconds, 100*checkSeconds/verification.Interval.Seconds())
	points, curves, err := measureQuality(c, directory)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprintln(table, "\nvariant\trendition\tkbit/s\tSSIM, dB\textra bitrate\tstep at a boundary, dB")
	for index, name := range variantNames {
		for rendition, p := range points[index] {
			_, _ = fmt.Fprintf(table, "%s\t%s\t%.0f\t%.2f\t%+.1f%%\t%+.2f\n", name, media.NewDefaultLadder()[rendition].Name,
				p.bitrate/1000, p.decibels, 100*(p.bitrate/findBitrate(curves[rendition], p.decibels)-1), p.step)
		}
	}
	return nil
}

// measureCosts runs the variants in turns, so that all meet the same neighbors on a shared machine, but share no cache.
// It returns each variant's core-seconds per segment in each run, and leaves the output in its subdirectory.
func measureCosts(c *clip, directory string) ([][]float64, error) {
	e, err := newEncoder("")
	if err != nil {
		return nil, err
	}
	turns, err := newRotation()
	if err != nil {
		return nil, err
	}
	costs := make([][]float64, len(variantNames))
	for range *repeatCount {
		var group errgroup.Group
		for index, name := range variantNames {
			outputDirectory := filepath.Join(directory, name)
			command := slices.Concat(os.Args[:1], []string{"-child", name}, os.Args[1:len(os.Args)-flag.NArg()], []string{c.path, outputDirectory})
			switch name {
			case "reference":
				command = reference.BuildCommand(*program, c.path, c.format, c.outputs, outputDirectory)
			case "continuous":
				command = e.BuildContinuousCommand(c.path, c.format, c.outputs, *threadCount, outputDirectory)
			}
			group.Go(func() error {
				seconds, err := runSupervised(command, outputDirectory, func(processID int) func() {
					return turns.joinProcess(processID, cmp.Or(variantSliceCounts[name], 2))
				})
				costs[index] = append(costs[index], seconds*media.TargetDuration.Seconds()/c.duration.Seconds())
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	return costs, nil
}

// runCommand returns the CPU seconds of a command and its children, less the number that it prints.
func runCommand(arguments []string, outputDirectory string) (float64, error) {
	return runSupervised(arguments, outputDirectory, func(int) func() { return func() {} })
}

// runSupervised is runCommand, and calls supervise after the start and its result after the exit.
func runSupervised(arguments []string, outputDirectory string, supervise func(processID int) (end func())) (float64, error) {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return 0, err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // An orphaned group with a stopped member gets SIGHUP.
	if err := command.Start(); err != nil {
		return 0, err
	}
	defer supervise(command.Process.Pid)()
	if err := command.Wait(); err != nil {
		return 0, fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, &output)
	}
	preparationSeconds, _ := strconv.ParseFloat(strings.TrimSpace(output.String()), 64) // FFmpeg prints none.
	return (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds() - preparationSeconds, nil
}

// readCPUSeconds returns the CPU time of this process and of its children that have exited.
func readCPUSeconds() (seconds float64) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		_ = syscall.Getrusage(who, &usage) // It fails only for another value of who.
		seconds += time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	return seconds
}
