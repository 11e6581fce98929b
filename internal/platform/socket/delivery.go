package socket

import (
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// MeasureDelivery returns the number of packets that the peer of a TCP or TLS connection has acknowledged, and whether
// written bytes still await that. Both are zero for a connection that is closed or has no socket.
func MeasureDelivery(conn net.Conn) (packetCount uint32, hasBacklog bool) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return MeasureDelivery(conn.NetConn())
	case interface{ MeasureDelivery() (uint32, bool) }:
		return conn.MeasureDelivery()
	}
	if info := readTCPInfo(conn); info != nil {
		return info.Delivered, info.Unacked > 0 || info.Notsent_bytes > 0
	}
	return 0, false
}

// MeasureDelivery is the function of that name for the underlying socket.
func (c *Conn) MeasureDelivery() (packetCount uint32, hasBacklog bool) {
	return MeasureDelivery(c.Conn)
}

// MeasureBacklog returns the number of written bytes that the peer has not acknowledged, or 0 without a socket.
func MeasureBacklog(conn net.Conn) (size int) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return MeasureBacklog(conn.NetConn())
	case syscall.Conn:
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { size, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
		}
	}
	return size
}

// MeasureSilence returns the time since the kernel last received data on a request's connection, whether or not that has been read.
func MeasureSilence(r *http.Request) (silence time.Duration, isKnown bool) {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	if info := readTCPInfo(conn); info != nil {
		return time.Duration(info.Last_data_recv) * time.Millisecond, true
	}
	return 0, false
}

// HasPeerClosed reports whether the kernel has received the end of a request's connection, whether or not that has been read.
func HasPeerClosed(r *http.Request) bool {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	info := readTCPInfo(conn)
	return info != nil && info.State != unix.BPF_TCP_ESTABLISHED
}

// readTCPInfo returns nil for a connection that is closed or has no socket.
func readTCPInfo(conn net.Conn) (info *unix.TCPInfo) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return readTCPInfo(conn.NetConn())
	case *Conn:
		return readTCPInfo(conn.Conn)
	case syscall.Conn:
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				if read, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					info = read
				}
			})
		}
	}
	return info
}
