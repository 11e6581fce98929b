package demo

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

const (
	// targetLoad is the demand, as a share of all workers' capacity, that --demo-shedding aims for.
	targetLoad    = 0.65
	shortfallTime = 25 * time.Second
	// recoveryTime leaves time after the 20 s for which a restore waits.
	recoveryTime = 45 * time.Second
)

// calibrateLoad returns the synthetic encoder's rounds_per_pixel that gives targetLoad on this machine.
func calibrateLoad(ctx context.Context, options Options) (int, error) {
	const (
		frameCount = 240
		// maxLadderTime keeps the largest job well within its deadline.
		maxLadderTime = 3 * time.Second
	)
	probe, err := synthetic.New(synthetic.Options{RoundsPerPixel: 1})
	if err != nil {
		return 0, err
	}
	start := time.Now()
	for _, output := range media.NewDefaultLadder().Fit(media.Format{Width: 1920, Height: 1080, FrameRate: 60}) {
		description := encoder.Description{SourceSize: segmentSize, Info: media.SegmentInfo{Duration: media.TargetDuration, FrameCount: frameCount}, Output: output}
		if _, err := probe.Encode(ctx, encoder.NewRequest(description)); err != nil {
			return 0, fmt.Errorf("measure the synthetic encoder: %w", err)
		}
	}
	coreCount := min(options.WorkerCount, runtime.GOMAXPROCS(0))
	targetSeconds := min(targetLoad*media.TargetDuration.Seconds()*float64(coreCount)/float64(options.ChannelCount), maxLadderTime.Seconds())
	return max(1, int(math.Round(targetSeconds/time.Since(start).Seconds()))), nil
}

// cycleWorkers periodically pauses enough workers to cause a shortfall, but never the last one.
func cycleWorkers(ctx context.Context, cluster *localcluster.Cluster, console *statusConsole) {
	const coveredShare = 0.7 // Of the demand, by the remaining workers.
	workers := cluster.GetWorkers()
	for delay := shortfallTime; monotonic.Sleep(ctx, delay); delay = recoveryTime {
		status, err := cluster.Admin.GetStatus(ctx)
		if err != nil || status.Capacity <= 0 {
			continue
		}
		remainingCount := int(coveredShare * status.Demand / status.Capacity * float64(len(workers)))
		paused := workers[min(max(remainingCount, 1), len(workers)-1):]
		console.printLine("Pausing %d of %d workers for %v", len(paused), len(workers), shortfallTime)
		for _, worker := range paused {
			_ = worker.Pause() // The user may have killed it.
		}
		if monotonic.Sleep(ctx, shortfallTime) {
			console.printLine("Resuming the workers; renditions return once capacity has been stable")
		}
		for _, worker := range paused {
			_ = worker.Resume()
		}
	}
}
