package vfs

import (
	"cmp"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

func (f osFile) Sync() error {
	return cmp.Or(os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd()))), f.checkLinkCount())
}

func (f osFile) Allocate(size int64) error {
	err := unix.Fallocate(int(f.Fd()), 0, 0, size)
	if errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EINTR) { // Writes then allocate.
		return f.Truncate(size)
	}
	return os.NewSyscallError("fallocate", err)
}
