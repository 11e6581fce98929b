package etcd

import (
	"net"
	"syscall"
)

// tcpListener frees its address in Close. A plain listener does not while the process forks a child,
// which has a copy of the descriptor until its exec.
type tcpListener struct{ *net.TCPListener }

func listenTCP(address string) (tcpListener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return tcpListener{}, err
	}
	return tcpListener{listener.(*net.TCPListener)}, nil
}

func (l tcpListener) Close() error {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return l.TCPListener.Close()
}
