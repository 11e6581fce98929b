package socket

import (
	"context"
	"net"
	"net/http"
)

type listener struct {
	*net.TCPListener
	slots  chan struct{}
	closed context.Context
	cancel context.CancelFunc
}

// Listen returns a listener that yields *Conn, and stops accepting while maxConnections are open.
func Listen(address string, maxConnections int) (net.Listener, error) {
	inner, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	l := &listener{TCPListener: inner.(*net.TCPListener), slots: make(chan struct{}, maxConnections)}
	l.closed, l.cancel = context.WithCancel(context.Background())
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
	conn, err := l.AcceptTCP()
	if err != nil {
		<-l.slots
		return nil, err
	}
	return newConn(conn, func() { <-l.slots }), nil
}

func (l *listener) Close() error {
	l.cancel()
	return l.TCPListener.Close()
}

type connKey struct{}

// AddConnToContext is an http.Server's ConnContext. It lets this package find a request's connection.
func AddConnToContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// getRequestConn returns the connection that carries only this request, or nil.
func getRequestConn(r *http.Request) net.Conn {
	if r.ProtoMajor != 1 {
		return nil
	}
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	return conn
}
