package scheduler

import (
	"container/list"
	"iter"
	"math"
	"math/bits"
)

const (
	bucketCount = 1024
	// bucketsPerOctave makes the speeds within one bucket differ by about 2%.
	bucketsPerOctave = 32
	// minSpeed and maxSpeed, in work per second, bound every estimate.
	minSpeed = 1 << 10
	maxSpeed = 1 << 41
	// leavingBucket holds the workers under notice. It sorts before every speed.
	leavingBucket = 0
	// probeBucket holds the workers whose speed is unknown or stale. It sorts after every speed.
	probeBucket = bucketCount - 1
)

func computeBucket(speed float64) int {
	return 1 + int(bucketsPerOctave*math.Log2(min(max(speed, minSpeed), maxSpeed)/minSpeed))
}

// speedIndex orders the available workers by speed, with constant-time updates.
type speedIndex struct {
	buckets     [bucketCount]list.List
	occupied    [bucketCount / 64]uint64
	workerCount int
	// slowCount is the part of workerCount with worker.isSlow.
	slowCount int
}

func (x *speedIndex) insertWorker(w *worker, bucket int) {
	w.indexBucket, w.indexElement = bucket, x.buckets[bucket].PushBack(w)
	x.occupied[bucket/64] |= 1 << (bucket % 64)
	if x.workerCount++; w.isSlow {
		x.slowCount++
	}
}

func (x *speedIndex) removeWorker(w *worker) {
	if w.indexElement == nil {
		return
	}
	x.buckets[w.indexBucket].Remove(w.indexElement)
	if x.buckets[w.indexBucket].Len() == 0 {
		x.occupied[w.indexBucket/64] &^= 1 << (w.indexBucket % 64)
	}
	w.indexElement = nil
	if x.workerCount--; w.isSlow {
		x.slowCount--
	}
}

// findFirstWorker returns the first worker of iterateDownward, or nil.
func (x *speedIndex) findFirstWorker(firstBucket int) *worker {
	for w := range x.iterateDownward(firstBucket) {
		return w
	}
	return nil
}

// iterateDownward yields the workers of firstBucket and below, fastest first, and then those above it.
func (x *speedIndex) iterateDownward(firstBucket int) iter.Seq[*worker] {
	return func(yield func(*worker) bool) {
		for _, isAbove := range [...]bool{false, true} {
			for word := len(x.occupied) - 1; word >= 0; word-- {
				for set := x.occupied[word]; set != 0; set &^= 1 << (bits.Len64(set) - 1) {
					if bucket := word*64 + bits.Len64(set) - 1; bucket > firstBucket == isAbove && !x.yieldBucket(bucket, yield) {
						return
					}
				}
			}
		}
	}
}

func (x *speedIndex) yieldBucket(bucket int, yield func(*worker) bool) bool {
	for element := x.buckets[bucket].Front(); element != nil; element = element.Next() {
		if !yield(element.Value.(*worker)) {
			return false
		}
	}
	return true
}

// availabilityHeap implements heap.Interface over the busy workers, by availableAt.
type availabilityHeap []*worker

func (h availabilityHeap) Len() int           { return len(h) }
func (h availabilityHeap) Less(i, j int) bool { return h[i].availableAt < h[j].availableAt }

func (h availabilityHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *availabilityHeap) Push(value any) {
	w := value.(*worker)
	w.heapIndex = len(*h)
	*h = append(*h, w)
}

func (h *availabilityHeap) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	w.heapIndex = -1
	return w
}
