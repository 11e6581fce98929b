package etcd

import (
	"context"
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// getTransport reads an unexported field, because no method of server silences it. PauseSending omits the
// senders that are not in its configuration yet, and CutPeer makes its shutdown panic.
func getTransport(server *etcdserver.EtcdServer) rafthttp.Transporter {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("transport")
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(rafthttp.Transporter)
}

// isolate lets the guard silence the member for good. A stopping etcd takes no further entries, but those
// that it has taken may add a peer, which panics once the transport has stopped.
func (i *instance) isolate() {
	defer close(i.idleTransport)
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	for isStopping := false; !isStopping || i.server.AppliedIndex() < i.server.CommittedIndex(); {
		select {
		case <-i.server.StopNotify():
			return
		case <-i.server.StoppingNotify():
			isStopping = true
		default:
		}
		if !monotonic.Sleep(ctx, decisionInterval) {
			return
		}
	}
	i.idleTransport <- getTransport(i.server)
}
