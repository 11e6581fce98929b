package etcd

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// Member c dies at each step of a's planned restart, while b keeps running. Member a may have resumed with c since.
func TestNoStepOfAPlannedRestartHasProof(t *testing.T) {
	names := []string{"a", "b", "c"}
	before, placeholder, after := newMemberID("a"), newMemberID("a"), newMemberID("a")
	voters := configuration{before: true, newMemberID("b"): true, newMemberID("c"): true}
	steps := []struct {
		kind raftpb.ConfChangeType
		id   memberID
	}{
		{raftpb.ConfChangeRemoveNode, before}, {raftpb.ConfChangeAddLearnerNode, placeholder},
		{raftpb.ConfChangeRemoveNode, placeholder}, {raftpb.ConfChangeAddLearnerNode, after}, {raftpb.ConfChangeAddNode, after},
	}
	last := position{Term: 1, Index: 9}
	for count := range len(steps) + 1 {
		for _, isLastCommitted := range []bool{false, true} {
			log := raftLog{settled: maps.Clone(voters), unsettled: configuration{}}
			for index, step := range steps[:count] {
				log.settleRole(&raftpb.ConfChange{Type: step.kind.Enum(), NodeId: new(uint64(step.id))}, index < count-1 || isLastCommitted)
			}
			_, err := reports{
				"a": {Name: "a", State: StateStopped, MemberNames: names, Last: last},
				"b": {
					Name: "b", State: StateStopped, MemberNames: names, Last: position{Term: 1, Index: 10}, IsContinuous: true,
					Settled: log.settled, Unsettled: log.unsettled,
				},
			}.selectRecoverySource(names)
			require.ErrorIs(t, err, errNoProof, "%d steps", count)
		}
	}
}

func TestFirstCommitOfARecoveryNeedsAMajorityOfTheGroup(t *testing.T) {
	for memberCount := 1; memberCount <= 7; memberCount++ {
		names := []string{"a", "b", "c", "d", "e", "f", "g"}[:memberCount]
		all := reports{}
		for _, name := range names {
			all[name] = &report{Name: name, MemberNames: names}
			roles, err := all.planRoles(all["a"], names)
			if len(all) <= memberCount/2 {
				require.ErrorContains(t, err, "no majority")
				continue
			}
			voterCount := len(roles)
			maps.DeleteFunc(roles, func(_ string, isVoter bool) bool { return isVoter })
			voterCount -= len(roles)
			require.Equal(t, max(len(all), memberCount/2*2), voterCount, "%d of %d members", len(all), memberCount)
		}
	}
}

func TestRecoveryReturnsAVoteOnlyIfNeeded(t *testing.T) {
	// Each letter is a member. Its role: Voter or Learner. Its state: Stopped, Failed or Missing.
	for _, test := range []struct{ roles, states, expectedRoles string }{
		{roles: "VVL", states: "SSS", expectedRoles: "VVL"},
		{roles: "VVL", states: "SFS", expectedRoles: "VVV"},
		{roles: "VVL", states: "SMS", expectedRoles: "VLV"},
		{roles: "LVV", states: "SSS", expectedRoles: "VVV"},
		{roles: "VVVVL", states: "SSSSS", expectedRoles: "VVVVL"},
		{roles: "VVVLL", states: "SSSSS", expectedRoles: "VVVVL"},
		{roles: "VVVLL", states: "SSMSS", expectedRoles: "VVVVL"},
		{roles: "VVVLL", states: "SSSSM", expectedRoles: "VVVLV"},
	} {
		all, settled, names := reports{}, configuration{}, []string{"a", "b", "c", "d", "e"}[:len(test.roles)]
		for index, name := range names {
			if settled[newMemberID(name)] = test.roles[index] == 'V'; test.states[index] != 'M' {
				all[name] = &report{Name: name, MemberNames: names, Settled: settled, HasFailed: test.states[index] == 'F'}
			}
		}
		roles, err := all.planRoles(all["a"], names)
		require.NoError(t, err)
		for index, name := range names {
			require.Equal(t, test.expectedRoles[index] == 'V', roles[name], "member %s of %+v", name, test)
		}
	}
}

func TestShorterMemberListNeedsProof(t *testing.T) {
	names, voters := []string{"a", "b", "c"}, configuration{newMemberID("a"): true, newMemberID("b"): true, newMemberID("c"): true}
	_, err := reports{
		"a": {Name: "a", State: StateStopped, MemberNames: names[:2], Last: position{Term: 1, Index: 2}, Settled: voters, Unsettled: configuration{}},
		"b": {Name: "b", State: StateStopped, MemberNames: names, Last: position{Term: 1, Index: 1}},
	}.selectRecoverySource(names[:2])
	require.ErrorIs(t, err, errNoProof)
}

func TestLogThatIsTornAfterARecoveryRecordCountsAsEmpty(t *testing.T) {
	t.Parallel()
	directory, err := (&disk{root: t.TempDir()}).createDirectory()
	require.NoError(t, err)
	written := raftLog{id: newMemberID("a"), term: 9}
	written.appendEntry(raftpb.EntryNormal, encodeRecoveryRecord())
	require.NoError(t, written.copyTo(zap.NewNop(), directory, 1, io.Discard))
	log, err := readLog(directory)
	require.NoError(t, err)
	require.Zero(t, log.last)
}

func TestAdmissionOutlivesALockThatAFailedInstanceHolds(t *testing.T) {
	t.Parallel()
	server := startServer(t, createSpecs(t, 1)[0])
	waitUntilHealthy(t, server.Store)
	failed := server.supervisor.instance.Load()
	admit := func() error {
		_, err := server.supervisor.replaceMember(context.Background(), replacement{Name: "absent"})
		return err
	}
	failed.server.Cluster().(sync.Locker).Lock()
	go func() { _ = admit() }()
	testenv.WaitUntil(t, testTimeout, "the request waits for etcd's lock", func() bool {
		if !failed.admission.TryLock() {
			return true
		}
		failed.admission.Unlock()
		return false
	})
	failed.cancel(errors.New("injected failure"))
	done := make(chan struct{})
	go func() {
		defer close(done)
		for admit() != nil && t.Context().Err() == nil {
			time.Sleep(decisionInterval)
		}
	}()
	select {
	case <-done:
	case <-time.After(testTimeout):
		t.Fatal("the next instance admits no member")
	}
}
