// Command search generates realistic scenarios at peak counts from seeds, and runs them.
//
//	go run ./benchmarks/search -print -seeds 7 > seed-7.yaml
//	go run ./benchmarks/search -sparecast bin/sparecast -seeds 1-100,205 [-- flags of sparecast sim]
//	go run ./benchmarks/search -tool bench -parallel 1 -seeds 1-5 -- --payload-scale 0.01 --tls
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"syscall"
)

type options struct {
	sparecastProgram, tool, outputDirectory string
	toolArguments                           []string
	parallelCount                           int
}

func main() {
	var o options
	flag.StringVar(&o.sparecastProgram, "sparecast", "bin/sparecast", "the sparecast `program`")
	flag.StringVar(&o.tool, "tool", "sim", "the `command` that runs a scenario: sim or bench")
	flag.StringVar(&o.outputDirectory, "output", "", "`directory` that keeps each seed's scenario and report")
	flag.IntVar(&o.parallelCount, "parallel", runtime.GOMAXPROCS(0), "number of concurrent runs")
	seedList := flag.String("seeds", "1-20", "comma-separated `list` of seeds and ranges")
	shouldPrint := flag.Bool("print", false, "write the scenarios to standard output instead of running them")
	flag.Parse()
	o.toolArguments = flag.Args()
	if err := runCommand(o, *seedList, *shouldPrint); err != nil {
		fmt.Fprintln(os.Stderr, "search:", err)
		os.Exit(1)
	}
}

func runCommand(o options, seedList string, shouldPrint bool) error {
	seeds, err := parseSeeds(seedList)
	if err != nil {
		return err
	}
	if shouldPrint {
		for _, seed := range seeds {
			text, _ := generateScenario(seed)
			fmt.Print(text)
		}
		return nil
	}
	if o.parallelCount < 1 || o.tool != "sim" && o.tool != "bench" {
		return fmt.Errorf("-parallel is %d and -tool is %q; expected at least 1, and sim or bench", o.parallelCount, o.tool)
	}
	if o.outputDirectory == "" {
		if o.outputDirectory, err = os.MkdirTemp("", "sparecast-search-"); err != nil {
			return err
		}
		defer os.RemoveAll(o.outputDirectory)
	} else if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return writeResults(os.Stdout, runSeeds(ctx, o, seeds))
}

func parseSeeds(list string) (seeds []int, err error) {
	for item := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || last < first {
			return nil, fmt.Errorf("-seeds contains %q; expected a seed or an ascending range, such as 7 or 1-100", item)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds, nil
}
