package etcd

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

const (
	progressInterval = 150 * time.Millisecond
	// A watch leaves a member after this many intervals without progress. The limit grows while no
	// member makes progress, since the cause may be a large backlog.
	minStalledCount = 3
	maxStalledCount = 20
	// maxSkippedCount is the number of consecutive intervals for which the local member's applied
	// revision replaces a progress request. Those requests were an eighth of an idle server's CPU time.
	maxSkippedCount = 9
)

var (
	errCompacted = errors.New("watched revision has been compacted")
	errStalled   = errors.New("member makes no progress")
)

// watcher is the state of one Watch call.
type watcher struct {
	store    *Store
	prefix   string
	apply    func(kv.Change)
	revision int64 // Every change up to this revision has been applied; 0 before a snapshot.
	// appliedRevision is that of the last Change. Only it filters duplicates, so that a progress
	// response can never suppress an event.
	appliedRevision int64
	stalledLimit    int
	load            *snapshotLoad // Gets the changes instead of apply, until its snapshot is complete.
}

// Watch implements kv.Store.
func (s *Store) Watch(ctx context.Context, prefix string, apply func(kv.Change)) {
	w := &watcher{store: s, prefix: prefix, apply: apply, stalledLimit: minStalledCount}
	var previous *endpoint
	for ctx.Err() == nil {
		if w.revision == 0 {
			w.startSnapshot(ctx)
			continue
		}
		endpoints := s.rankEndpoints(true)
		if endpoints[0] == previous {
			endpoints = append(endpoints[1:], previous)
		}
		previous = endpoints[0]
		switch err := w.follow(ctx, previous); {
		case errors.Is(err, errCompacted):
			w.revision = 0
		case errors.Is(err, errStalled):
			w.stalledLimit = min(w.stalledLimit+1, maxStalledCount)
			previous.penalize()
		default:
			time.Sleep(decisionInterval)
		}
	}
}

// startSnapshot applies a snapshot of one page, and leaves a longer one to follow.
func (w *watcher) startSnapshot(ctx context.Context) {
	if w.load != nil {
		w.load.cancel()
		w.load = nil
	}
	start, _ := computePrefixRange(w.prefix)
	first, err := w.store.readPage(ctx, w.prefix, start)
	if err != nil {
		return
	}
	if w.revision, w.appliedRevision = first.revision, first.revision; first.nextKey == nil {
		w.apply(kv.Change{Revision: first.revision, IsSnapshot: true, Entries: first.entries})
	} else {
		w.load = w.store.startLoad(ctx, w.prefix, first)
	}
}

// follow applies the changes from one member until it fails or stalls. A member stalls if it does
// not answer, or stays behind a revision that this server has already learned from a call.
func (w *watcher) follow(ctx context.Context, e *endpoint) error {
	ctx, cancel := context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	defer cancel(nil)
	responses, progressRequests := make(chan *pb.WatchResponse), make(chan struct{}, 1)
	// Starting at the applied revision, not after it, lets an idle member answer progress requests.
	start, end := computePrefixRange(w.prefix)
	request := &pb.WatchCreateRequest{Key: start, RangeEnd: end, StartRevision: w.revision}
	go func() { cancel(streamWatch(ctx, e, request, progressRequests, responses)) }()
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	var (
		streamGeneration *generation // Nil until the member has created the watch.
		stalledCount     int
		skippedCount     int
		expectedRevision int64
	)
	for {
		select {
		case response := <-responses:
			before := w.revision
			var err error
			if response.Created { // A stream ends with its member's run, so it cannot outlast a recovery.
				_, streamGeneration, err = w.store.runOperations(ctx, "get", 0, buildRangeOperation([]byte(latestRecoveryKey), nil))
			} else if streamGeneration != nil {
				err = w.store.history.recordRevision(streamGeneration, response.Header.Revision)
			}
			if err != nil {
				return err
			}
			if err := w.applyResponse(response); err != nil {
				return err
			}
			if !response.Created && (w.revision > before || response.Header.Revision >= expectedRevision) {
				stalledCount, w.stalledLimit = 0, minStalledCount
			}
		case <-ticker.C:
			isCreated := streamGeneration != nil
			if isCreated && w.load == nil && stalledCount == 0 && skippedCount < maxSkippedCount && e.hasAppliedLocally(expectedRevision) {
				skippedCount, expectedRevision = skippedCount+1, w.store.revision.Load()
				continue
			}
			skippedCount = 0
			if stalledCount++; stalledCount > w.stalledLimit {
				return errStalled
			}
			expectedRevision = w.store.revision.Load()
			if !isCreated {
				// etcd holds back events until it has confirmed the creation, but not progress
				// responses. One that overtook them would make this watch skip those events.
				continue
			}
			notify.Send(progressRequests)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// hasAppliedLocally reports whether the member is in this process and has applied revision.
func (e *endpoint) hasAppliedLocally(revision int64) bool {
	if e.local == nil {
		return false
	}
	i := e.local.instance.Load()
	return i != nil && i.observation.Load().revision >= revision
}

// streamWatch relays one watch stream until it fails or ctx ends.
func streamWatch(ctx context.Context, e *endpoint, request *pb.WatchCreateRequest, progressRequests <-chan struct{}, responses chan<- *pb.WatchResponse) error {
	stream, err := pb.NewWatchClient(e.connection).Watch(ctx)
	if err != nil {
		return err
	}
	go func() { // Recv reports the failure of a Send.
		message := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
		for stream.Send(message) == nil {
			message = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
			select {
			case <-progressRequests:
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case responses <- response:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// applyResponse applies one Change per revision. etcd never splits a revision across responses.
func (w *watcher) applyResponse(response *pb.WatchResponse) error {
	switch {
	case response.CompactRevision != 0:
		return errCompacted
	case response.Canceled:
		return fmt.Errorf("member canceled the watch: %s", response.CancelReason)
	case !response.Created && len(response.Events) == 0: // All earlier events have been delivered.
		w.revision = max(w.revision, response.Header.Revision)
	}
	for events := response.Events; len(events) > 0; {
		change := kv.Change{Revision: events[0].Kv.ModRevision}
		for ; len(events) > 0 && events[0].Kv.ModRevision == change.Revision; events = events[1:] {
			entry := convertEntry(events[0].Kv)
			if events[0].Type == mvccpb.Event_DELETE {
				entry.Revision = 0
			}
			change.Entries = append(change.Entries, entry)
		}
		if change.Revision <= w.appliedRevision {
			continue
		}
		if w.revision, w.appliedRevision = change.Revision, change.Revision; w.load != nil {
			w.load.addChange(change)
		} else {
			w.apply(change)
		}
	}
	if w.load != nil {
		if snapshot, isComplete := w.load.buildSnapshot(w.revision); isComplete {
			w.load = nil
			w.apply(snapshot)
		}
	}
	return nil
}
