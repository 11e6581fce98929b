package virtual

import (
	"context"
	"io/fs"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/host"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/server"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

// normalSyncLatency is that of a healthy disk.
const normalSyncLatency = time.Millisecond

// Server is one simulated machine, and the latest server process on it. Only the test's goroutine may call its methods.
type Server struct {
	Name, URL string
	Config    config.Config
	Host      *nettest.Host
	Process   *nettest.Process
	Disk      *vfstest.Disk // Start mounts it.
	SpoolDisk *vfstest.Disk
	// ClockError is added to the wall clock by which tokens, usage and recordings are dated, in nanoseconds.
	ClockError atomic.Int64

	// Metadata injects faults into the calls and watches of the latest process.
	Metadata *kvtest.Client

	cluster     *Cluster
	syncLatency atomic.Int64
	diskError   atomic.Pointer[error]
	stop        context.CancelFunc
	stopped     chan struct{}
}

// Start starts a new process, and does not wait for it.
func (s *Server) Start() {
	process, disks := s.Host.StartProcess(), map[string]vfs.Directory{"objects": s.Disk.Mount(), "spool": s.SpoolDisk.Mount()}
	s.Disk.SetHook(s.impairDisk)
	metadata := s.cluster.group.store.NewClient()
	environment := server.Environment{
		Listen:        func(address string, _ int) (net.Listener, error) { return process.Listen(address) },
		DialContext:   process.DialContext,
		OpenDirectory: func(path string) (vfs.Directory, error) { return disks[filepath.Base(path)], nil },
		ReadFile:      func(string) ([]byte, error) { return nil, fs.ErrNotExist },
		ReplaceFile:   func(string, []byte) error { return nil },
		OpenMetadata: func(options etcd.Options) (server.Metadata, error) {
			return s.cluster.group.connect(options, metadata, process, s.getSyncLatency), nil
		},
		CountSentBytes: s.Host.CountSentBytes, Machine: idleMachine{},
		LimitHeap:     func(int64) {}, // All clusters share the process.
		ReadWallClock: func() time.Time { return time.Now().Add(time.Duration(s.ClockError.Load())) },
	}
	ctx, stop := context.WithCancel(context.Background())
	stopped, configuration := make(chan struct{}), s.Config
	s.Process, s.Metadata, s.stop, s.stopped = process, metadata, stop, stopped
	s.cluster.tasks.Go(func() {
		defer close(stopped)
		defer process.Kill()
		logger := slog.New(processLog{s.cluster.Logger.Handler(), process})
		if err := environment.Run(ctx, configuration, logger); ctx.Err() == nil {
			s.cluster.t.Errorf("%s exited by itself: %v", s.Name, err)
		}
	})
}

// Stop stops the process gracefully, and waits for that.
func (s *Server) Stop() {
	s.stop()
	<-s.stopped
}

// Kill crashes the process. Its goroutines end later, but none of their input or output succeeds.
func (s *Server) Kill() {
	s.stop()
	s.Process.Kill()
	s.Disk.Crash()
	s.SpoolDisk.Crash()
}

// LosePower silences the machine until Start, and loses a part of the unsynced writes.
func (s *Server) LosePower() {
	s.stop()
	s.Process.PowerOff()
	s.Disk.LosePower()
	s.SpoolDisk.LosePower()
}

// SetSyncLatency sets the duration of each sync, of the object store and of the etcd member.
func (s *Server) SetSyncLatency(latency time.Duration) { s.syncLatency.Store(int64(latency)) }

// SetDiskError makes every write to the object store fail with err, unless that is nil.
func (s *Server) SetDiskError(err error) { s.diskError.Store(&err) }

func (s *Server) getSyncLatency() time.Duration {
	return max(normalSyncLatency, time.Duration(s.syncLatency.Load()))
}

func (s *Server) impairDisk(operation vfstest.Operation) error {
	// A sync in progress ends with the fault.
	for start := time.Now(); operation == vfstest.Sync && time.Since(start) < s.getSyncLatency(); {
		time.Sleep(min(pollInterval, s.getSyncLatency()-time.Since(start)))
	}
	if err := s.diskError.Load(); err != nil && (operation == vfstest.Write || operation == vfstest.Allocate) {
		return *err
	}
	return nil
}

// idleMachine has room for any load, because computation takes no virtual time.
type idleMachine struct{}

func (idleMachine) GetCores() float64               { return 64 }
func (idleMachine) ReadMemoryLimit() int64          { return 1 << 50 } // Admission sees the heap of all parallel tests.
func (idleMachine) Measure(time.Duration) host.Load { return host.Load{} }

// processLog drops what a paused or killed process logs.
type processLog struct {
	slog.Handler
	process *nettest.Process
}

func (l processLog) Enabled(ctx context.Context, level slog.Level) bool {
	return l.Handler.Enabled(ctx, level) && l.process.IsRunning()
}

func (l processLog) WithAttrs(attributes []slog.Attr) slog.Handler {
	return processLog{l.Handler.WithAttrs(attributes), l.process}
}
