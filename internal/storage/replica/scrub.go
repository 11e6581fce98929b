package replica

import (
	"context"
	"errors"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/scrub"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// scrubInterval is the least time between the starts of two routine passes.
const scrubInterval = timing.Session / 2

// newScrubber returns the reader of the local copies, which starts with the newest and has repair replace the damaged ones.
func newScrubber(r *Replica) *scrub.Scrubber[store.Extent] {
	return scrub.New(scrub.Options[store.Extent]{
		ListUnits: r.store.ListExtents, VerifyUnit: r.scrubExtent, BytesPerSecond: r.options.RepairBytesPerSecond, Interval: scrubInterval,
	})
}

func (r *Replica) scrubExtent(ctx context.Context, extent store.Extent) (readSize int, isDamaged bool, err error) {
	damaged, err := r.store.VerifyExtent(extent)
	if errors.Is(err, store.ErrExpired) {
		return 0, false, nil
	} else if errors.Is(err, store.ErrUnreadable) {
		damaged, err = r.dropUnreadableCopies(ctx, extent)
	}
	for _, ref := range damaged {
		r.options.Logger.Error("dropped a corrupt copy", "channel", ref.Channel.String())
		r.repair.reportLoss(ref)
	}
	return extent.Size, len(damaged) > 0, err
}

// dropUnreadableCopies drops a copy only once its content is known from elsewhere, because the disk's
// error may be temporary.
func (r *Replica) dropUnreadableCopies(ctx context.Context, extent store.Extent) (dropped []object.Ref, err error) {
	for _, ref := range extent.ListObjects() {
		content, err := r.Read(ctx, ref)
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return dropped, err
		}
		content.Release()
		if r.store.DropCopy(extent, ref) {
			dropped = append(dropped, ref)
		}
	}
	return dropped, nil
}
