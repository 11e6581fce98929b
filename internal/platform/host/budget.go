package host

import (
	"cmp"

	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

const (
	// bytesPerSlot covers FFmpeg turning 1080p60 into the default ladder, and the segments that a slot holds.
	bytesPerSlot = 256 << 20
	baseBytes    = 64 << 20
)

// Budget is the most that a worker uses.
type Budget struct {
	Slots        int
	CoresPerSlot float64
}

// ComputeSpareMemory returns the bytes of memory that the slots leave, and at least 1.
func (b Budget) ComputeSpareMemory(memory int64) int64 {
	return max(1, memory-baseBytes-int64(b.Slots)*bytesPerSlot)
}

// PlanBudget gives each slot one core. If slots is 0, it takes as many as the cores and the memory in bytes allow.
func PlanBudget(cores float64, memory int64, slots int) Budget {
	slots = cmp.Or(slots, max(min(int(cores), int((memory-baseBytes)/bytesPerSlot), workerproto.MaxSlots), 1))
	return Budget{Slots: slots, CoresPerSlot: min(cores/float64(slots), 1)}
}
