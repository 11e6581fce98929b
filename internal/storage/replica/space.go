package replica

// This file weights the copies by free space, so that a disk that is smaller than the others does not fill. A slow
// disk needs no weight: its late puts make it suspect (journal/copy-weights.md).

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// A spaceReport has firstReportVersion until the cluster's format is nearlyFullVersion.
	firstReportVersion, nearlyFullVersion = 1, 5
	// comparisonInterval is the least time between two comparisons of the disks.
	comparisonInterval = timing.Poll
	// A disk with less than minNormalRatio of the median free space loses copies that would be cheapest on it.
	minNormalRatio = 0.5
	// The bounds of a space ratio. Above the upper one, a large disk would get more than its link's share.
	minSpaceRatio, maxSpaceRatio = 1e-6, 2
)

// spaceReport is the payload of the response to an empty query. Release 0.3 ignores it and sends none.
type spaceReport struct {
	freeBytes    int64 // -1 if unknown.
	isNearlyFull bool
}

func (s *spaceReport) CodeFields(c *wire.Codec) {
	if wire.Int(c, &s.freeBytes); c.Version() >= nearlyFullVersion {
		wire.Bool(c, &s.isNearlyFull)
	}
}

func (r *Replica) encodeSpaceReport() *buffer.Buffer {
	version := byte(firstReportVersion)
	if r.options.Format.GetVersion() >= nearlyFullVersion {
		version = nearlyFullVersion
	}
	return buffer.Wrap(wire.Append(nil, version, &spaceReport{r.store.MeasureFreeBytes(), r.store.IsNearlyFull()}))
}

// diskSpace is what is known about one disk. The zero value is an average disk.
type diskSpace struct {
	freeBytes    atomic.Pointer[int64] // Nil if unknown.
	ratio        atomic.Uint64         // The bits of freeBytes divided by the median, or 0.
	isNearlyFull atomic.Bool           // Of a peer.
}

// recordReport ignores a payload that is no spaceReport.
func (d *diskSpace) recordReport(payload []byte) {
	var report spaceReport
	if wire.Decode(payload, nearlyFullVersion, &report) == nil {
		d.isNearlyFull.Store(report.isNearlyFull)
		d.recordFreeBytes(report.freeBytes)
	}
}

func (d *diskSpace) recordFreeBytes(freeBytes int64) {
	if freeBytes >= 0 {
		d.freeBytes.Store(&freeBytes)
	}
}

func (d *diskSpace) getRatio() float64 {
	if bits := d.ratio.Load(); bits != 0 {
		return math.Float64frombits(bits)
	}
	return 1
}

// compareSpace updates the ratios of all disks, unless they are recent.
func (s *targetSet) compareSpace() {
	now, previous := int64(monotonic.Now()), s.nextComparisonAt.Load()
	if previous != 0 && now < previous || !s.nextComparisonAt.CompareAndSwap(previous, now+int64(comparisonInterval)) {
		return
	}
	var freeSizes []int64
	for _, t := range s.copyset { // Their reports are the most recent.
		if t.client == nil {
			t.state.space.recordFreeBytes(t.replica.store.MeasureFreeBytes())
		}
		if freeBytes := t.state.space.freeBytes.Load(); freeBytes != nil {
			freeSizes = append(freeSizes, *freeBytes)
		}
	}
	if len(freeSizes) == 0 {
		return
	}
	slices.Sort(freeSizes)
	medianFreeBytes := freeSizes[len(freeSizes)/2]
	for _, t := range s.ordered {
		ratio := 1.0
		if freeBytes := t.state.space.freeBytes.Load(); freeBytes != nil && medianFreeBytes > 0 {
			ratio = min(max(float64(*freeBytes)/float64(medianFreeBytes), minSpaceRatio), maxSpaceRatio)
		}
		if t.state.space.ratio.Store(math.Float64bits(ratio)); ratio < minNormalRatio && t.IsEligible() {
			t.sampleDistance(sampleInterval) // It may get no put that would cause a sample.
		}
	}
}

// declinesObject reports whether ref is outside the share of objects that t's free space allows. That share is 1 at
// minNormalRatio, and approaches the ratio itself, at which a small disk fills no sooner than the others.
func (t *target) declinesObject(ref object.Ref) bool {
	ratio := t.state.space.getRatio()
	return ratio < minNormalRatio && t.hashObject(ref) > ratio/(1-ratio)
}

func (t *target) isNearlyFull() bool {
	if t.client == nil {
		return t.replica.store.IsNearlyFull()
	}
	return t.state.space.isNearlyFull.Load()
}

// spareNearlyFullDisk returns selected, or a substitute if its disk is nearly full during a drain. If the eligible
// servers cannot hold the load, the draining one keeps taking its share, and its drain waits. Writes would otherwise
// fail once the others are full, which they become at the same time. At most one copy goes to a draining server, since
// servers whose drains have returned may stop together.
func (s *targetSet) spareNearlyFullDisk(request selection, selected *target) *target {
	if len(s.draining) == 0 {
		return selected
	}
	if selected.sampleDistance(sampleInterval); !selected.isNearlyFull() {
		return selected
	}
	substitutes := s.draining
	if slices.ContainsFunc(request.excluded, (*target).IsDraining) {
		substitutes = nil
	}
	request.excluded = slices.Clone(request.excluded)
	for _, t := range s.ordered {
		if t.isNearlyFull() {
			request.excluded = append(request.excluded, t)
			t.sampleDistance(sampleInterval) // It may get no put that would cause a sample.
		}
	}
	maxDistance, _ := request.measureDistance(selected)
	for _, t := range append([]*target{s.selectTarget(request)}, substitutes...) {
		if t == nil || t.isSuspect() {
			continue
		} else if distance, isUseful := request.measureDistance(t); isUseful && distance <= maxDistance {
			return t
		}
	}
	return selected
}
