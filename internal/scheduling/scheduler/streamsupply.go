package scheduler

import (
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The share of the slots whose workers take streams, below which a pool stops running them, and above which it resumes.
const minStreamingShare, resumedStreamingShare = 0.4, 0.6

// StreamSupply says which streams a pool can run. The zero value, as for a pool without workers, allows all.
type StreamSupply struct {
	// HasOldWorkers is set while most slots belong to workers whose release has no streams.
	HasOldWorkers bool `json:"has_old_workers,omitempty"`
	// Speed is the work per second of one stream on an average worker, or 0 if none is measured.
	Speed float64 `json:"speed,omitempty"`
}

func (s *Scheduler) measureStreamSupply() StreamSupply {
	var slotCount, streamingCount, measuredCount, speeds float64
	for _, w := range s.workers {
		if slotCount += float64(w.slots); !w.canStream {
			continue
		}
		if streamingCount += float64(w.slots); w.isMeasured() {
			measuredCount, speeds = measuredCount+float64(w.slots), speeds+float64(w.slots)*w.speed*speedups[min(w.slots, s.tuning.MaxThreads)]
		}
	}
	if slotCount > 0 {
		s.hasOldWorkers = streamingCount < minStreamingShare*slotCount || s.hasOldWorkers && streamingCount < resumedStreamingShare*slotCount
	}
	return StreamSupply{HasOldWorkers: s.hasOldWorkers, Speed: speeds / max(measuredCount, 1)}
}

// FindStreamObstacle returns why the workers cannot deliver outputs part by part. A slow worker encodes single parts,
// so the test is the highest output's last part of a usual GOP, whose earlier parts it must decode first.
func (l *Load) FindStreamObstacle(info *media.SegmentInfo, outputs []media.Output) job.StreamObstacle {
	const partSeconds, prerollSeconds = 0.5, 1.5
	if l.Streams.HasOldWorkers {
		return job.ObstacleOldWorkers
	} else if l.Streams.Speed == 0 || len(outputs) == 0 {
		return job.NoObstacle
	}
	var decode, encode usage
	decode.addSlice(info, wholeSegment)
	encode.addOutput(outputs[len(outputs)-1], media.FrameRange{End: info.FrameCount})
	getLoad := func(u *usage) float64 { return l.Costs.computeWork(u) / info.Duration.Seconds() / l.Streams.Speed }
	// The preroll starts one part early.
	seconds := streamWorkMargin*partSeconds*(getLoad(&decode)+getLoad(&encode)) + max(0, prerollSeconds*getLoad(&decode)-partSeconds)
	if toDuration(seconds) > job.PartResultTimeout-2*maxStreamTransferTime {
		return job.ObstacleSlowWorkers
	}
	return job.NoObstacle
}
