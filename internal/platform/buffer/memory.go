package buffer

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// MapMemory returns size bytes of zeroed, page-aligned memory outside the Go heap.
func MapMemory(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of memory: %w", size, err)
	}
	adviseHugePages(memory)
	return memory, nil
}

// UnmapMemory frees a result of MapMemory.
func UnmapMemory(memory []byte) {
	if err := unix.Munmap(memory); err != nil {
		panic(fmt.Sprintf("buffer: unmap %d bytes: %v", len(memory), err))
	}
}
