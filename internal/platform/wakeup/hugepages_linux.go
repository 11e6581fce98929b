package wakeup

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// maxHugeHeapBytes covers the heap and the stacks of a server at peak counts.
	maxHugeHeapBytes = 2 << 30
	// Below minHugeMemoryLimit, the few megabytes that huge pages add to the peak could exceed the limit.
	minHugeMemoryLimit = 1 << 30
	// The runtime clears a whole allocation if any of its pages has been used, so hugeChunkBytes bounds the memory that this touches.
	hugeChunkBytes = 8 << 20
)

// AdviseHugeHeap asks the kernel for huge pages in the next addresses that the Go heap will use. Each request
// touches the memory of another connection, and on a virtual machine a TLB miss walks two page tables.
//
// The runtime has no such setting, but it reuses the lowest free addresses, and the advice outlasts an allocation.
// A huge page also makes resident what the runtime counts as released, so the range is a quarter of memoryLimit at most.
// Call it at the start of the process.
func AdviseHugeHeap(memoryLimit int64) {
	if memoryLimit < minHugeMemoryLimit {
		return
	}
	chunks := make([][]byte, min(maxHugeHeapBytes, memoryLimit/4)/hugeChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugeChunkBytes)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // It is only a hint.
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
