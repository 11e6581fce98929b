package socket

import (
	"context"
	"net"
	"net/http"
)

type listener struct {
	*net.TCPListener
	slots chan struct{}
}

// Listen returns a listener that yields *Conn. While maxConnections are open it closes each new
// connection, so that its client tries another server instead of waiting in the backlog.
func Listen(address string, maxConnections int) (net.Listener, error) {
	inner, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &listener{TCPListener: inner.(*net.TCPListener), slots: make(chan struct{}, maxConnections)}, nil
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		select {
		case l.slots <- struct{}{}:
			return newConn(conn, func() { <-l.slots }), nil
		default:
			conn.Close()
		}
	}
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
	return GetConn(r)
}

// GetConn returns the connection of a request, or nil without AddConnToContext.
func GetConn(r *http.Request) net.Conn {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	return conn
}

// ResetOnClose makes the end of conn a reset, which discards its undelivered bytes. It returns the
// connection beneath TLS, whose Close never waits.
func ResetOnClose(conn net.Conn) net.Conn {
	switch c := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return ResetOnClose(c.NetConn())
	case *Conn:
		ResetOnClose(c.Conn)
	case interface{ SetLinger(seconds int) error }:
		_ = c.SetLinger(0) // It fails only on a closed connection.
	}
	return conn
}
