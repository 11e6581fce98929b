package server

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// diskCapacity is the disk space by which a server admits the channels of its shards.
type diskCapacity struct {
	// storageTime spans the periods in which expiry has made room on a full disk.
	storageTime                time.Duration
	peakBytes                  int64
	fullUntil, lacksSpaceUntil time.Duration
}

// addSample returns the store's capacity. While other disks take the writes of this full one, it is the former
// capacity, so that one full disk stops no more starts than a failed server does.
func (c *diskCapacity) addSample(now time.Duration, status replica.Status, availableBytes int64) int64 {
	capacityBytes := status.DiskBytes + availableBytes
	c.peakBytes = max(c.peakBytes, capacityBytes)
	if status.Full || availableBytes == 0 { // The open and spare files may last for a while.
		c.fullUntil = now + c.storageTime
	}
	if status.LacksSpace {
		c.lacksSpaceUntil = now + c.storageTime
	}
	if now < c.fullUntil && now >= c.lacksSpaceUntil {
		return c.peakBytes
	}
	return capacityBytes
}
