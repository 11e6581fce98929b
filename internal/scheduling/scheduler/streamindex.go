package scheduler

import (
	"iter"
	"math"
)

const (
	// capacityBucketsPerOctave makes the spare capacities within one bucket differ by 9%. There are 31 octaves of speeds, and 8 of slots.
	capacityBucketsPerOctave = 8
	capacityBucketCount      = 40 * capacityBucketsPerOctave
	// maxIndexVisitCount bounds the workers of one search.
	maxIndexVisitCount = 32
)

// capacityIndex orders workers by the work per second that their streams leave. Each sweep rebuilds it, so an entry may be outdated.
type capacityIndex struct {
	buckets [capacityBucketCount][]*worker
	// offset rotates the searches within a bucket, whose first workers would otherwise get all streams.
	offset int
}

func computeCapacityBucket(capacity float64) int {
	return min(max(int(capacityBucketsPerOctave*math.Log2(max(capacity/minSpeed, 1))), 0), capacityBucketCount-1)
}

func (x *capacityIndex) removeWorkers() {
	for index, bucket := range x.buckets {
		clear(bucket)
		x.buckets[index] = bucket[:0]
	}
}

func (x *capacityIndex) insertWorker(w *worker, capacity float64) {
	bucket := &x.buckets[computeCapacityBucket(capacity)]
	*bucket = append(*bucket, w)
}

// iterateWorkers yields the workers from the bucket of minCapacity upward.
func (x *capacityIndex) iterateWorkers(minCapacity float64) iter.Seq[*worker] {
	return func(yield func(*worker) bool) {
		x.offset++
		count := 0
		for _, bucket := range x.buckets[computeCapacityBucket(minCapacity):] {
			for index := range min(len(bucket), maxIndexVisitCount/4) {
				if count++; count > maxIndexVisitCount || !yield(bucket[(x.offset+index)%len(bucket)]) {
					return
				}
			}
		}
	}
}

// hasSpareCapacity reports whether a stream with the given work per second fits beside the worker's streams.
func (s *Scheduler) hasSpareCapacity(w *worker, work float64) bool {
	load := work / s.getSpeed(w)
	if load > 1 {
		load *= 2 / speedups[2]
	}
	return w.streamLoad+load <= float64(w.getUsableSlots())
}
