package srt

import (
	"cmp"
	"os"
	"syscall"
)

// disableAddressReuse clears the SO_REUSEADDR that gosrt sets. With it, a second UDP socket can bind the listener's
// port, even by asking for port 0, and then receives all of the listener's packets.
func disableAddressReuse(_, _ string, conn syscall.RawConn) error {
	var optionErr error
	err := conn.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0)
	})
	return cmp.Or(err, os.NewSyscallError("clear SO_REUSEADDR", optionErr))
}
