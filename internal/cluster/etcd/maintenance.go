package etcd

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const observeInterval = timing.Poll

// observation is the state that etcd keeps behind locks. It is sampled in the background, so
// reporting it never blocks on a slow or failed member.
type observation struct {
	configuration configuration
	databaseSize  int64
	usedSize      int64
	hash          mvcc.KeyValueHash
	revision      int64 // Applied.
}

func (i *instance) getConfiguration() configuration {
	members := configuration{}
	for _, member := range i.server.Cluster().Members() {
		members[memberID(member.ID)] = !member.IsLearner
	}
	return members
}

func (i *instance) updateObservation() {
	database := i.server.Backend()
	observed := &observation{configuration: i.getConfiguration(), databaseSize: database.Size(), usedSize: database.SizeInUse(), revision: i.server.KV().Rev()}
	if hashes := i.server.KV().HashStorage().Hashes(); len(hashes) > 0 {
		observed.hash = hashes[len(hashes)-1]
	}
	for id := range observed.configuration {
		i.joinedServers.Store(id.getServerID(), struct{}{})
	}
	i.observation.Store(observed)
	i.compactions.recordUsedSize(observed.usedSize)
}

// listJoinedNames omits the configured members that i has never seen in the group, since they have yet to start.
func (s *supervisor) listJoinedNames(i *instance) []string {
	return slices.DeleteFunc(s.options.listMemberNames(), func(name string) bool {
		_, hasJoined := i.joinedServers.Load(cluster.ComputeServerID(name))
		return !hasJoined
	})
}

func (i *instance) isLeader() bool { return memberID(i.server.Lead()) == i.id }

// confirmQuorum returns the revision once this member has applied every entry committed before the call.
func (i *instance) confirmQuorum(ctx context.Context) (revision int64, err error) {
	err = recoverPanic(func() error {
		response, err := i.kv.Range(ctx, &pb.RangeRequest{Key: []byte{0}, CountOnly: true})
		revision = response.GetHeader().GetRevision()
		return err
	})
	return revision, err
}

// startMaintenance starts the tasks that last as long as the instance.
func (s *supervisor) startMaintenance(i *instance) {
	go monotonic.Repeat(i.ctx, observeInterval, i.updateObservation)
	go s.confirmReplication(i)
	go s.compactHistory(i)
	go s.scrubDisk(i)
	go monotonic.Repeat(i.ctx, observeInterval, func() { s.demoteAbsentMembers(i) })
	go s.deposeSlowLeader(i)
}
