package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The share of the slots whose workers take streams, below which a pool stops running them, and above which it resumes.
const minStreamingShare, resumedStreamingShare = 0.4, 0.6

// referenceSpeed is that of a core of which the default ladder of 1080p60 needs 1.75, as in docs/sizing.md.
const referenceSpeed = 43e6

// StreamSupply says which streams a pool can run. The zero value, as for a pool without workers, allows all.
type StreamSupply struct {
	// HasOldWorkers is set while most slots belong to workers whose release has no streams.
	HasOldWorkers bool `json:"has_old_workers,omitempty"`
	// Speed is the work per second of one stream on an average worker. Release 0.4 reports 0 if none is measured.
	Speed float64 `json:"speed,omitempty"`
}

func (s *Scheduler) measureStreamSupply() StreamSupply {
	var slotCount, streamingCount, measuredCount, speeds, threadGains float64
	for _, w := range s.workers {
		if slotCount += float64(w.slots); !w.canStream {
			continue
		}
		gain := float64(w.slots) * speedups[min(w.slots, s.tuning.MaxThreads)]
		if streamingCount, threadGains = streamingCount+float64(w.slots), threadGains+gain; w.isMeasured() {
			measuredCount, speeds = measuredCount+float64(w.slots), speeds+w.speed*gain
		}
	}
	// A broadcast keeps its extension, so the first few measurements of a large pool can only raise that of the reference.
	speed, assumedSpeed := speeds/max(measuredCount, 1), referenceSpeed*max(1, threadGains/max(streamingCount, 1))
	switch isKnown := s.model.speedSampleCount >= minPoolSampleCount; {
	case measuredCount == 0 && isKnown:
		speed = assumedSpeed * s.model.typicalSpeed / referenceSpeed
	case measuredCount == 0, !isKnown && 2*measuredCount < streamingCount && speed > assumedSpeed:
		speed = assumedSpeed
	}
	if slotCount > 0 {
		s.hasOldWorkers = streamingCount < minStreamingShare*slotCount || s.hasOldWorkers && streamingCount < resumedStreamingShare*slotCount
	}
	return StreamSupply{HasOldWorkers: s.hasOldWorkers, Speed: speed}
}

// ComputePartExtension returns the extra time with which an average worker delivers the parts of the highest output for a
// usual GOP, or why the workers cannot stream. Shorter streams would decode most frames several times.
func (l *Load) ComputePartExtension(info *media.SegmentInfo, outputs []media.Output) (time.Duration, job.StreamObstacle) {
	const partDuration, gopPartCount = 500 * time.Millisecond, 4
	if l.Streams.HasOldWorkers {
		return 0, job.ObstacleOldWorkers
	} else if l.Streams.Speed == 0 || len(outputs) == 0 {
		return 0, job.NoObstacle
	}
	var u usage
	u.addSlice(info, wholeSegment)
	u.addOutput(outputs[len(outputs)-1], media.FrameRange{End: info.FrameCount})
	partTime := toDuration(streamWorkMargin * l.Costs.computeWork(&u) / l.Streams.Speed * partDuration.Seconds() / info.Duration.Seconds())
	lastDelay := gopPartCount*partTime - (gopPartCount-1)*partDuration + 3*maxStreamTransferTime
	extension := max(0, lastDelay-job.PartResultTimeout+partDuration/2).Round(partDuration)
	if extension > job.MaxPartExtension {
		return 0, job.ObstacleSlowWorkers
	}
	return extension, job.NoObstacle
}
