package sim

import (
	"container/heap"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// baseline is a conventional work queue: a free slot takes the first job, whatever its speed. All
// three variants drop closed jobs, cancel their attempts and heed preemption notices.
type baseline struct {
	name          string
	tuning        BaselineTuning
	slotPixelRate float64

	jobs         map[job.ID]*baselineJob
	queue        baselineQueue
	arrivalCount int
	queuedPixels float64
	// assignments holds the attempts of PolicyFIFO, in the order in which their visibility timeouts end.
	assignments []baselineAssignment

	workersByID map[scheduler.WorkerID]*baselineWorker
	workers     []*baselineWorker
	freeSlots   []*baselineWorker // One element per free slot, longest idle first.
	slotCount   int
	actions     []scheduler.Action
}

type baselineJob struct {
	job.Job
	key      [3]int64 // The queue's order.
	pixels   float64
	worker   *baselineWorker // Of the newest attempt.
	isQueued bool
}

type baselineWorker struct {
	scheduler.Worker
	jobs    []*baselineJob
	heardAt time.Duration
	isGone  bool
}

type baselineAssignment struct {
	job       *baselineJob
	expiresAt time.Duration
}

func newBaseline(name string, tuning BaselineTuning, slotPixelRate float64) *baseline {
	return &baseline{
		name: name, tuning: tuning, slotPixelRate: slotPixelRate,
		jobs: map[job.ID]*baselineJob{}, workersByID: map[scheduler.WorkerID]*baselineWorker{},
	}
}

// selectJobs sheds a share of the pixels that grows with the backlog, in the product's order.
// rankShare is near 0 for the most popular channel and near 1 for the least popular.
func (b *baseline) selectJobs(rankShare float64, info media.SegmentInfo, outputs []media.Output) int {
	if b.name != PolicyPriority {
		return len(outputs)
	}
	backlog := b.queuedPixels / (float64(max(1, b.slotCount)) * b.slotPixelRate)
	shedShare := (backlog - b.tuning.MinBacklog.Seconds()) / (b.tuning.MaxBacklog - b.tuning.MinBacklog).Seconds()
	var shedPixels float64
	for _, output := range outputs[1:] {
		shedPixels += shedShare * float64(output.CountPixels(info.FrameCount))
	}
	count := len(outputs)
	for ; count > 1; count-- {
		pixels := float64(outputs[count-1].CountPixels(info.FrameCount))
		if shedPixels < (1-rankShare)*pixels {
			break
		}
		shedPixels -= pixels
	}
	return count
}

func (b *baseline) AddJob(_ time.Duration, added job.Job) {
	b.arrivalCount++
	j := &baselineJob{Job: added, pixels: float64(added.Output.CountPixels(added.Info.FrameCount))}
	j.key[2] = int64(b.arrivalCount)
	if b.name != PolicyFIFO {
		j.key[1] = int64(j.Deadline)
	}
	if b.name == PolicyPriority {
		j.key[0] = int64(j.ID.Rendition)
	}
	b.jobs[j.ID] = j
	b.enqueueJob(j)
}

func (b *baseline) enqueueJob(j *baselineJob) {
	if b.jobs[j.ID] == j && !j.isQueued {
		j.isQueued = true
		b.queuedPixels += j.pixels
		heap.Push(&b.queue, j)
	}
}

// dequeueJob leaves the job in the heap, where TakeActions skips it.
func (b *baseline) dequeueJob(j *baselineJob) {
	if j.isQueued {
		j.isQueued = false
		b.queuedPixels -= j.pixels
	}
}

func (b *baseline) CloseJob(_ time.Duration, id job.ID) {
	if j := b.jobs[id]; j != nil {
		delete(b.jobs, id)
		b.dequeueJob(j)
		if j.worker != nil && b.freeSlot(j.worker, id) {
			b.actions = append(b.actions, scheduler.Action{Kind: scheduler.ActionCancel, Worker: j.worker.ID, Bundle: job.NewBundle(id)})
		}
	}
}

// freeSlot reports whether the job held a slot of the worker.
func (b *baseline) freeSlot(w *baselineWorker, id job.ID) bool {
	index := slices.IndexFunc(w.jobs, func(j *baselineJob) bool { return j.ID == id })
	if index >= 0 {
		w.jobs = slices.Delete(w.jobs, index, index+1)
		b.freeSlots = append(b.freeSlots, w)
	}
	return index >= 0
}

func (b *baseline) AddWorker(now time.Duration, hello scheduler.Worker) {
	w := &baselineWorker{Worker: hello, heardAt: now}
	b.workersByID[w.ID], b.workers = w, append(b.workers, w)
	b.slotCount += w.Slots
	b.freeSlots = append(b.freeSlots, slices.Repeat([]*baselineWorker{w}, w.Slots)...)
}

func (b *baseline) retireWorker(w *baselineWorker) {
	if !w.isGone {
		w.isGone = true
		b.slotCount -= w.Slots
	}
}

// expireLeases ends a worker. PolicyFIFO has no leases: its jobs return with their visibility timeout.
func (b *baseline) expireLeases(w *baselineWorker) {
	b.retireWorker(w)
	for _, j := range w.jobs {
		if b.name != PolicyFIFO {
			b.enqueueJob(j)
		}
	}
	w.jobs = nil
}

func (b *baseline) RemoveWorker(_ time.Duration, id scheduler.WorkerID) {
	if w := b.workersByID[id]; w != nil {
		b.expireLeases(w)
		delete(b.workersByID, id)
	}
}

func (b *baseline) NotifyPreemption(_ time.Duration, id scheduler.WorkerID, _ time.Duration) {
	if w := b.workersByID[id]; w != nil {
		b.retireWorker(w)
	}
}

func (b *baseline) RecordHeartbeat(now time.Duration, id scheduler.WorkerID, _ []scheduler.Progress) {
	if w := b.workersByID[id]; w != nil && now-w.heardAt > scheduler.DefaultLeaseDuration {
		b.expireLeases(w)
		b.AddWorker(now, w.Worker)
	} else if w != nil {
		w.heardAt = now
	}
}

func (b *baseline) FinishEncode(_ time.Duration, workerID scheduler.WorkerID, bundle job.Bundle, _ time.Duration) {
	if w := b.workersByID[workerID]; w != nil {
		b.freeSlot(w, bundle.GetJob(bundle.Renditions.GetFirst()))
	}
}

// RecordDelivery gets only bundles of one whole job, which need no completion.
func (b *baseline) RecordDelivery(now time.Duration, _ scheduler.WorkerID, bundle job.Bundle, _ time.Duration) []scheduler.Completion {
	b.CloseJob(now, bundle.GetJob(bundle.Renditions.GetFirst()))
	return nil
}

func (b *baseline) HasSegment(job.SegmentID) bool { return true }

func (b *baseline) Tick(now time.Duration) {
	for len(b.assignments) > 0 && b.assignments[0].expiresAt <= now {
		b.enqueueJob(b.assignments[0].job)
		b.assignments = b.assignments[1:]
	}
	if now%(5*scheduler.TickInterval) == 0 {
		b.workers = slices.DeleteFunc(b.workers, func(w *baselineWorker) bool {
			hasExpired := now-w.heardAt > scheduler.DefaultLeaseDuration
			if hasExpired {
				b.expireLeases(w)
			}
			return hasExpired
		})
	}
}

func (b *baseline) TakeActions(now time.Duration) []scheduler.Action {
	for len(b.queue) > 0 && len(b.freeSlots) > 0 {
		w := b.freeSlots[0]
		if w.isGone {
			b.freeSlots = b.freeSlots[1:]
		} else if j := heap.Pop(&b.queue).(*baselineJob); j.isQueued {
			b.dequeueJob(j)
			b.freeSlots, j.worker, w.jobs = b.freeSlots[1:], w, append(w.jobs, j)
			b.actions = append(b.actions, scheduler.Action{Kind: scheduler.ActionAssign, Worker: w.ID, Bundle: job.NewBundle(j.ID), Jobs: []*job.Job{&j.Job}, Threads: 1})
			if b.name == PolicyFIFO {
				b.assignments = append(b.assignments, baselineAssignment{j, now + b.tuning.VisibilityTimeout})
			}
		}
	}
	actions := b.actions
	b.actions = nil
	return actions
}

// baselineQueue implements heap.Interface.
type baselineQueue []*baselineJob

func (q baselineQueue) Len() int           { return len(q) }
func (q baselineQueue) Less(i, j int) bool { return slices.Compare(q[i].key[:], q[j].key[:]) < 0 }
func (q baselineQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *baselineQueue) Push(value any)    { *q = append(*q, value.(*baselineJob)) }

func (q *baselineQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
