// Command peers compares the server CPU time per segment of the whole Sparecast system with that of
// SeaweedFS doing only the storage. Both run on the same CPUs at the same rate, alternately. It needs Linux.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/report"
)

const referenceSystem = "seaweedfs"

type options struct {
	sparecastProgram, weedProgram string
	serverCPUs                    string
	dataDirectory                 string
	rate                          int // Source segments per second.
	duration                      time.Duration
}

// A system's function makes one run in o.dataDirectory, and returns CPU milliseconds per segment. It
// fails if an answer was wrong or the rate was not sustained.
var systems = map[string]func(ctx context.Context, o options) (float64, error){
	referenceSystem:  measureSeaweedFS,
	"sparecast":      func(ctx context.Context, o options) (float64, error) { return measureSparecast(ctx, o) },
	"sparecast-tls":  func(ctx context.Context, o options) (float64, error) { return measureSparecast(ctx, o, "--tls") },
	"sparecast-rtmp": func(ctx context.Context, o options) (float64, error) { return measureStreams(ctx, o, getRTMPArguments) },
	"sparecast-mpegts": func(ctx context.Context, o options) (float64, error) {
		return measureStreams(ctx, o, getMPEGTSArguments)
	},
}

func main() {
	var o options
	flag.StringVar(&o.sparecastProgram, "sparecast", "bin/sparecast", "the sparecast `program`")
	flag.StringVar(&o.weedProgram, "weed", "weed", "the SeaweedFS `program`")
	flag.StringVar(&o.serverCPUs, "server-cpus", "0-3", "CPU `list` that the servers share; use taskset to keep this program off it")
	flag.StringVar(&o.dataDirectory, "data-dir", os.TempDir(), "`directory` on ext4 with 1.2 GB free per unit of -rate")
	flag.IntVar(&o.rate, "rate", 40, "source segments per second")
	flag.DurationVar(&o.duration, "duration", 12*time.Second, fmt.Sprintf("measured time of one run; Sparecast runs %v longer", report.WarmUp+report.CoolDown))
	runCount := flag.Int("runs", 3, "runs of each system")
	names := flag.String("systems", "seaweedfs,sparecast", "any of "+strings.Join(slices.Sorted(maps.Keys(systems)), ", "))
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compareSystems(ctx, o, strings.Split(*names, ","), *runCount)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func compareSystems(ctx context.Context, o options, names []string, runCount int) error {
	if o.rate < 1 || o.duration < time.Second || runCount < 1 {
		return fmt.Errorf("-rate %d, -duration %v and -runs %d must be at least 1, 1s and 1", o.rate, o.duration, runCount)
	}
	for _, name := range names {
		if systems[name] == nil {
			return fmt.Errorf("-systems has the unknown name %q", name)
		}
	}
	results := map[string][]float64{}
	var failures []error
	for run := 1; run <= runCount; run++ {
		for _, name := range names {
			milliseconds, err := runSystem(ctx, o, name)
			if ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				failures = append(failures, fmt.Errorf("run %d of %s: %w", run, name, err))
				fmt.Fprintf(os.Stderr, "run %d of %s failed\n", run, name)
				continue
			}
			fmt.Fprintf(os.Stderr, "run %d of %s: %.1f ms\n", run, name, milliseconds)
			results[name] = append(results[name], milliseconds)
		}
	}
	printResults(o, names, results)
	return errors.Join(failures...)
}

func runSystem(ctx context.Context, o options, name string) (milliseconds float64, err error) {
	if o.dataDirectory, err = os.MkdirTemp(o.dataDirectory, "sparecast-peers-"); err != nil {
		return 0, err
	}
	defer syscall.Sync() // The next run must not share the disk with this one's deletion.
	defer os.RemoveAll(o.dataDirectory)
	return systems[name](ctx, o)
}

func printResults(o options, names []string, results map[string][]float64) {
	fmt.Printf("Server CPU ms per segment at %d segments/s on CPUs %s\n", o.rate, o.serverCPUs)
	for _, name := range names {
		if len(results[name]) == 0 {
			continue
		}
		median := computeMedian(results[name])
		fmt.Printf("%-18s median %5.1f  runs %.1f", name, median, results[name])
		if reference := results[referenceSystem]; len(reference) > 0 && name != referenceSystem {
			fmt.Printf("  %.2f of %s", median/computeMedian(reference), referenceSystem)
		}
		fmt.Println()
	}
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
