package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// guard confines a failure of etcd to one member. etcd reacts to a disk error by logging at the
// fatal or panic level, which normally ends the process. The guard's logger instead ends only the
// calling goroutine, before it can acknowledge anything, and cancels the guard's context.
type guard struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	logger *zap.Logger
	// isolate returns once the member can no longer take an entry or a snapshot, or send a message. startServer sets it.
	isolate func()
	// stopMainLoop returns once etcd schedules no further entries. It is nil until startServer.
	stopMainLoop atomic.Pointer[func()]
}

// etcd's messages for the failures of its log.
const (
	saveFailureMessage     = "failed to save Raft hard state and entries"
	snapshotFailureMessage = "failed to save Raft snapshot"
	closeFailureMessage    = "failed to close Raft storage"
)

// publishFailureMessage is etcd's warning before it repeats a member's first proposal. It does so without a delay, and
// refuses the proposal at once while the member installs a snapshot, which that loop would slow down by half.
const publishFailureMessage = "failed to publish local member to cluster through raft"

func newGuard(logger *slog.Logger) *guard {
	g := &guard{}
	g.ctx, g.cancel = context.WithCancelCause(context.Background())
	g.logger = zap.New(slogCore{LevelEnabler: zap.WarnLevel, logger: logger}, zap.WithFatalHook(g), zap.WithPanicHook(g))
	return g
}

// OnWrite implements zapcore.CheckWriteHook. etcd frees its database only if the goroutine that writes
// the log runs to its end, so that one continues once it can do no harm.
func (g *guard) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	g.cancel(fmt.Errorf("etcd: %s: %v", entry.Message, encodeFields(fields)))
	switch entry.Message {
	case closeFailureMessage:
		return
	case saveFailureMessage, snapshotFailureMessage, "failed to sync Raft snapshot", "failed to release Raft wal":
		g.isolate()
		return
	}
	// If this is the goroutine that applies entries, the main loop would panic on scheduling one after its end.
	if stop := g.stopMainLoop.Load(); stop != nil {
		(*stop)()
	}
	runtime.Goexit()
}

// startServer takes the mutex that is held while a received snapshot is linked.
func (g *guard) startServer(server *etcdserver.EtcdServer, snapshotMutex *sync.Mutex) {
	started := make(chan struct{})
	defer close(started)
	g.stopMainLoop.Store(new(func() {
		<-started // Start creates the channels.
		go server.HardStop()
		<-server.StoppingNotify()
	}))
	transport := wrapTransport(server)
	g.isolate = func() {
		transport.isIsolated.Store(true)
		snapshotMutex.Lock()
		defer snapshotMutex.Unlock()
		(*g.stopMainLoop.Load())()
	}
	server.Start()
}

// run calls into etcd. It returns early if the member fails, because the call may then never return.
func (g *guard) run(call func() error) error {
	done := make(chan error, 1)
	go func() { done <- recoverPanic(call) }()
	select {
	case err := <-done:
		return err
	case <-g.ctx.Done():
		return context.Cause(g.ctx)
	}
}

// recoverPanic turns a panic into an error. etcd panics on a corrupt database of format version 1, and in a read that races
// with the closing of its database.
func recoverPanic(call func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("etcd panicked: %v", value)
		}
	}()
	return call()
}

// slogCore forwards etcd's errors at the debug level. They are routine while members join and
// leave, and those that matter reach the supervisor through the guard.
type slogCore struct {
	zapcore.LevelEnabler
	logger *slog.Logger
}

func (c slogCore) With([]zapcore.Field) zapcore.Core { return c }
func (c slogCore) Sync() error                       { return nil }

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == publishFailureMessage {
		time.Sleep(decisionInterval)
	}
	if entry.Level < zap.ErrorLevel {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Debug("etcd: "+entry.Message, "fields", encodeFields(fields))
	return nil
}

func encodeFields(fields []zapcore.Field) map[string]any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	return encoder.Fields
}
