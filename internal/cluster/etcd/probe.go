package etcd

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	probeFileName     = "probe"
	syncProbeInterval = timing.Failure / 2
	syncProbeCount    = 3 // A disk is slow only if this many consecutive probes are.
	hungDiskTimeout   = timing.Failover
)

var errDiskHung = errors.New("disk does not respond")

// probeDisk measures the latency of a synchronous write beside the logs until ctx ends, whatever the member's state.
func (s *supervisor) probeDisk(ctx context.Context) {
	var file *os.File
	defer func() { _ = file.Close() }()
	latencies := make([]time.Duration, syncProbeCount)
	monotonic.Repeat(ctx, syncProbeInterval, func() {
		start := time.Now()
		s.probeStart.Store(&start)
		var err error
		if file == nil {
			file, err = s.disk.createProbeFile()
		}
		if err == nil {
			_, err = file.WriteAt([]byte{0}, 0)
		}
		s.detectDeletedLog()
		s.probeStart.Store(nil)
		latency := time.Since(start)
		if s.options.extraSyncLatency != nil {
			latency += s.options.extraSyncLatency()
		}
		latencies = append(latencies[1:], latency)
		s.syncLatency.Store(int64(slices.Min(latencies)))
		if err != nil { // The disk may have been replaced.
			_ = file.Close()
			file = nil
		}
		if i := s.instance.Load(); i != nil && err != nil {
			i.cancel(err)
		} else if i != nil {
			s.resignIfDiskIsSlow(i)
		}
	})
}

// createProbeFile returns a file without a name.
func (d *disk) createProbeFile() (*os.File, error) {
	if err := os.MkdirAll(d.root, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(d.root, probeFileName)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return nil, err
	}
	return file, os.Remove(path)
}

func (s *supervisor) isDiskHung() bool {
	start := s.probeStart.Load()
	return start != nil && time.Since(*start) > hungDiskTimeout
}
