package host

import (
	"cmp"

	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

const (
	// bytesPerSlot covers FFmpeg turning 1080p60 into 720p60, and the segments that a slot holds.
	bytesPerSlot      = 256 << 20
	baseBytes         = 64 << 20
	maxDefaultThreads = 4
)

// Budget is the most that a worker uses.
type Budget struct {
	Slots        int
	Threads      int // Per encode.
	CoresPerSlot float64
}

// PlanBudget chooses slots and threads, where they are 0, for the given cores and memory in bytes.
// A chosen slot has at least minCoresPerSlot cores, if the machine has that many.
func PlanBudget(cores float64, memory int64, minCoresPerSlot, slots, threads int) Budget {
	slots = cmp.Or(slots, max(min(int(cores)/minCoresPerSlot, int((memory-baseBytes)/bytesPerSlot), workerproto.MaxSlots), 1))
	threads = cmp.Or(threads, min(max(int(cores)/slots, 1), maxDefaultThreads))
	return Budget{Slots: slots, Threads: threads, CoresPerSlot: min(cores/float64(slots), float64(threads))}
}
