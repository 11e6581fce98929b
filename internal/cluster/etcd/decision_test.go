package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectRecoverySource(t *testing.T) {
	names := []string{"a", "b", "c"}
	at := func(term, index uint64) report { return report{Last: position{Term: term, Index: index}} }
	failed := report{Last: position{Term: 9, Index: 9}, HasFailed: true}
	voters := configuration{newMemberID("a"): true, newMemberID("b"): true, newMemberID("c"): true}
	continuous := func(index uint64) report {
		return report{Last: position{Term: 3, Index: index}, Settled: voters, IsContinuous: true}
	}
	for name, test := range map[string]struct {
		reports       []report
		expected      string
		expectedError string
	}{
		"first start":                {reports: []report{{}, {}, {}}, expected: "a"},
		"term outranks index":        {reports: []report{at(2, 99), at(3, 10), at(3, 9)}, expected: "b"},
		"tie":                        {reports: []report{{}, at(3, 10), at(3, 10)}, expected: "b"},
		"failed minority is skipped": {reports: []report{failed, continuous(9), continuous(10)}, expected: "c"},
		"failed member is no newer":  {reports: []report{failed, at(3, 9), at(9, 9)}, expected: "c"},
		"other disks may be old":     {reports: []report{failed, at(3, 9), at(3, 10)}, expected: "a"},
		"failed member is needed":    {reports: []report{failed, {}, at(3, 10)}, expected: "a"},
		"majority is not enough":     {reports: []report{at(1, 1), at(1, 1)}, expectedError: "unreachable"},
		"running member":             {reports: []report{{}, {}, {State: StateRunning}}, expectedError: "is running"},
		"different configuration":    {reports: []report{{}, {}, {MemberNames: names[1:]}}, expectedError: "configured with"},
		"corrupt is not empty":       {reports: []report{{}, {IsUnreadable: true}, {}}, expectedError: "no member has a readable log"},
	} {
		t.Run(name, func(t *testing.T) {
			all := reports{}
			for index, r := range test.reports {
				r.Name = names[index]
				if r.State == "" {
					r.State = StateStopped
				}
				if r.MemberNames == nil {
					r.MemberNames = names
				}
				all[r.Name] = &r
			}
			source, err := all.selectRecoverySource(names)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.expected, source.Name)
		})
	}
}

func TestInvitationIsValidForOneStop(t *testing.T) {
	all := reports{"a": {Invitations: map[string]invitation{"b": {StopID: 1, ID: 7}}}}
	require.Equal(t, memberID(7), all.findInvitation(&report{Name: "b", StopID: 1}))
	require.Zero(t, all.findInvitation(&report{Name: "b", StopID: 2}))
}

func TestOnlyALeaderWithACurrentConfigurationExcludesAMember(t *testing.T) {
	isExcludedBy := func(leader report) bool {
		leader.ID, leader.LeaderID = 1, 1
		isExcluded, _ := reports{"a": &leader}.isExcluded(&report{ID: 2})
		return isExcluded
	}
	require.True(t, isExcludedBy(report{Configuration: configuration{1: true}}))
	require.False(t, isExcludedBy(report{Configuration: configuration{1: true}, IsInstalling: true}))
	require.False(t, isExcludedBy(report{}), "the configuration was sampled before the snapshot's")
}

func TestCanElectLeader(t *testing.T) {
	voters := configuration{1: true, 2: true, 3: false}
	running := func(id memberID) *report { return &report{State: StateRunning, ID: id, Configuration: voters} }
	stopped := &report{State: StateStopped}
	require.True(t, reports{"a": running(1), "b": running(2), "c": stopped}.canElectLeader())
	require.False(t, reports{"a": running(1), "b": stopped, "c": running(3)}.canElectLeader(), "a learner does not count")
	require.False(t, reports{"a": stopped, "b": {State: StateRunning, ID: 2}, "c": {State: StateRunning, ID: 3}}.canElectLeader(), "empty voters cannot win")
}

