package ingest

import (
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	// maxChannelUploads leaves room for a retry beside attempts whose connections have broken unnoticed.
	maxChannelUploads = 4
	// maxWastedDuration is the burst of wasted bytes that a channel may cause, as time at media.MaxBitrate.
	maxWastedDuration = 3 * media.TargetDuration
)

var (
	errTooManyUploads = newStatusError(http.StatusTooManyRequests,
		"channel has %d uploads in progress on this server; send one segment at a time", maxChannelUploads)
	errTooManyRetries = newStatusError(http.StatusTooManyRequests,
		"channel sends too many segments that are duplicates, out of order or faster than real time; wait for Retry-After")
)

// uploadQuotas bounds what one channel's numbered segments take from this server. The owner paces the
// segments that it saves, but it refuses the others only after they are stored: those bytes are wasted.
type uploadQuotas struct {
	mutex    sync.Mutex
	channels map[channel.ID]*uploadQuota
}

type uploadQuota struct {
	uploadCount int
	// wastedUntil is when a publisher at media.MaxBitrate would have sent the wasted bytes.
	wastedUntil time.Duration
}

// beginUpload must be followed by endUpload if it succeeds.
func (q *uploadQuotas) beginUpload(id channel.ID) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	quota := q.getQuota(id)
	switch {
	case quota.uploadCount >= maxChannelUploads:
		return errTooManyUploads
	case quota.wastedUntil > monotonic.Now()+maxWastedDuration:
		return errTooManyRetries
	}
	quota.uploadCount++
	return nil
}

func (q *uploadQuotas) endUpload(id channel.ID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.channels[id].uploadCount--
	q.deleteIfUnused(id)
}

// recordWaste counts size bytes that were stored but added no segment.
func (q *uploadQuotas) recordWaste(id channel.ID, size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	quota, now := q.getQuota(id), monotonic.Now()
	quota.wastedUntil = max(quota.wastedUntil, now) + time.Duration(size)*8*time.Second/media.MaxBitrate
	time.AfterFunc(quota.wastedUntil-now, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.deleteIfUnused(id)
	})
}

func (q *uploadQuotas) getQuota(id channel.ID) *uploadQuota {
	if q.channels[id] == nil {
		q.channels[id] = &uploadQuota{wastedUntil: monotonic.Now()}
	}
	return q.channels[id]
}

func (q *uploadQuotas) deleteIfUnused(id channel.ID) {
	if quota := q.channels[id]; quota != nil && quota.uploadCount == 0 && quota.wastedUntil <= monotonic.Now() {
		delete(q.channels, id)
	}
}
