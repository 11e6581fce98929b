package dispatch_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/worker"
)

// gate blocks its callers while it is closed. The zero value is open.
type gate struct {
	opened atomic.Pointer[chan struct{}]
}

func (g *gate) close() { g.opened.Store(new(make(chan struct{}))) }

func (g *gate) open() {
	if opened := g.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

func (g *gate) wait(ctx context.Context) error {
	if opened := g.opened.Load(); opened != nil {
		select {
		case <-*opened:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// gatedConnection stays open but transfers nothing while its gate is closed.
type gatedConnection struct {
	net.Conn
	gate *gate
}

func (c gatedConnection) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	_ = c.gate.wait(context.Background())
	return count, err
}

func (c gatedConnection) Write(data []byte) (int, error) {
	_ = c.gate.wait(context.Background())
	return c.Conn.Write(data)
}

type gatedListener struct {
	net.Listener
	gate *gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return gatedConnection{Conn: connection, gate: l.gate}, err
}

type countingStore struct {
	dispatch.Objects
	server *testServer
}

func (s countingStore) Write(ctx context.Context, request replica.WriteRequest) (object.Ref, error) {
	s.server.writeCount.Add(1)
	return s.Objects.Write(ctx, request)
}

func (s countingStore) ReadInput(ctx context.Context, ref object.Ref) (*buffer.Buffer, error) {
	s.server.fetchCount.Add(1)
	return s.Objects.ReadInput(ctx, ref)
}

// testWorker is a real worker whose encodes and network a test controls.
type testWorker struct {
	*worker.Worker
	salt                       uint64
	maxEncodeCount             int64 // If positive, further encodes never end.
	firstSlice                 atomic.Pointer[media.Slice]
	encodeError                error
	network, encodes           gate
	startedCount, runningCount atomic.Int64
	lastRequest                atomic.Pointer[encoder.Request]
	stopped                    chan error

	mutex   sync.Mutex
	uploads []worker.Upload
}

func (w *testWorker) Encode(ctx context.Context, request encoder.Request) ([][]byte, error) {
	w.lastRequest.Store(&request)
	w.runningCount.Add(1)
	defer w.runningCount.Add(-1)
	w.firstSlice.CompareAndSwap(nil, &request.Slice)
	if w.startedCount.Add(1) > w.maxEncodeCount && w.maxEncodeCount > 0 {
		<-ctx.Done()
	}
	request.ReportProgress(0.9)
	if err := w.encodes.wait(ctx); err != nil {
		return nil, err
	}
	return synthetic.GenerateAll(request, w.salt), w.encodeError
}

func (w *testWorker) listUploads() []worker.Upload {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.uploads)
}

// launchWorker starts w with one slot and the address of the first server, unless configure changes that.
func (c *testCluster) launchWorker(name string, w *testWorker, configure ...func(*worker.Options)) *testWorker {
	options := worker.Options{
		Servers: []string{c.servers[0].identity.PublicURL}, JoinToken: joinToken, Name: name, Slots: 1,
		NewEncoder: func(encoder.Settings) (encoder.Encoder, error) { return w, nil },
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return gatedConnection{Conn: connection, gate: &w.network}, err
		},
		OnUpload: func(upload worker.Upload) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.uploads = append(w.uploads, upload)
		},
	}
	for _, apply := range configure {
		apply(&options)
	}
	var err error
	w.Worker, err = worker.New(options)
	require.NoError(c.t, err)
	w.stopped = make(chan error, 1)
	go func() {
		w.stopped <- w.Run(c.t.Context())
		close(w.stopped)
	}()
	c.t.Cleanup(func() {
		w.network.open()
		require.NoError(c.t, <-w.stopped)
	})
	return w
}

// startWorker is launchWorker, and waits until the worker has joined the first server.
func (c *testCluster) startWorker(name string, w *testWorker, configure ...func(*worker.Options)) *testWorker {
	c.launchWorker(name, w, configure...)
	c.waitUntil(name+" has joined", func() bool { return w.GetServer() == "server-0" })
	return w
}

// startBlockedWorker starts a worker whose encodes last until w.encodes is opened.
func (c *testCluster) startBlockedWorker(name string, w *testWorker) *testWorker {
	w.encodes.close()
	return c.startWorker(name, w)
}

func (c *testCluster) waitForEncodes(w *testWorker, count int64) {
	c.t.Helper()
	c.waitUntil("the expected number of encodes is running", func() bool { return w.runningCount.Load() == count })
}
