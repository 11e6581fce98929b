// Command workers measures what real worker processes deliver from their cores, beside a long-running
// FFmpeg per channel on the same cores. docs/capacity.md describes the method.
//
// The coordinator runs three servers and the load. Each worker runs under a host process, "workers host",
// which calibrates its cores and accounts for their time. The hosts may be on other machines.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/tools/report"
)

// minOnTimeShare is the share of each rendition's entries that a channel count must get to pass.
const minOnTimeShare = 0.99

type options struct {
	program, clipPath, reportPath, dataDirectory string
	encoder                                      encoderOptions
	hostCPUs, settings, workerArguments, efforts []string
	remoteHostCount, basePort                    int
	address                                      string
	channelCount, runCount, segmentSize          int
	load, referenceLoad, coresPerChannel, zipf   float64
	duration                                     time.Duration
	events                                       []event
	ownWork                                      OwnWork
	seed                                         uint64
}

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if len(os.Args) > 1 && os.Args[1] == "host" {
		err = runHost(ctx, os.Args[2:])
	} else {
		err = runCoordinator(ctx, parseOptions())
	}
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func parseOptions() (o options) {
	appendTo := func(list *[]string) func(string) error {
		return func(value string) error { *list = append(*list, value); return nil }
	}
	flag.StringVar(&o.program, "sparecast", "bin/sparecast", "the program under test")
	flag.StringVar(&o.clipPath, "clip", "", "MPEG-TS `file` of 1080p60 video, which selects the FFmpeg encoder; without it, the encoder is synthetic")
	flag.IntVar(&o.encoder.Synthetic.RoundsPerPixel, "rounds-per-pixel", 10, "work of the synthetic encoder; 10 makes a ladder take about as long as in the standard scenarios")
	flag.Float64Var(&o.encoder.Synthetic.DecodeCost, "decode-cost", 0, "work of the synthetic encoder per source pixel, relative to an output pixel")
	flag.IntVar(&o.segmentSize, "segment-size", 3_000_000, "bytes per synthetic source segment")
	flag.Func("host-cpus", "CPU `list` of a host on this machine, such as 8-15; repeatable", appendTo(&o.hostCPUs))
	flag.IntVar(&o.remoteHostCount, "remote-hosts", 0, "number of hosts that connect from other machines")
	flag.StringVar(&o.address, "address", "127.0.0.1", "name under which the hosts reach this machine")
	flag.IntVar(&o.basePort, "port", 9100, "port for the hosts; the servers use the next 40")
	flag.IntVar(&o.channelCount, "channels", 0, "number of channels (default: search for the highest with 99% of each rendition on time)")
	flag.Float64Var(&o.load, "load", 0, "sets -channels to this multiple of the capacity at full effort")
	flag.Float64Var(&o.referenceLoad, "reference-load", 0, "sets -channels to at least this multiple of the reference's")
	flag.Float64Var(&o.coresPerChannel, "cores-per-channel", 0, "sets -channels so that each has at most this many cores")
	flag.Float64Var(&o.zipf, "zipf", 1.1, "exponent of the channels' viewer counts")
	efforts := flag.String("efforts", "default", "comma-separated: default, or full to turn the economy and slow settings off")
	flag.IntVar(&o.runCount, "runs", 1, "repetitions of each measurement")
	flag.DurationVar(&o.duration, "duration", 88*time.Second, "length of a trial, of which the first 20 s and the last 8 s are not measured")
	flag.Func("event", "`TIME:vanish|busy:SHARE`, such as 40s:vanish:0.16, with a share of the initial hosts; repeatable", func(text string) error {
		e, err := parseEvent(text)
		o.events = append(o.events, e)
		return err
	})
	flag.Func("own-work", "`PROCESSES:PAUSE`, such as 8:0s: each host repeats a brief job of its own, and reports how much the worker slows it", func(text string) (err error) {
		o.ownWork, err = parseOwnWork(text)
		return err
	})
	flag.Func("set", "server setting as `key=value`; repeatable", appendTo(&o.settings))
	flag.Func("worker-flag", "further `argument` of each worker; repeatable", appendTo(&o.workerArguments))
	flag.Uint64Var(&o.seed, "seed", 1, "seeds the channels' phases and the events' hosts")
	flag.StringVar(&o.reportPath, "report", "", "`file` for all trials as JSON")
	flag.StringVar(&o.dataDirectory, "data-dir", os.TempDir(), "`directory` for the servers' temporary data")
	flag.Parse()
	o.efforts = strings.Split(*efforts, ",")
	if o.encoder.Kind = encoder.KindSynthetic; o.clipPath != "" {
		o.encoder.Kind = encoder.KindFFmpeg
	}
	return o
}

