package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// linkedFile is a file or directory that detects its removal, after which system calls on its descriptor still succeed.
type linkedFile struct {
	*os.File
	hasLinkCount bool // Some network and FUSE filesystems always report 0.
}

func newLinkedFile(handle *os.File) linkedFile {
	return linkedFile{handle, linkedFile{handle, true}.checkLinkCount() == nil}
}

func (f linkedFile) checkLinkCount() error {
	var status unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &status)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fstat(int(f.Fd()), &status)
	}
	if err == nil && f.hasLinkCount && status.Nlink == 0 {
		return fmt.Errorf("%q was deleted while it was open", f.Name())
	}
	return os.NewSyscallError("fstat", err)
}

type osDirectory struct{ linkedFile }

// OpenDirectory creates the directory at path if necessary, and locks it until Close.
func OpenDirectory(path string) (Directory, error) {
	if err := createDirectory(path); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		handle.Close()
		return nil, fmt.Errorf("lock directory %q, which another process may be using: %w", path, err)
	}
	return osDirectory{newLinkedFile(handle)}, nil
}

// createDirectory is os.MkdirAll with each new entry made durable.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || filepath.Dir(path) == path {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}

func (d osDirectory) getPath(name string) string { return filepath.Join(d.Name(), name) }

func (d osDirectory) ListNames() ([]string, error) {
	entries, err := os.ReadDir(d.Name())
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (d osDirectory) OpenFile(name string) (File, error) {
	handle, err := os.OpenFile(d.getPath(name), os.O_RDWR|os.O_CREATE|directFlag, 0o600)
	if errors.Is(err, unix.EINVAL) { // No direct I/O, as on tmpfs before Linux 6.6.
		handle, err = os.OpenFile(d.getPath(name), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		return nil, err
	}
	return osFile{newLinkedFile(handle)}, nil
}

func (d osDirectory) Rename(oldName, newName string) error {
	return os.Rename(d.getPath(oldName), d.getPath(newName))
}

func (d osDirectory) Remove(name string) error { return os.Remove(d.getPath(name)) }

func (d osDirectory) GetSpace() (available, total int64, err error) {
	var status unix.Statfs_t
	err = unix.Fstatfs(int(d.Fd()), &status)
	blockSize := uint64(status.Bsize)
	return int64(status.Bavail * blockSize), int64(status.Blocks * blockSize), os.NewSyscallError("fstatfs", err)
}

func (d osDirectory) Sync() error { return cmp.Or(d.File.Sync(), d.checkLinkCount()) }

type osFile struct{ linkedFile }

func (f osFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	return count, cmp.Or(err, f.checkLinkCount())
}

func (f osFile) GetSize() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f osFile) WriteVectorAt(vector [][]byte, offset int64) error {
	for len(vector) > 0 {
		count, err := unix.Pwritev(int(f.Fd()), vector, offset)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return os.NewSyscallError("pwritev", err)
		}
		offset += int64(count)
		for len(vector) > 0 && count >= len(vector[0]) {
			count, vector = count-len(vector[0]), vector[1:]
		}
		if len(vector) > 0 {
			vector[0] = vector[0][count:]
		}
	}
	return nil
}
