package etcd

// A recovery from a log that lacks commits sets the revision back, and its successors repeat revisions.
// What a running process has derived from the lost commits is then wrong, and its watches would skip the
// new ones. Every recovery therefore appends a record to the log, and every call is conditional on the
// newest record that its process knows. See journal/bugs/revisions-after-recovery.md.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

const (
	recoveryPrefix    = "recoveries/"        // Followed by a random ID. The key's revision is the first of that recovery.
	latestRecoveryKey = kv.LatestRecoveryKey // Holds the newest of those keys.
)

// ErrCommitsLost is wrapped, beside kv.ErrUnavailable, by every call once a recovery has dropped a commit that this Store had seen.
var ErrCommitsLost = errors.New("a recovery of the metadata store has dropped commits that this server had seen")

// encodeRecoveryRecord returns the data of the log entry that records a new recovery.
func encodeRecoveryRecord() []byte {
	key := recoveryPrefix + rand.Text()
	puts := convertTransaction(kv.Transaction{Puts: []kv.Entry{{Key: key}, {Key: latestRecoveryKey, Value: []byte(key)}}})
	data, _ := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{}, Txn: puts.GetRequestTxn()}) // No field can fail.
	return data
}

// isRecoveryRecord relies on the request ID, which etcd gives to every transaction that it proposes.
func isRecoveryRecord(entry *raftpb.Entry) bool {
	var request pb.InternalRaftRequest
	return entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.Data, &request) == nil && request.Txn != nil && request.GetHeader().GetID() == 0
}

// generation is the range of revisions between two recoveries.
type generation struct {
	key          string // Of the record that begins it; empty before the first.
	seenRevision int64  // The highest that a call or a watch has returned.
	endRevision  int64  // The first revision that it lacks; 0 until a later recovery is known.
}

func (g *generation) buildCondition() *pb.Compare {
	condition := &pb.Compare{Key: []byte(latestRecoveryKey), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(g.key)}}
	if g.key == "" { // No comparison of values holds for an absent key.
		condition.Target, condition.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{}
	}
	return condition
}

// history detects that the store no longer holds a revision that this process has seen.
type history struct {
	onLoss func(error) // Optional.

	mutex   sync.Mutex // Also guards the revisions of every generation.
	current *generation
	loss    error
}

func (h *history) getGeneration() (*generation, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.current, h.loss
}

// recordRevision must succeed before the process uses what it has read at revision.
func (h *history) recordRevision(g *generation, revision int64) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	g.seenRevision = max(g.seenRevision, revision)
	h.detectLossLocked(g)
	return h.loss
}

// endGeneration takes the records of all recoveries, from a call whose condition on g has failed.
func (h *history) endGeneration(g *generation, records []*mvccpb.KeyValue) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if g != h.current {
		return
	}
	slices.SortFunc(records, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	g.endRevision, h.current = 1, &generation{} // The store may descend from an earlier generation, or from none.
	previousKey := ""
	for _, record := range records {
		if previousKey == g.key {
			g.endRevision = record.ModRevision
		}
		previousKey = string(record.Key)
	}
	h.current.key = previousKey
	h.current.seenRevision = g.seenRevision
	h.detectLossLocked(g)
}

func (h *history) detectLossLocked(g *generation) {
	if h.loss != nil || g.endRevision == 0 || g.seenRevision < g.endRevision {
		return
	}
	h.loss = fmt.Errorf("%w: %w: revisions %d to %d", kv.ErrUnavailable, ErrCommitsLost, g.endRevision, g.seenRevision)
	if h.onLoss != nil {
		h.onLoss(h.loss)
	}
}

// runOperations evaluates operations at one revision, unless the store has lost what this process has seen.
func (s *Store) runOperations(ctx context.Context, method string, transferTime time.Duration, operations ...*pb.RequestOp) (*pb.TxnResponse, *generation, error) {
	for {
		g, err := s.history.getGeneration()
		if err != nil {
			return nil, nil, err
		}
		request := &pb.TxnRequest{Compare: []*pb.Compare{g.buildCondition()}, Success: operations, Failure: []*pb.RequestOp{buildRangeOperation(computePrefixRange(recoveryPrefix))}}
		response, err := callHedged(ctx, s, method, transferTime, func(ctx context.Context, e *endpoint) (*pb.TxnResponse, error) {
			return e.runTransaction(ctx, request)
		})
		if err != nil {
			return nil, nil, err
		}
		if response.Succeeded {
			s.revision.Store(response.Header.Revision)
			return response, g, s.history.recordRevision(g, response.Header.Revision)
		}
		s.history.endGeneration(g, response.Responses[0].GetResponseRange().Kvs)
	}
}