func (o *options) validate() error {
	for _, effort := range o.efforts {
		if effort != "default" && effort != "full" {
			return fmt.Errorf("-efforts has %q, expected default or full", effort)
		}
	}
	if len(o.hostCPUs)+o.remoteHostCount == 0 {
		return errors.New("-host-cpus or -remote-hosts is required")
	}
	if minDuration := report.WarmUp + report.CoolDown; o.duration <= minDuration {
		return fmt.Errorf("-duration is %v, expected more than %v", o.duration, minDuration)
	}
	return nil
}

// benchmark is the coordinator's state.
type benchmark struct {
	options
	source *source
	hosts  hostSet
	trials []*trialResult
}

func runCoordinator(ctx context.Context, o options) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	b := &benchmark{options: o}
	if b.source, err = loadSource(o.clipPath, o.segmentSize); err != nil {
		return err
	}
	if b.hosts, err = connectHosts(ctx, &o); err != nil {
		return err
	}
	defer b.hosts.close()
	for _, effort := range o.efforts {
		for range o.runCount {
			if err := b.measure(ctx, effort); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *benchmark) buildCalibration() Calibration {
	return Calibration{Encoder: b.encoder, Clip: b.source.clip, Info: b.source.info}
}

// measure calibrates anew, because the speed of a shared machine drifts.
func (b *benchmark) measure(ctx context.Context, effort string) error {
	if err := b.hosts.calibrate(b.buildCalibration(), 1); err != nil {
		return err
	}
	capacity := b.hosts.sumCapacity()
	capacity.print(os.Stdout)
	fixedCount := max(b.channelCount, int(math.Round(b.load*capacity.Full)), int(math.Ceil(b.referenceLoad*capacity.Reference)))
	if b.coresPerChannel > 0 {
		fixedCount = max(fixedCount, int(math.Ceil(capacity.Cores/b.coresPerChannel)))
	}
	if fixedCount > 0 {
		_, err := b.runCheckedTrial(ctx, effort, fixedCount)
		return err
	}
	limit := capacity.Full
	if effort == "default" {
		limit = max(limit, capacity.Economy)
	}
	channelCount, err := searchChannelCount(limit, func(channelCount int) (float64, error) {
		result, err := b.runCheckedTrial(ctx, effort, channelCount)
		if err != nil {
			return 0, err
		}
		return result.OnTimeShare, nil
	})
	if err != nil {
		return err
	}
	if err := b.hosts.calibrate(b.buildCalibration(), 0.5); err != nil {
		return err
	}
	capacity = b.hosts.sumCapacity()
	fmt.Print("Mean of the calibrations before and after: ")
	capacity.print(os.Stdout)
	fmt.Printf("RESULT effort %s: %d channels; %s\n\n", effort, channelCount, capacity.compare(channelCount))
	return nil
}

func (b *benchmark) runCheckedTrial(ctx context.Context, effort string, channelCount int) (*trialResult, error) {
	result, err := b.runTrial(ctx, effort, channelCount, b.seed+uint64(len(b.trials)))
	if err != nil {
		return nil, err
	}
	result.print(os.Stdout)
	if b.trials = append(b.trials, result); b.reportPath != "" {
		data, err := json.Marshal(b.trials)
		if err = errors.Join(err, os.WriteFile(b.reportPath, data, 0o600)); err != nil {
			return nil, err
		}
	}
	if len(result.Report.Violations) > 0 {
		return nil, fmt.Errorf("a promise was violated: %v", result.Report.Violations[0])
	}
	return result, result.resultError
}

// searchChannelCount returns the highest count that passes, to within 3% of limit, the standalone encoder's count.
func searchChannelCount(limit float64, measureOnTimeShare func(channelCount int) (float64, error)) (int, error) {
	step := max(1, int(math.Round(0.03*limit)))
	passed, failed := 0, math.MaxInt
	for count := max(1, int(0.89*limit)); failed-passed > step; {
		share, err := measureOnTimeShare(count)
		if err != nil {
			return 0, err
		}
		if share >= minOnTimeShare {
			passed = count
		} else {
			failed = count
		}
		switch {
		case failed == math.MaxInt:
			count += step
		case passed == 0: // Shedding the highest rendition of some channels frees about half of their work.
			count = max(1, min(count-step, int(float64(count)*(1+share)/2)))
		default:
			count = (passed + failed) / 2
		}
	}
	return passed, nil
}
