package server

import (
	"context"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/atomicfile"
	"github.com/pocket-arena/sparecast/internal/platform/host"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/wakeup"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// Environment is everything outside the process that a server uses. Package test/virtual replaces
// it to run whole servers in virtual time, so no component may reach a socket or a file by another way.
type Environment struct {
	Listen         func(address string, maxConnections int) (net.Listener, error)
	DialContext    func(ctx context.Context, network, address string) (net.Conn, error)
	OpenDirectory  func(path string) (vfs.Directory, error)
	ReadFile       func(path string) ([]byte, error)
	ReplaceFile    func(path string, data []byte) error // Atomic.
	OpenMetadata   func(etcd.Options) (Metadata, error)
	CountSentBytes func() int64          // Of all connections.
	LimitHeap      func(heapBytes int64) // Applies to the whole process.
	Machine        Machine
	BootID         uint64           // See cluster.Server.
	ReloadSignals  <-chan os.Signal // Optional; receives SIGHUP.
	ReadWallClock  func() time.Time // Optional; replaces time.Now in package wallclock.
	Reloader       *Reloader        // Optional.
	// WaitForIdleProcessor is optional. Without it, no request waits for a core.
	WaitForIdleProcessor func()
}

// Metadata is the part of *etcd.Store that a server uses.
type Metadata interface {
	kv.Store
	Start(ctx context.Context) error
	Close()
	RegisterPeerRoutes(router httpapi.Router)
	GetStatus() etcd.Status
	IsReady() bool
	HasStalledMember() bool
	IsFull() bool
	ForceRecovery(ctx context.Context) error
	EvictMember(ctx context.Context, name string) error
	RenewCertificate(certificate, key []byte) error
}

// Machine reports the cores and the memory that a server may use; see package host.
type Machine interface {
	GetCores() float64
	ReadMemoryLimit() int64
	Measure(elapsed time.Duration) host.Load
}

func openEnvironment() (Environment, error) {
	machine, err := host.Open()
	if err != nil {
		return Environment{}, err
	}
	idleWaiter, err := wakeup.NewIdleWaiter()
	if err != nil {
		return Environment{}, err
	}
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	return Environment{
		Listen: socket.Listen, DialContext: new(socket.Dialer).DialContext, OpenDirectory: vfs.OpenDirectory,
		ReadFile: os.ReadFile, ReplaceFile: atomicfile.Replace, BootID: host.ReadBootID(), ReloadSignals: reloadSignals,
		CountSentBytes: socket.CountSentBytes, WaitForIdleProcessor: idleWaiter.WaitForIdleProcessor,
		// GOMEMLIMIT may be lower.
		LimitHeap: func(heapBytes int64) { debug.SetMemoryLimit(min(heapBytes, debug.SetMemoryLimit(-1))) },
		OpenMetadata: func(options etcd.Options) (Metadata, error) {
			store, err := etcd.New(options)
			if err != nil {
				return nil, err
			}
			return store, nil
		},
		Machine: struct {
			*host.Host
			*host.Meter
		}{machine, machine.NewMeter()},
	}, nil
}
