package admission

import (
	"context"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// listingTimeout bounds the wait for a slot.
	listingTimeout = media.TargetDuration
	// maxListingCooldown bounds how long a slot stays taken after its listing, whose elapsed time includes any pause of the process.
	maxListingCooldown = listingTimeout / 2
)

// RunListing runs work whose CPU time depends on the request or on stored data, and so is unknown at the request's start.
// Requests also leave a shared read of the metadata together, after their turn at the gate. work must not wait for
// other servers. Listings take at most half a core of every coresPerRound, unless each is shorter than a round
// or longer than maxListingCooldown.
func (p *Pacer) RunListing(ctx context.Context, work func()) error {
	select {
	case p.listingSlots <- struct{}{}:
	case <-time.After(listingTimeout):
		return fmt.Errorf("%w: other lists have taken %v; ask for fewer or shorter ones", errNoCPUTime, listingTimeout)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	var elapsed time.Duration
	defer func() {
		if releaseSlot := func() { <-p.listingSlots }; elapsed > roundTime {
			time.AfterFunc(min(elapsed, maxListingCooldown), releaseSlot)
		} else {
			releaseSlot()
		}
	}()
	// The share has debts after a long listing. It gets no further ones, so that it recovers once the requests end.
	share := p.shares[classListing]
	isGuaranteed := share.Tokens() > 0
	if err := p.WaitForCore(ctx, classListing); err != nil {
		return err
	}
	start := time.Now()
	work()
	elapsed = time.Since(start)
	if p.gate.addCost(elapsed); isGuaranteed {
		share.ReserveN(time.Now(), min(int(elapsed.Microseconds()), share.Burst()))
	}
	return nil
}
