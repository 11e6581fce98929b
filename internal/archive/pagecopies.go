package archive

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// pageCopies holds the pages of an unfinished recording. A playlist needs all of them, so when the archive
// fails, the owner puts them into the spool, or no server could list the segments that the spool has.
type pageCopies struct {
	pages   map[uint64]*pageCopy // By checksum.
	retryAt time.Duration
}

type pageCopy struct {
	content   *recording.Page // Nil if the archive has lost it.
	isSpooled bool            // In the present outage.
}

// addPage also drops the pages that committed lacks.
func (c *pageCopies) addPage(ref recording.PageRef, content *recording.Page, committed []recording.PageRef) {
	if c.pages == nil {
		c.pages = map[uint64]*pageCopy{}
	}
	maps.DeleteFunc(c.pages, func(checksum uint64, _ *pageCopy) bool {
		return !slices.ContainsFunc(committed, func(page recording.PageRef) bool { return page.Checksum == checksum })
	})
	c.pages[ref.Checksum] = &pageCopy{content: content}
}

// needsPageCopies reports whether updatePageCopies would change anything.
func (r *recorder) needsPageCopies(state *recording.Recording) bool {
	isOutage := !r.storage.isBucketHealthy()
	return !state.IsEvidence && monotonic.Now() >= r.pageCopies.retryAt && slices.ContainsFunc(state.Pages, func(ref recording.PageRef) bool {
		page := r.pageCopies.pages[ref.Checksum]
		return ref.Checksum != 0 && (page == nil || page.isSpooled != isOutage)
	})
}

// updatePageCopies reads the pages of earlier owners, and spools the pages during an outage.
func (r *recorder) updatePageCopies(committed []recording.PageRef) (err error) {
	isOutage := !r.storage.isBucketHealthy()
	for _, ref := range committed {
		if err = r.updatePageCopy(ref, committed, isOutage); err != nil {
			r.pageCopies.retryAt = monotonic.Now() + timing.Session // Other steps continue meanwhile.
			break
		}
	}
	return err
}

func (r *recorder) updatePageCopy(ref recording.PageRef, committed []recording.PageRef, isOutage bool) error {
	if ref.Checksum == 0 {
		return nil
	}
	if r.pageCopies.pages[ref.Checksum] == nil {
		content, err := r.readPage(r.ctx, &r.item, ref)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		r.pageCopies.addPage(ref, content, committed)
	}
	page := r.pageCopies.pages[ref.Checksum]
	if isOutage && !page.isSpooled && page.content != nil {
		if _, err := r.putPage(r.ctx, &r.item, page.content); err != nil {
			return err
		}
	}
	page.isSpooled = isOutage
	return nil
}
