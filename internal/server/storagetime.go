package server

import (
	"fmt"
	"maps"
	"math"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
)

// rateTimeConstant evens out the segments of channels that started together.
const rateTimeConstant = 5 * media.TargetDuration

// sustainedRate is an exponential moving average. One goroutine adds a sample every admission.SampleInterval.
type sustainedRate struct{ bits atomic.Uint64 }

func (r *sustainedRate) getRate() float64 { return math.Float64frombits(r.bits.Load()) }

func (r *sustainedRate) addSample(rate float64) {
	mean := r.getRate()
	r.bits.Store(math.Float64bits(mean + (rate-mean)*admission.SampleInterval.Seconds()/rateTimeConstant.Seconds()))
}

// checkStorageTime refuses an update of the settings with which the live channels would fill the disks. Admission stops only new ones.
func (s *server) checkStorageTime(update registry.Settings) error {
	overrides := registry.Settings{}
	maps.Copy(overrides, s.registry.GetSettings().Value)
	maps.Copy(overrides, update)
	maps.DeleteFunc(overrides, func(_, value string) bool { return value == registry.DefaultSetting })
	updated, _ := s.resolveSettings(overrides) // validateSettings reports the error.
	storageTime := computeStorageTime(&updated)
	if storageTime <= computeStorageTime(s.getSettings()) {
		return nil
	}
	neededBytes := s.sustainedWriteRate.getRate() * storageTime.Seconds()
	if diskBytes := s.capacity.diskBytes.Load(); diskBytes > 0 && neededBytes > float64(diskBytes) {
		return fmt.Errorf("with retention %v and reconnect_window %v, the live channels would need %.0f MiB on each server, which has %d MiB; choose a lower value or add disk space",
			updated.Retention, updated.ReconnectWindow, neededBytes/(1<<20), diskBytes>>20)
	}
	return nil
}
