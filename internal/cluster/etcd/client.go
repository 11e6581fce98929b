package etcd

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	listTransferTime    = timing.Heartbeat
	transferTimePerByte = 100 * time.Nanosecond // A pessimistic 10 MB/s.
	maxCommitSize       = maxRequestSize - 1024 // runOperations adds a condition, and etcd a header.
)

// Get implements kv.Store.
func (s *Store) Get(ctx context.Context, key string) (kv.Entry, int64, error) {
	response, _, err := s.runOperations(ctx, "get", 0, buildRangeOperation([]byte(key), nil))
	if err != nil {
		return kv.Entry{}, 0, err
	}
	return convertSingleEntry(key, response.Responses[0].GetResponseRange()), response.Header.Revision, nil
}

// List implements kv.Store.
func (s *Store) List(ctx context.Context, prefix string) ([]kv.Entry, int64, error) {
	response, _, err := s.runOperations(ctx, "list", listTransferTime, buildRangeOperation(computePrefixRange(prefix)))
	if err != nil {
		return nil, 0, err
	}
	return convertEntries(response.Responses[0].GetResponseRange().Kvs), response.Header.Revision, nil
}

func buildRangeOperation(start, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: start, RangeEnd: end}}}
}

// Commit implements kv.Store. A hedged duplicate may be applied even after Commit has returned, so
// every write needs a condition that the write itself falsifies.
func (s *Store) Commit(ctx context.Context, transactions ...kv.Transaction) ([]kv.Result, int64, error) {
	// etcd would answer an empty request from one member's state; an empty nested one goes through Raft.
	request := &pb.TxnRequest{}
	for _, transaction := range transactions {
		request.Success = append(request.Success, convertTransaction(transaction))
	}
	if len(transactions) == 0 {
		request.Success = append(request.Success, convertTransaction(kv.Transaction{}))
	}
	size := proto.Size(request)
	if size > maxCommitSize {
		return nil, 0, fmt.Errorf("metadata commit has %d bytes, limit is %d", size, maxCommitSize)
	}
	response, _, err := s.runOperations(ctx, "commit", (time.Duration(size) * transferTimePerByte).Truncate(10*time.Millisecond), request.Success...)
	if err != nil {
		return nil, 0, err
	}
	results := make([]kv.Result, len(transactions))
	for index, transaction := range transactions {
		nested := response.Responses[index].GetResponseTxn()
		if results[index].Succeeded = nested.Succeeded; nested.Succeeded {
			continue
		}
		for conditionIndex, condition := range transaction.Conditions {
			actual := convertSingleEntry(condition.Key, nested.Responses[conditionIndex].GetResponseRange())
			results[index].Actual = append(results[index].Actual, actual)
		}
	}
	return results, response.Header.Revision, nil
}

// convertTransaction copies the values, because a hedged attempt may outlive the call.
func convertTransaction(transaction kv.Transaction) *pb.RequestOp {
	request := &pb.TxnRequest{}
	for _, condition := range transaction.Conditions {
		key := []byte(condition.Key)
		request.Compare = append(request.Compare, &pb.Compare{
			Key: key, Target: pb.Compare_MOD, Result: pb.Compare_EQUAL, TargetUnion: &pb.Compare_ModRevision{ModRevision: condition.Revision},
		})
		request.Failure = append(request.Failure, buildRangeOperation(key, nil))
	}
	for _, keys := range transaction.Deletes {
		deletion := &pb.DeleteRangeRequest{Key: []byte(keys.Start)}
		if keys.End != "" {
			deletion.RangeEnd = []byte(keys.End)
		}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}})
	}
	for _, entry := range transaction.Puts {
		put := &pb.PutRequest{Key: []byte(entry.Key), Value: bytes.Clone(entry.Value)}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

func computePrefixRange(prefix string) (start, end []byte) {
	if prefix == "" {
		return []byte{0}, []byte{0} // etcd's notation for all keys.
	}
	return []byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix))
}

func convertEntry(item *mvccpb.KeyValue) kv.Entry {
	return kv.Entry{Key: string(item.Key), Value: item.Value, Revision: item.ModRevision}
}

func convertEntries(items []*mvccpb.KeyValue) (entries []kv.Entry) {
	entries = slices.Grow(entries, len(items))
	for _, item := range items {
		entries = append(entries, convertEntry(item))
	}
	return entries
}

func convertSingleEntry(key string, response *pb.RangeResponse) kv.Entry {
	if len(response.Kvs) == 0 {
		return kv.Entry{Key: key}
	}
	return convertEntry(response.Kvs[0])
}
