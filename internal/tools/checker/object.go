package checker

import (
	"hash/maphash"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// minAvailability is how long after the first response that lists it an object is certainly not yet expired: the
// shortest window that a playlist may have. Objects outlast their entries by 45 s, which covers a slow response.
const minAvailability = minWindowLength * 4 * time.Second

// object summarizes the fetches of one path.
type object struct {
	firstSeenAt time.Duration
	isRead      bool
	hash        uint64
	crc         uint32
	size        int
	claim       history.Claim
	failure     *fetchFailure
}

type fetchFailure struct {
	// denial is the first fetch that was answered with 404 or 410, which does not ask for a retry.
	denial *history.ObjectFetch
	// Healthy servers failed fetches in other ways from firstEnd to latestStart.
	firstEnd, latestStart time.Duration
}

func (ch *channel) addFetch(fetch *history.ObjectFetch) {
	ch.stripe.coverage.FetchCount++
	pathHash := maphash.String(ch.checker.seed, fetch.Path)
	o := ch.objects[pathHash]
	if o == nil {
		o = &object{firstSeenAt: fetch.End}
		ch.objects[pathHash] = o
	}
	switch {
	case fetch.Status != 200:
		ch.addFetchFailure(o, *fetch)
	case !o.isRead:
		o.isRead, o.hash, o.crc, o.size, o.claim = true, fetch.Hash, fetch.CRC, fetch.Size, fetch.Claim
	case o.hash != fetch.Hash || o.size != fetch.Size:
		ch.checker.violations.add(objectChanged, location{channel: ch.name}, fetch.End,
			"%s served %s with %d bytes and hash %x; earlier it had %d bytes and hash %x", fetch.Server, fetch.Path, fetch.Size, fetch.Hash, o.size, o.hash)
	}
}

func (ch *channel) addFetchFailure(o *object, fetch history.ObjectFetch) {
	if o.failure == nil {
		o.failure = &fetchFailure{firstEnd: endOfRun}
	}
	if fetch.Status == 404 || fetch.Status == 410 {
		if o.failure.denial == nil {
			o.failure.denial = &fetch
		}
	} else if ch.checker.faults.getFaults().isHealthy(fetch.Server, fetch.Start, fetch.End) {
		o.failure.firstEnd, o.failure.latestStart = min(o.failure.firstEnd, fetch.End), max(o.failure.latestStart, fetch.Start)
	}
}

func (ch *channel) checkObjects(s *segment) {
	for index := range s.entries {
		o := ch.objects[s.entries[index].pathHash]
		if o == nil || s.entries[index].state != history.Published && !s.hasVariantParts {
			continue
		}
		if o.failure != nil {
			ch.checkAvailability(s, index, o, s.entries[index].listedAt)
		}
		if o.isRead && (index == sourceIndex || !s.hasVariantParts) {
			ch.stripe.coverage.ObjectCount++
			ch.checkContent(s, index, o)
		}
	}
}

func (ch *channel) checkAvailability(s *segment, index int, o *object, listedAt time.Duration) {
	if denial := o.failure.denial; denial != nil && denial.End < listedAt+minAvailability {
		ch.reportViolation(objectMissing, index, s.sequence, denial.End,
			"%s answered %d for %s, which was listed at %v", denial.Server, denial.Status, denial.Path, listedAt)
	} else if !o.isRead && o.failure.latestStart-o.failure.firstEnd > promiseLimit {
		ch.reportViolation(objectUnread, index, s.sequence, o.failure.latestStart,
			"healthy servers failed every fetch from %v to %v", o.failure.firstEnd, o.failure.latestStart)
	}
}

func (ch *channel) checkContent(s *segment, index int, o *object) {
	u := s.upload
	if index == sourceIndex {
		if o.hash != u.hash || o.size != u.size {
			ch.reportViolation(sourceBytes, index, s.sequence, o.firstSeenAt,
				"the object has %d bytes and hash %x; %s had %d bytes and hash %x", o.size, o.hash, s.describeUpload(), u.size, u.hash)
		}
		return
	}
	rendition := ch.checker.options.Ladder[index-1]
	expected := history.Claim{SourceHash: u.hash, Width: rendition.Width, Height: rendition.Height, Salt: o.claim.Salt}
	if rendition.Width == 0 {
		expected.Width, expected.Height = o.claim.Width, o.claim.Height
	}
	if o.size == 0 || o.hash == u.hash || (o.claim != history.Claim{} && o.claim != expected) {
		ch.reportViolation(objectWrong, index, s.sequence, o.firstSeenAt,
			"the object has %d bytes and hash %x, and claims %dx%d from source %x; expected %dx%d from source %x",
			o.size, o.hash, o.claim.Width, o.claim.Height, o.claim.SourceHash, expected.Width, expected.Height, u.hash)
	}
}
