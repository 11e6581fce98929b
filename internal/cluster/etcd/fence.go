package etcd

// A server of an earlier release checks the cluster's format version only at its start. If it was paused while the
// version rose, it would rewrite records without the fields that it does not know. So the members check every call.
// See journal/bugs/paused-old-server-rejoins.md.

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// MinVersionKey holds one byte. From the commit that writes it, a server whose wire.LatestVersion is lower
	// can neither commit nor add its member to the group. Before the format version rises, every member that can still run must have that version.
	MinVersionKey = "min-format-version"
	// SettingsKey is exempt from MinVersionKey: every release learns at its start, from a conditional write of this key, why it must exit.
	SettingsKey = "v1/cluster-settings"

	// versionHeader holds the caller's wire.LatestVersion. It is absent before version 5.
	versionHeader = "sparecast-format-version"
)

func addVersionHeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, versionHeader, strconv.Itoa(wire.LatestVersion))
}

func readVersionHeader(ctx context.Context) byte {
	for _, text := range metadata.ValueFromIncomingContext(ctx, versionHeader) {
		if version, err := strconv.ParseUint(text, 10, 8); err == nil {
			return byte(version)
		}
	}
	return 0
}

// interceptCall fences the callers that are older than this member, and confines etcd's panics.
func (i *instance) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, err error) {
	err = recoverPanic(func() (err error) {
		transaction, isTransaction := request.(*pb.TxnRequest)
		if version := readVersionHeader(ctx); isTransaction && version < wire.LatestVersion && !writesSettings(transaction) {
			response, err = runFenced(version, transaction, func(fenced *pb.TxnRequest) (*pb.TxnResponse, error) {
				response, err := handle(ctx, fenced)
				typed, _ := response.(*pb.TxnResponse)
				return typed, err
			})
		} else if isTransaction && isPageRead(transaction) {
			response, err = i.runTransaction(ctx, transaction)
		} else {
			response, err = handle(ctx, request)
		}
		return err
	})
	return response, err
}

func writesSettings(request *pb.TxnRequest) bool {
	return slices.ContainsFunc(request.GetSuccess(), func(operation *pb.RequestOp) bool {
		return string(operation.GetRequestPut().GetKey()) == SettingsKey || writesSettings(operation.GetRequestTxn())
	})
}

// runFenced evaluates request and MinVersionKey at one revision, so no delayed request passes the fence.
func runFenced(version byte, request *pb.TxnRequest, run func(*pb.TxnRequest) (*pb.TxnResponse, error)) (*pb.TxnResponse, error) {
	response, err := run(&pb.TxnRequest{
		// No comparison of values holds for an absent key.
		Compare: []*pb.Compare{{Key: []byte(MinVersionKey), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Value{Value: []byte{version}}}},
		Success: []*pb.RequestOp{buildRangeOperation([]byte(MinVersionKey), nil)},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}},
	})
	if err != nil {
		return nil, err
	}
	if response.Succeeded { // Every release stops retrying at this code.
		minVersion := response.Responses[0].GetResponseRange().Kvs[0].Value[0]
		return nil, status.Errorf(codes.InvalidArgument, "the cluster has format version %d, which this server does not read; run a newer release", minVersion)
	}
	nested := response.Responses[0].GetResponseTxn()
	nested.Header = response.Header
	return nested, nil
}

// EvictMember replaces the identity of an unreachable member without a vote, so that it cannot run in the group
// before it has passed checkVersion.
func (s *Store) EvictMember(ctx context.Context, name string) error {
	latest := s.poller.getReports()
	leader := latest.findLeader()
	if leader == nil || latest[name] != nil || leader.Configuration[leader.Configuration.findID(name)] {
		return fmt.Errorf("member %q is reachable or has a vote, or the group has no leader", name)
	}
	request := newDemotion(name, leader.Configuration)
	if request.OldID == 0 { // The leader only confirms that the member has no identity.
		request.NewID = 0
	}
	return requestReplacement(ctx, &s.options, leader, request)
}

// checkVersion fails if MinVersionKey excludes a server with that wire.LatestVersion.
func (i *instance) checkVersion(ctx context.Context, version byte) error {
	_, err := runFenced(version, &pb.TxnRequest{}, func(fenced *pb.TxnRequest) (*pb.TxnResponse, error) { return i.kv.Txn(ctx, fenced) })
	return err
}
