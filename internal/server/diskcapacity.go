package server

import (
	"cmp"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/ingest/admission"
)

// A disk counts as full with less than 1/fullDiskDivisor of the median capacity left, even before a write has failed.
const fullDiskDivisor = 100

// diskLoad is what admission knows about one disk.
type diskLoad struct {
	CapacityBytes int64   // The store's files, and the space by which they can grow.
	WriteRate     float64 // Bytes per second, without repair.
}

// selectAdmissionDisk returns the disk by which a server with a full disk admits channels. That is own, unless it has less
// than half of the capacity that most servers have. It then counts as one failed disk, whose writes the others take.
func selectAdmissionDisk(own diskLoad, neighbors []neighborReport) diskLoad {
	disks := []diskLoad{own}
	for _, neighbor := range neighbors {
		disks = append(disks, neighbor.Disk)
	}
	slices.SortFunc(disks, func(a, b diskLoad) int {
		return cmp.Or(cmp.Compare(a.CapacityBytes, b.CapacityBytes), cmp.Compare(b.WriteRate, a.WriteRate))
	})
	if median := disks[(len(disks)-1)/2]; own.CapacityBytes < median.CapacityBytes/2 {
		return median
	}
	return own
}

func (s *server) measureDiskCapacity() (int64, error) {
	availableBytes, err := s.replica.MeasureAvailableBytes()
	if err != nil {
		return 0, err
	}
	return s.replica.GetStatus().DiskBytes + availableBytes, nil
}

// rateWindow holds the samples between two polls by a neighbor.
type rateWindow struct {
	mutex sync.Mutex
	rates [neighborPollInterval / admission.SampleInterval]float64
}

func (w *rateWindow) addSample(rate float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	copy(w.rates[1:], w.rates[:])
	w.rates[0] = rate
}

func (w *rateWindow) computeMean() (mean float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, rate := range w.rates {
		mean += rate / float64(len(w.rates))
	}
	return mean
}