func TestRecoveryWithoutAMemberNeedsProof(t *testing.T) {
	// Each letter is a member. Its role in the newest log: Voter, Learner or Unsettled. Its state: Missing,
	// Continuous, Restarted, Empty, or Damaged with an older readable log.
	for _, test := range []struct {
		name, roles, states string
		hasProof            bool
	}{
		{"power loss", "VVV", "RRM", false},
		{"one restart before the demotion", "VVV", "CRM", false},
		{"no restart before the demotion", "VVV", "CCM", true},
		{"uncommitted demotion", "VVU", "CRM", false},
		{"one restart after the demotion", "VVL", "CRM", true},
		{"two restarts after the demotion", "VVL", "RRM", true},
		{"empty disk beside a continuous voter", "VVL", "CEM", true},
		{"empty disk beside a restarted voter", "VVL", "REM", false},
		{"damaged disk beside a restarted voter", "VVL", "RDM", false},
		{"failure during a planned stop", "VLV", "CRM", false},
		{"failure during a planned stop of five", "VLVVV", "CRMCC", true},
		{"failure and power loss during a planned stop of five", "VLVVV", "RRMRR", false},
		{"failure and restart during a planned stop", "VLV", "RRM", false},
		{"failure during the replacement of a disk", "VLV", "CEM", false},
		{"four of five after a power loss", "VVVVV", "RRRRM", true},
		{"three of five after a power loss", "VVVVV", "RRRMM", false},
		{"three of five after two demotions", "VVVLL", "RRRMM", true},
		{"half of four voters", "VVLVV", "CCCMM", false},
	} {
		all, settled, names := reports{}, configuration{}, []string{"a", "b", "c", "d", "e"}[:len(test.roles)]
		for index, name := range names {
			if role := test.roles[index]; role != 'U' {
				settled[newMemberID(name)] = role == 'V'
			}
			state := test.states[index]
			r := &report{Name: name, State: StateStopped, MemberNames: names, Settled: settled, IsContinuous: state == 'C', IsUnreadable: state == 'D'}
			if state != 'E' {
				r.Last = position{Term: 1, Index: uint64(10 - index)}
			}
			if state != 'M' {
				all[name] = r
			}
		}
		source, err := all.selectRecoverySource(names)
		require.Equal(t, "a", source.Name, test.name)
		if test.hasProof {
			require.NoError(t, err, test.name)
		} else {
			require.ErrorIs(t, err, errNoProof, test.name)
		}
	}
}

func TestLearnerWithStaleLeaderDoesNotBlockRecovery(t *testing.T) {
	all := reports{"a": {State: StateStopped}, "b": {State: StateStopped}, "c": {State: StateRunning, ID: 3, LeaderID: 1}}
	require.Nil(t, all.findLeader())
	require.False(t, all.canElectLeader())
}

func TestRecoveryReturnsAVoteOnlyAfterTheVotersHaveRecordedThat(t *testing.T) {
	names := []string{"a", "b", "c"}
	settled := configuration{newMemberID("a"): true, newMemberID("b"): true, newMemberID("c"): false}
	newReports := func(modifyB func(*report), isWaiting bool) reports {
		all := reports{}
		for _, name := range names {
			all[name] = &report{Name: name, State: StateStopped, MemberNames: names, Last: position{Term: 1, Index: 9}, Settled: settled, Markers: []string{}, IsWaiting: isWaiting}
		}
		modifyB(all["b"])
		return all
	}
	_, err := newReports(func(*report) {}, false).selectRecoverySource(names)
	require.NoError(t, err, "the two voters suffice")

	fail := func(r *report) { r.HasFailed = true }
	_, err = newReports(fail, false).selectRecoverySource(names)
	require.ErrorContains(t, err, `"b"`)
	require.NotErrorIs(t, err, errNoProof, "b is about to record it")
	_, err = newReports(fail, true).selectRecoverySource(names)
	require.ErrorIs(t, err, errNoProof, "b cannot record it")

	recorded := newReports(func(r *report) { r.HasFailed, r.Markers = true, []string{formatMarker("c")} }, false)
	_, err = recorded.selectRecoverySource(names)
	require.NoError(t, err)
	delete(recorded, "c")
	recorded["b"].HasFailed = false
	_, err = recorded.selectRecoverySource(names)
	require.ErrorIs(t, err, errNoProof, "a and c may have committed without b")
}

// Member d is the successor of the dead c, and has not been promoted yet.
func TestRecordOfAReturnedVoteLeavesOtherDemotionsFinal(t *testing.T) {
	names, all := []string{"a", "b", "c", "d"}, reports{}
	settled := configuration{newMemberID("a"): true, newMemberID("b"): true, newMemberID("c"): false, newMemberID("d"): false}
	for _, name := range []string{"a", "b", "d"} {
		all[name] = &report{Name: name, State: StateStopped, MemberNames: names, Last: position{Term: 1, Index: 9}, Settled: settled, Markers: []string{formatMarker("d")}}
	}
	source, err := all.selectRecoverySource(names)
	require.NoError(t, err)
	require.Equal(t, []string{"d"}, all.listReturnedVotes(source, names))
}
