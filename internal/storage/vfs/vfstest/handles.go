package vfstest

import (
	"bytes"
	"io"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

type directory struct {
	disk       *Disk
	generation int
}

// runOperation calls the hook, and then action with the disk locked.
func (d directory) runOperation(operation Operation, action func() error) error {
	d.disk.mutex.Lock()
	hook := d.disk.hook
	d.disk.mutex.Unlock()
	if hook != nil {
		if err := hook(operation); err != nil {
			return err
		}
	}
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	if d.generation != d.disk.generation {
		return syscall.EIO
	}
	return action()
}

func (d directory) Close() error { return nil }

func (d directory) GetSpace() (available, total int64, err error) {
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	if d.disk.capacityBytes == nil {
		return 1 << 40, 1 << 40, nil
	}
	available = *d.disk.capacityBytes
	for _, node := range d.disk.names {
		available -= node.size
	}
	return max(0, available), *d.disk.capacityBytes, nil
}

func (d directory) ListNames() (names []string, err error) {
	err = d.runOperation(List, func() error {
		names = slices.Sorted(maps.Keys(d.disk.names))
		return nil
	})
	return names, err
}

func (d directory) OpenFile(name string) (opened vfs.File, err error) {
	err = d.runOperation(Open, func() error {
		if d.disk.names[name] == nil {
			d.disk.names[name] = &inode{durable: map[int64][]byte{}, unsynced: map[int64][]byte{}}
		}
		opened = file{d, d.disk.names[name]}
		return nil
	})
	return opened, err
}

func (d directory) Rename(oldName, newName string) error {
	return d.runOperation(Rename, func() error {
		node := d.disk.names[oldName]
		if node == nil {
			return os.ErrNotExist
		}
		delete(d.disk.names, oldName)
		d.disk.names[newName] = node
		return nil
	})
}

func (d directory) Remove(name string) error {
	return d.runOperation(Remove, func() error {
		delete(d.disk.names, name)
		return nil
	})
}

func (d directory) Sync() error {
	return d.runOperation(Sync, func() error {
		d.disk.durableNames = maps.Clone(d.disk.names)
		return nil
	})
}

type file struct {
	directory directory
	*inode
}

func isAligned(data []byte, offset int64) bool {
	return (uintptr(unsafe.Pointer(unsafe.SliceData(data)))|uintptr(len(data))|uintptr(offset))%pageSize == 0
}

func (f file) Close() error { return nil }

func (f file) GetSize() (size int64, err error) {
	err = f.directory.runOperation(Open, func() error {
		size = f.size
		return nil
	})
	return size, err
}

func (f file) Allocate(size int64) error {
	return f.directory.runOperation(Allocate, func() error {
		f.size = max(f.size, size)
		return nil
	})
}

func (f file) Truncate(size int64) error {
	return f.directory.runOperation(Truncate, func() error {
		isPastEnd := func(offset int64, _ []byte) bool { return offset >= size }
		maps.DeleteFunc(f.durable, isPastEnd)
		maps.DeleteFunc(f.unsynced, isPastEnd)
		f.size = size
		return nil
	})
}

func (f file) ReadAt(data []byte, offset int64) (count int, err error) {
	err = f.directory.runOperation(Read, func() error {
		if !isAligned(data, offset) {
			return syscall.EINVAL
		}
		for ; count < len(data); count += pageSize {
			if offset+int64(count) >= f.size {
				return io.EOF
			}
			copy(data[count:], f.getPage(offset+int64(count)))
		}
		return nil
	})
	return count, err
}

func (f file) WriteVectorAt(vector [][]byte, offset int64) error {
	if rate := f.directory.disk.writeRate.Load(); rate > 0 {
		for _, data := range vector {
			time.Sleep(time.Duration(int64(len(data)) * int64(time.Second) / rate))
		}
	}
	return f.directory.runOperation(Write, func() error {
		for _, data := range vector {
			if !isAligned(data, offset) || len(vector) > vfs.MaxVectorLength {
				return syscall.EINVAL
			}
			for page := range slices.Chunk(data, pageSize) {
				f.unsynced[offset] = bytes.Clone(page)
				offset += pageSize
			}
			f.size = max(f.size, offset)
		}
		return nil
	})
}

func (f file) Sync() error {
	return f.directory.runOperation(Sync, func() error {
		maps.Copy(f.durable, f.unsynced)
		clear(f.unsynced)
		return nil
	})
}
