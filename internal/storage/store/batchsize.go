package store

import "time"

const (
	minBatchSize, maxBatchSize = 256 << 10, 16 << 20
	// A batch may take maxBatchTime, or fixedTimeFactor times as long as the smallest one.
	maxBatchTime    = 40 * time.Millisecond
	fixedTimeFactor = 3
	// maxSizeFactor bounds the limit that a fast batch supports, as a multiple of its size. A rate limit or
	// a drive's cache lets a small batch pass at once, which says nothing about a large one.
	maxSizeFactor = 2
)

// batchSizer keeps batches short on a slow disk. The etcd member usually shares the disk, and each
// of its syncs waits for a batch; long ones cost the cluster its quorum (journal/overload.md).
//
// A long batch may also be due to a slow sync, which smaller batches would only pay more often. So
// the next one is a probe of the smallest size, whose time is taken as the fixed cost.
type batchSizer struct {
	limit     int // Bytes.
	fixedTime time.Duration
	isProbing bool
}

// getLimit bounds the bytes of the next batch, unless that has only one object.
func (s *batchSizer) getLimit() int {
	if s.isProbing {
		return minBatchSize
	}
	return s.limit
}

func (s *batchSizer) addBatch(size int, duration time.Duration) {
	allowedTime := max(maxBatchTime, fixedTimeFactor*s.fixedTime)
	fittingSize := int(min(float64(size)*allowedTime.Seconds()/max(duration, time.Microsecond).Seconds(), maxBatchSize))
	switch {
	case s.isProbing:
		s.fixedTime, s.isProbing = duration, false
	case duration > allowedTime:
		s.limit, s.isProbing = max(fittingSize, minBatchSize), true
	default:
		s.limit, s.fixedTime = max(min(fittingSize, maxSizeFactor*size), s.limit), min(s.fixedTime, duration)
	}
}
