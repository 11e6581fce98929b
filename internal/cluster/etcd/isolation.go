package etcd

import (
	"reflect"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

// isolatingTransport drops the messages of a member that would acknowledge what it has failed to store.
type isolatingTransport struct {
	*rafthttp.Transport
	isIsolated atomic.Bool
}

func (t *isolatingTransport) Send(messages []*raftpb.Message) {
	if !t.isIsolated.Load() {
		t.Transport.Send(messages)
	}
}

// wrapTransport must precede server.Start. It sets an unexported field, because no method silences a server:
// PauseSending omits the senders that are not in its configuration yet, and CutPeer makes its shutdown panic.
func wrapTransport(server *etcdserver.EtcdServer) *isolatingTransport {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("transport")
	transport := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*rafthttp.Transporter)
	wrapper := &isolatingTransport{Transport: (*transport).(*rafthttp.Transport)}
	*transport = wrapper
	return wrapper
}
