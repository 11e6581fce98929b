package server

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/ingest/admission"
)

// A disk counts as full with less than 1/fullDiskDivisor of the median capacity left, even before a write has failed.
const fullDiskDivisor = 100

// diskLoad is what admission knows about one disk.
type diskLoad struct {
	CapacityBytes int64   // The store's files, and the space by which they can grow.
	WriteRate     float64 // Bytes per second, without repair.
	// WasFull is set for as long after the disk was full as expiry takes to make some room.
	WasFull bool
}

// findMedianDisk sorts disks by capacity. It prefers the higher write rate among equal capacities.
func findMedianDisk(disks []diskLoad) diskLoad {
	slices.SortFunc(disks, func(a, b diskLoad) int {
		return cmp.Or(cmp.Compare(a.CapacityBytes, b.CapacityBytes), cmp.Compare(b.WriteRate, a.WriteRate))
	})
	return disks[(len(disks)-1)/2]
}

// selectAdmissionDisk returns the disk by which a server admits channels. disks has own and the neighbors' disks.
//
// A disk is small if it has less than half of the median capacity. Copies avoid it, so its server admits by the
// median disk. But after a failure among three servers it must take every object, so there all admit by it,
// unless it was full and so counts as the one failure itself.
func selectAdmissionDisk(own diskLoad, disks []diskLoad, serverCount int) diskLoad {
	median := findMedianDisk(disks)
	isSmall := func(disk diskLoad) bool { return disk.CapacityBytes < median.CapacityBytes/2 }
	if smallest := disks[0]; serverCount <= 3 && isSmall(smallest) && !smallest.WasFull {
		smallest.WriteRate = 0
		for _, disk := range disks {
			smallest.WriteRate += disk.WriteRate / float64(len(disks))
		}
		return smallest
	}
	if isSmall(own) {
		return median
	}
	return own
}

// updateAdmissionDisk takes a sample of the own disk's write rate, and sets s.capacity.diskBytes.
func (s *server) updateAdmissionDisk(writeRate float64) diskLoad {
	s.diskWriteRate.addSample(writeRate)
	s.sustainedWriteRate.addSample(writeRate)
	own, err := s.describeDisk() // The capacity is 0 until the filesystem has reported its space.
	own.WriteRate = writeRate
	disks := []diskLoad{own}
	for _, neighbor := range s.listNeighborReports() {
		disks = append(disks, neighbor.Disk)
	}
	minAvailableBytes := findMedianDisk(disks).CapacityBytes / fullDiskDivisor
	s.isDiskTooSmall.Store(err == nil && own.CapacityBytes < minAvailableBytes)
	if status := s.replica.GetStatus(); status.Full || err == nil && own.CapacityBytes-status.DiskBytes < minAvailableBytes {
		s.diskFullAt.Store(new(time.Now()))
	}
	view, _ := s.membership.GetView()
	disk := selectAdmissionDisk(own, disks, len(view.Servers))
	s.capacity.diskBytes.Store(disk.CapacityBytes)
	return disk
}

func (s *server) describeDisk() (diskLoad, error) {
	capacityBytes, _, err := s.divideDisk()
	fullAt := s.diskFullAt.Load()
	return diskLoad{capacityBytes, s.diskWriteRate.computeMean(), fullAt != nil && time.Since(*fullAt) < computeStorageTime(s.getSettings())}, err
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
