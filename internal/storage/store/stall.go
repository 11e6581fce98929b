package store

import (
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// readStallTimeout exceeds failingThreshold, because hundreds of reads can share a healthy disk.
const readStallTimeout = timing.Session / 2

// stallDetector counts the disk operations that are in progress past their timeout. A hung disk returns
// no error, and a system call cannot be cancelled.
type stallDetector struct{ stalledCount atomic.Int64 }

func (d *stallDetector) isStalled() bool { return d.stalledCount.Load() > 0 }

func (d *stallDetector) beginOperation(timeout time.Duration) (endOperation func()) {
	timer := time.AfterFunc(timeout, func() { d.stalledCount.Add(1) })
	return func() {
		if !timer.Stop() {
			d.stalledCount.Add(-1)
		}
	}
}

// timedDirectory reports to a stallDetector. It leaves out Remove, which can take long on a healthy disk.
type timedDirectory struct {
	vfs.Directory
	detector *stallDetector
}

func (d timedDirectory) OpenFile(name string) (vfs.File, error) {
	defer d.detector.beginOperation(failingThreshold)()
	file, err := d.Directory.OpenFile(name)
	if err != nil {
		return nil, err
	}
	return timedFile{file, d.detector}, nil
}

func (d timedDirectory) Rename(oldName, newName string) error {
	defer d.detector.beginOperation(failingThreshold)()
	return d.Directory.Rename(oldName, newName)
}

func (d timedDirectory) Sync() error {
	defer d.detector.beginOperation(failingThreshold)()
	return d.Directory.Sync()
}

func (d timedDirectory) GetSpace() (available, total int64, err error) {
	defer d.detector.beginOperation(failingThreshold)()
	return d.Directory.GetSpace()
}

type timedFile struct {
	vfs.File
	detector *stallDetector
}

func (f timedFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.detector.beginOperation(readStallTimeout)()
	return f.File.ReadAt(data, offset)
}

func (f timedFile) WriteVectorAt(vector [][]byte, offset int64) error {
	defer f.detector.beginOperation(failingThreshold)()
	return f.File.WriteVectorAt(vector, offset)
}

func (f timedFile) Allocate(size int64) error {
	defer f.detector.beginOperation(failingThreshold)()
	return f.File.Allocate(size)
}

// Truncate has the longer timeout, because freeing blocks can be slow on a healthy disk.
func (f timedFile) Truncate(size int64) error {
	defer f.detector.beginOperation(readStallTimeout)()
	return f.File.Truncate(size)
}

func (f timedFile) Sync() error {
	defer f.detector.beginOperation(failingThreshold)()
	return f.File.Sync()
}
