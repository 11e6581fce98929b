package ffmpeg

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
)

// A server cancels a job long before Options.Timeout, so a resident encoder that hangs shows only as cancelled jobs. A busy
// lender causes those too. The self-test tells the two apart at normal priority, for which it takes 0.2 s of the lender's CPU time.
const (
	maxCancelledCount = 3
	hangCheckInterval = time.Minute
	// The resident encoder hangs if its self-test takes hangFactor times as long as the FFmpeg program's, and minHangTimeout.
	hangFactor, minHangTimeout = 10, 2 * time.Second
)

// recordOutcome takes the result of each job.
func (e *Encoder) recordOutcome(ctx context.Context, err error) {
	r, isResident := e.selectRunner().(*residentRunner)
	switch {
	case !isResident:
	case err == nil:
		r.cancelledCount.Store(0)
	case ctx.Err() != nil && r.cancelledCount.Add(1) >= maxCancelledCount && r.hangCheckLimiter.Allow():
		go e.checkForHang(context.WithoutCancel(ctx))
	}
}

func (e *Encoder) checkForHang(ctx context.Context) {
	options := e.options
	options.KeepsPriority = true
	programOptions, start := options, time.Now()
	programOptions.ResidentProgram = ""
	if assembleEncoder(programOptions, e.scaler).checkInstallation(ctx) != nil {
		return // Nothing could replace it.
	}
	options.Timeout = max(minHangTimeout, hangFactor*time.Since(start))
	probe := assembleEncoder(options, e.scaler)
	defer probe.StopIdleProcesses()
	if err := probe.checkInstallation(ctx); errors.Is(err, encoder.ErrTimeout) {
		e.replaceResident(fmt.Errorf("after %d cancelled jobs: %w", e.resident.cancelledCount.Load(), err))
	}
}
