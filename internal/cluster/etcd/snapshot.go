package etcd

// A watch's snapshot may take longer to read than the store keeps a revision. So each page is read at the current
// revision while the watch already runs. A key without an event has the same value in all of those revisions,
// and the last event of any other key replaces what a page has. See journal/metadata-at-scale.md.

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	// pageKeyCount keys take a member 20 to 60 ms. A restarted server indexes its own member meanwhile, which delays each round trip.
	pageKeyCount = 10_000
	// pageDelay after each page lets a member with one core finish its other work.
	pageDelay = 5 * time.Millisecond
)

type page struct {
	entries  []kv.Entry
	revision int64
	nextKey  []byte // Nil after the last page.
}

// readPage returns the keys of prefix from start on. It retries until ctx ends.
func (s *Store) readPage(ctx context.Context, prefix string, start []byte) (page, error) {
	_, end := computePrefixRange(prefix)
	operation := buildRangeOperation(start, end)
	operation.GetRequestRange().Limit = pageKeyCount
	for {
		response, _, err := s.runOperations(ctx, "list", listTransferTime, operation)
		if err == nil {
			items := response.Responses[0].GetResponseRange()
			result := page{entries: convertEntries(items.Kvs), revision: response.Header.Revision}
			if items.More && len(items.Kvs) == 0 {
				result.nextKey = start
			} else if items.More {
				result.nextKey = append(bytes.Clone(items.Kvs[len(items.Kvs)-1].Key), 0)
			}
			return result, nil
		}
		if !monotonic.Sleep(ctx, decisionInterval) {
			return page{}, ctx.Err()
		}
	}
}

func isPageRead(request *pb.TxnRequest) bool {
	return len(request.Success) == 1 && request.Success[0].GetRequestRange().GetLimit() > 0
}

// runTransaction is KVServer.Txn, except that a page costs only its own keys. etcd would count all later keys of the range
// for each page, and apply no write meanwhile. The member's index may be outdated, which only changes the page's length.
func (i *instance) runTransaction(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !isPageRead(request) {
		return i.kv.Txn(ctx, request)
	}
	read := request.Success[0].GetRequestRange()
	end := read.RangeEnd
	if bytes.Equal(end, []byte{0}) {
		end = []byte{} // The index's notation for all later keys.
	}
	keys, err := i.server.KV().Range(ctx, read.Key, end, mvcc.RangeOptions{Limit: read.Limit + 1, FastKeysOnly: true})
	if err != nil || int64(len(keys.KVs)) <= read.Limit {
		return i.kv.Txn(ctx, request)
	}
	narrowed := buildRangeOperation(read.Key, keys.KVs[read.Limit].Key)
	narrowed.GetRequestRange().Limit = read.Limit
	response, err := i.kv.Txn(ctx, &pb.TxnRequest{Compare: request.Compare, Success: []*pb.RequestOp{narrowed}, Failure: request.Failure})
	if err == nil && response.Succeeded {
		response.Responses[0].GetResponseRange().More = true
	}
	return response, err
}

// snapshotLoad assembles a snapshot of several pages.
type snapshotLoad struct {
	cancel context.CancelFunc
	events map[string]kv.Entry // The last one of each key since the first page.
	isRead chan struct{}       // Closed once pages is complete. Only the reader uses pages until then.
	pages  []page
}

// startLoad reads the pages after first in the background.
func (s *Store) startLoad(ctx context.Context, prefix string, first page) *snapshotLoad {
	load := &snapshotLoad{events: map[string]kv.Entry{}, isRead: make(chan struct{}), pages: []page{first}}
	ctx, load.cancel = context.WithCancel(ctx)
	go func() {
		defer load.cancel()
		for current := first; current.nextKey != nil; {
			var err error
			if current, err = s.readPage(ctx, prefix, current.nextKey); err != nil {
				return
			}
			load.pages = append(load.pages, current)
			time.Sleep(pageDelay)
		}
		close(load.isRead)
	}()
	return load
}

func (l *snapshotLoad) addChange(change kv.Change) {
	for _, entry := range change.Entries {
		l.events[entry.Key] = entry
	}
}

// buildSnapshot takes the revision up to which addChange has had every change. It fails until that includes all pages.
func (l *snapshotLoad) buildSnapshot(revision int64) (_ kv.Change, isComplete bool) {
	select {
	case <-l.isRead:
	default:
		return kv.Change{}, false
	}
	if revision < l.pages[len(l.pages)-1].revision {
		return kv.Change{}, false
	}
	entries, changedKeys := make([]kv.Entry, 0, len(l.pages)*pageKeyCount+len(l.events)), slices.Sorted(maps.Keys(l.events))
	takeEvent := func() {
		if event := l.events[changedKeys[0]]; event.Revision != 0 {
			entries = append(entries, event)
		}
		changedKeys = changedKeys[1:]
	}
	for _, current := range l.pages {
		for _, entry := range current.entries {
			for len(changedKeys) > 0 && changedKeys[0] < entry.Key {
				takeEvent()
			}
			if len(changedKeys) == 0 || changedKeys[0] != entry.Key {
				entries = append(entries, entry)
			}
		}
	}
	for len(changedKeys) > 0 {
		takeEvent()
	}
	return kv.Change{Revision: revision, IsSnapshot: true, Entries: entries}, true
}
