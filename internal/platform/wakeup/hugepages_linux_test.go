package wakeup

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// readMappingFlags returns the VmFlags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) []string {
	text, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	containsAddress := false
	for line := range strings.Lines(string(text)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			containsAddress = start <= address && address < end
		} else if flags, isFound := strings.CutPrefix(line, "VmFlags:"); isFound && containsAddress {
			return strings.Fields(flags)
		}
	}
	return nil
}

func TestLaterAllocationsUseTheAdvisedAddresses(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const memoryLimit = 1 << 30
	AdviseHugeHeap(memoryLimit)

	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	require.Less(t, samples[0].Value.Uint64()-samples[1].Value.Uint64(), uint64(memoryLimit/8), "the range counts against the memory limit")

	allocation := make([]byte, memoryLimit/8)
	require.Contains(t, readMappingFlags(t, uintptr(unsafe.Pointer(&allocation[len(allocation)/2]))), "hg")
	runtime.KeepAlive(allocation)
}
