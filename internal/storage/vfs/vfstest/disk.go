// Package vfstest is an in-memory disk that loses unsynced writes and fails on demand.
package vfstest

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

const (
	pageSize   = buffer.Alignment
	sectorSize = 512
)

// Operation names a kind of disk access for a Hook.
type Operation string

// The operations of vfs.Directory and vfs.File.
const (
	List     Operation = "list"
	Open     Operation = "open"
	Rename   Operation = "rename"
	Remove   Operation = "remove"
	Allocate Operation = "allocate"
	Truncate Operation = "truncate"
	Read     Operation = "read"
	Write    Operation = "write"
	Sync     Operation = "sync"
)

// Hook runs before each operation, without locks. It may block to imitate a slow disk, return an
// error such as syscall.ENOSPC to fail the operation, or call Disk.LosePower.
type Hook func(Operation) error

// inode is a sparse file. Pages are replaced, never modified in place.
type inode struct {
	size     int64
	durable  map[int64][]byte
	unsynced map[int64][]byte
}

var zeroPage = make([]byte, pageSize)

func (n *inode) getPage(offset int64) []byte {
	if page := n.unsynced[offset]; page != nil {
		return page
	}
	if page := n.durable[offset]; page != nil {
		return page
	}
	return zeroPage
}

// Disk holds one directory.
type Disk struct {
	mutex         sync.Mutex
	random        *rand.Rand
	hook          Hook
	capacityBytes *int64       // Nil for a disk that never fills.
	writeRate     atomic.Int64 // Bytes per second, or 0.
	generation    int          // Handles of an earlier generation fail.
	names         map[string]*inode
	durableNames  map[string]*inode
}

// NewDisk returns an empty disk. The seed decides what survives a power loss.
func NewDisk(seed uint64) *Disk {
	return &Disk{random: rand.New(rand.NewPCG(seed, 0)), names: map[string]*inode{}}
}

// Mount returns a handle that works until the next Crash or LosePower.
func (d *Disk) Mount() vfs.Directory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return directory{d, d.generation}
}

// SetHook replaces the hook; nil removes it.
func (d *Disk) SetHook(hook Hook) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hook = hook
}

// SetCapacity sets the space that other programs leave to this directory. Only GetSpace depends on it.
func (d *Disk) SetCapacity(capacityBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacityBytes = &capacityBytes
}

// SetWriteRate makes each write take the time of its bytes; 0 removes the limit.
func (d *Disk) SetWriteRate(bytesPerSecond int64) { d.writeRate.Store(bytesPerSecond) }

// Crash invalidates all handles. Unsynced writes stay visible, and stay unsynced.
func (d *Disk) Crash() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.generation++
}

// LosePower invalidates all handles, keeps or reverts the unsynced directory changes, and keeps a
// random subset of the unsynced sectors.
func (d *Disk) LosePower() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.generation++
	if d.random.IntN(2) == 0 {
		clear(d.names)
		maps.Copy(d.names, d.durableNames)
	}
	d.durableNames = maps.Clone(d.names)
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		node, survivalRate := d.names[name], []float64{0, 0.5, 0.98, 1}[d.random.IntN(4)]
		unsynced := node.unsynced
		node.unsynced = map[int64][]byte{}
		for _, offset := range slices.Sorted(maps.Keys(unsynced)) {
			page := bytes.Clone(node.getPage(offset))
			for start := 0; start < pageSize; start += sectorSize {
				if d.random.Float64() < survivalRate {
					copy(page[start:start+sectorSize], unsynced[offset][start:])
				}
			}
			node.durable[offset] = page
		}
	}
}

// Corrupt flips a bit in every durable occurrence of pattern that lies within one page, and returns
// the number of pages changed.
func (d *Disk) Corrupt(pattern []byte) (pageCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	replacement := bytes.Clone(pattern)
	replacement[0] ^= 1
	for _, node := range d.names {
		for offset, page := range node.durable {
			if bytes.Contains(page, pattern) {
				node.durable[offset] = bytes.ReplaceAll(page, pattern, replacement)
				pageCount++
			}
		}
	}
	return pageCount
}

// Clone returns another disk with the synced content of this one.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := NewDisk(d.random.Uint64())
	for name, node := range d.durableNames {
		clone.names[name] = &inode{size: node.size, durable: maps.Clone(node.durable), unsynced: map[int64][]byte{}}
	}
	clone.durableNames = maps.Clone(clone.names)
	return clone
}
