package virtual

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// NewNarrowDisk limits the writes of a server's object store to rate bytes per second.
func NewNarrowDisk(rate float64) Fault {
	return Fault{fmt.Sprintf("disk of %.3g MB/s", rate/1e6), func(_ *Cluster, s *Server) func() {
		s.diskRate.Store(int64(rate))
		return func() { s.diskRate.Store(0) }
	}}
}

// throttledDirectory delays each write by its size over rate, in bytes per second, unless that is 0.
type throttledDirectory struct {
	vfs.Directory
	rate *atomic.Int64
}

type throttledFile struct {
	vfs.File
	rate *atomic.Int64
}

func (f throttledFile) WriteVectorAt(vector [][]byte, offset int64) error {
	if rate := f.rate.Load(); rate > 0 {
		for _, data := range vector {
			time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(rate))
		}
	}
	return f.File.WriteVectorAt(vector, offset)
}

func (d throttledDirectory) OpenFile(name string) (vfs.File, error) {
	file, err := d.Directory.OpenFile(name)
	if err != nil {
		return nil, err
	}
	return throttledFile{file, d.rate}, nil
}
