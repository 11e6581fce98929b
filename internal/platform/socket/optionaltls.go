package socket

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"
)

// handshakeRecordType is the first byte of a TLS connection. No HTTP request starts with it.
const handshakeRecordType = 22

type acceptance struct {
	conn net.Conn
	err  error
}

type optionalTLSListener struct {
	net.Listener
	config      *tls.Config
	timeout     time.Duration
	ctx         context.Context
	cancel      context.CancelFunc
	acceptances chan acceptance
}

// NewOptionalTLSListener yields a *tls.Conn for each client that starts a TLS handshake, and a plain
// connection for the others. It closes a connection that sends nothing within timeout.
func NewOptionalTLSListener(inner net.Listener, config *tls.Config, timeout time.Duration) net.Listener {
	l := &optionalTLSListener{Listener: inner, config: config, timeout: timeout, acceptances: make(chan acceptance)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go func() {
		for l.ctx.Err() == nil {
			if conn, err := inner.Accept(); err != nil {
				l.deliver(acceptance{err: err})
			} else {
				go l.detectProtocol(conn)
			}
		}
	}()
	return l
}

func (l *optionalTLSListener) detectProtocol(conn net.Conn) {
	defer context.AfterFunc(l.ctx, func() { conn.Close() })()
	peeked := &peekedConn{Conn: conn, unread: make([]byte, 1)}
	_ = conn.SetReadDeadline(time.Now().Add(l.timeout)) // A failure shows in the read.
	if _, err := io.ReadFull(conn, peeked.unread); err != nil || conn.SetReadDeadline(time.Time{}) != nil {
		conn.Close()
	} else if peeked.unread[0] == handshakeRecordType {
		l.deliver(acceptance{conn: tls.Server(peeked, l.config)})
	} else {
		l.deliver(acceptance{conn: peeked})
	}
}

func (l *optionalTLSListener) deliver(accepted acceptance) {
	select {
	case l.acceptances <- accepted:
	case <-l.ctx.Done():
		if accepted.conn != nil {
			accepted.conn.Close()
		}
	}
}

func (l *optionalTLSListener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.acceptances:
		return accepted.conn, accepted.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *optionalTLSListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// peekedConn returns unread before the rest of its connection.
type peekedConn struct {
	net.Conn
	unread []byte
}

func (c *peekedConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func (c *peekedConn) NetConn() net.Conn { return c.Conn }
