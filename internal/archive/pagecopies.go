package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// pageCopyLifetime is how long a former owner still offers its pages to the successor.
const pageCopyLifetime = timing.Housekeeping

// getPageCopy takes a page's checksum, and returns its encoding or nothing.
var getPageCopy = peer.Method[uint64, []byte]("/peer/v1/archive/page")

// pageCopies holds the pages of an unfinished recording. A playlist needs all of them, so when the archive
// fails, the owner puts them into the spool, or no server could list the segments that the spool has.
type pageCopies struct {
	pages   map[uint64]*pageCopy // By checksum.
	retryAt time.Duration
}

type pageCopy struct {
	content   *recording.Page // Nil if the archive has lost it.
	isSpooled bool            // In the present outage.
	release   func()          // Removes it from Service.offeredPages.
}

// addPageCopy also drops the pages that committed lacks.
func (r *recorder) addPageCopy(ref recording.PageRef, content *recording.Page, committed []recording.PageRef) {
	maps.DeleteFunc(r.pageCopies.pages, func(checksum uint64, page *pageCopy) bool {
		isSuperseded := !slices.ContainsFunc(committed, func(other recording.PageRef) bool { return other.Checksum == checksum })
		if isSuperseded {
			page.release()
		}
		return isSuperseded
	})
	page, offeredPages := &pageCopy{content: content}, &r.offeredPages
	endOffer := func() { offeredPages.CompareAndDelete(ref.Checksum, page) }
	stop := context.AfterFunc(r.ctx, func() { time.AfterFunc(pageCopyLifetime, endOffer) })
	page.release = func() {
		stop()
		endOffer()
	}
	r.pageCopies.pages[ref.Checksum] = page
	offeredPages.Store(ref.Checksum, page)
}

func (s *Service) servePageCopy(_ context.Context, checksum uint64) ([]byte, error) {
	if page, isOffered := s.offeredPages.Load(checksum); isOffered && page.(*pageCopy).content != nil {
		return wire.Append(nil, recording.MinVersion, page.(*pageCopy).content), nil
	}
	return nil, nil
}

// fetchPageCopy asks all servers, since the shard may have moved before its owner noticed the outage. It returns nil if none has the page.
func (s *Service) fetchPageCopy(ctx context.Context, checksum uint64) *recording.Page {
	ctx, cancel := context.WithTimeout(ctx, timing.Failure)
	defer cancel()
	view, _ := s.options.Membership.GetView()
	var found atomic.Pointer[recording.Page]
	var group sync.WaitGroup
	for _, server := range view.Servers {
		group.Go(func() {
			data, _ := getPageCopy.Call(ctx, s.options.PeerClient, server.PeerURL, checksum) // Another server may have it.
			if page := new(recording.Page); object.ComputeChecksum(data) == checksum && wire.Decode(data, wire.LatestVersion, page) == nil {
				found.Store(page)
				cancel()
			}
		})
	}
	group.Wait()
	return found.Load()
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
			if content = r.fetchPageCopy(r.ctx, ref.Checksum); content == nil {
				return err
			}
		}
		r.addPageCopy(ref, content, committed)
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
