package scheduler

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// encoderModel returns the time of an encode of the given renditions. The shares are of one segment's frames.
type encoderModel func(renditions job.RenditionSet, encodedShare, decodedShare float64) (seconds float64)

// modelledEncode is an attempt as its worker of one slot runs it.
type modelledEncode struct {
	job.Bundle
	elapsed, duration time.Duration
}

// newLongGOPJobs returns the jobs of a segment of a small source with a keyframe every 250 frames.
func newLongGOPJobs(sequence int, deadline time.Duration) (jobs []job.Job) {
	const frameCount, keyframeDistance = 120, 250
	isKeyframe := func(index int) bool { return (sequence*frameCount+index)%keyframeDistance == 0 }
	info := media.SegmentInfo{
		Format: media.Format{Width: 384, Height: 216, FrameRate: 30}, Duration: media.TargetDuration, FrameCount: frameCount,
		Dependent: !isKeyframe(0), Keyframes: media.SelectKeyframes(frameCount, isKeyframe),
	}
	for rendition, height := range []int{72, 108, 144} {
		jobs = append(jobs, job.Job{
			ID: job.ID{Channel: 1, Sequence: int64(sequence), Rendition: rendition}, Info: info, Deadline: deadline,
			Output: media.Output{Width: height * 16 / 9, Height: height, FrameDivisor: 1},
		})
	}
	return jobs
}

// runOneChannel starts from FFmpeg's costs, and returns the sequence number of each job that misses its deadline.
func runOneChannel(t *testing.T, model encoderModel, workerCount, segmentCount int, seed uint64) (missedSequences []int64) {
	f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
	f.model = newCostModel(NewCodecCosts())
	queues := make([][]modelledEncode, workerCount)
	for index := range queues {
		f.addWorker(WorkerID(index+1), 1)
	}
	var jobs []job.Job
	for sequence := 0; sequence < segmentCount || len(jobs) > 0; {
		if f.time%media.TargetDuration == 0 && sequence < segmentCount {
			for _, j := range newLongGOPJobs(sequence, f.time+6500*time.Millisecond) {
				jobs = append(jobs, j)
				f.AddJob(f.time, j)
			}
			sequence++
		}
		for ; len(jobs) > 0 && jobs[0].Deadline <= f.time; jobs = jobs[1:] {
			if _, task := f.findTask(jobs[0].ID); task != nil {
				missedSequences = append(missedSequences, task.ID.Sequence)
				f.CloseJob(f.time, task.ID)
			}
		}
		for _, action := range f.advance(TickInterval) {
			queue, bundle := &queues[action.Worker-1], action.Bundle
			*queue = slices.DeleteFunc(*queue, func(e modelledEncode) bool { return e.Bundle == bundle })
			if action.Kind == ActionAssign {
				info := action.Jobs[0].Info
				seconds := model(bundle.Renditions, float64(info.FindFrames(bundle.Slice).Count())/float64(info.FrameCount), info.ComputeDecodeShare(bundle.Slice))
				*queue = append(*queue, modelledEncode{Bundle: bundle, duration: toDuration(seconds * math.Exp(0.06*random.NormFloat64()))})
			}
		}
		for index := range queues {
			queues[index] = f.advanceEncodes(WorkerID(index+1), queues[index])
		}
	}
	return missedSequences
}

func (f *fixture) advanceEncodes(id WorkerID, queue []modelledEncode) []modelledEncode {
	if len(queue) == 0 {
		return queue
	}
	e := &queue[0]
	if e.elapsed += TickInterval; e.elapsed < e.duration {
		f.heartbeats[id] = []Progress{{Bundle: e.Bundle, Fraction: float64(e.elapsed) / float64(e.duration)}}
		return queue
	}
	f.deliverResult(id, e.Bundle, e.elapsed)
	return queue[1:]
}

func TestOneChannelSufficesToLearnUnexpectedCosts(t *testing.T) {
	sumCosts := func(renditions job.RenditionSet, costs ...float64) (sum float64) {
		for rendition := range renditions.All() {
			sum += costs[rendition]
		}
		return sum
	}
	for name, model := range map[string]encoderModel{
		"equal renditions": func(r job.RenditionSet, encoded, decoded float64) float64 {
			return 0.2 + 0.03*decoded + encoded*sumCosts(r, 2.5, 2.5, 2.5)
		},
		"expensive decoding": func(r job.RenditionSet, encoded, decoded float64) float64 {
			return 0.2 + 1.8*decoded + encoded*sumCosts(r, 0.3, 0.6, 1.2)
		},
		"expensive start": func(r job.RenditionSet, encoded, decoded float64) float64 {
			return 1.5 + 0.3*decoded + encoded*sumCosts(r, 0.8, 1.5, 3)
		},
		"expensive highest rendition": func(r job.RenditionSet, encoded, decoded float64) float64 {
			return 0.2 + 0.3*decoded + encoded*sumCosts(r, 0.3, 0.6, 7)
		},
	} {
		const seedCount, learningCount, measuredCount = 5, 4, 26
		missedCount := 0
		for seed := range uint64(seedCount) {
			missed := runOneChannel(t, model, 5, learningCount+measuredCount, seed)
			missedCount += len(slices.DeleteFunc(missed, func(sequence int64) bool { return sequence < learningCount }))
		}
		assert.Less(t, float64(missedCount)/(3*seedCount*measuredCount), 0.02, name)
	}
}
