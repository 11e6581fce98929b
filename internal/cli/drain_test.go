package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func TestDrainWaitsWhileTheQuorumNeedsTheServer(t *testing.T) {
	roleNames := map[rune]string{'F': admin.EtcdFollower, 'L': admin.EtcdLearner, 'X': admin.EtcdLagging}
	// Each letter is a member's role, from a on: Follower, Learner, or X for a voter that does not replicate.
	for roles, canStop := range map[string]bool{
		"FFF": true, "FFL": false, "FFX": false, "XFF": true, "LFF": true, "F": false, "FFFL": true, "FFFLL": true, "FFFXX": false,
	} {
		status := admin.Status{Servers: []admin.ServerStatus{{Name: "a", Live: true, Draining: true}}}
		for index, role := range roles {
			status.Metadata.Members = append(status.Metadata.Members, admin.MemberStatus{Name: string(rune('a' + index)), Role: roleNames[role]})
		}
		_, line, err := describeDrain(status, "a")
		require.NoError(t, err)
		require.Equal(t, canStop, line == "", "%s: %s", roles, line)
	}
}

func TestDrainFailsOnceOnlyFilesWithoutRoomRemain(t *testing.T) {
	status := admin.Status{Servers: []admin.ServerStatus{{
		Name: "a", Live: true, Draining: true, PublisherCount: 1, UnderReplicated: 4, Archive: &archive.Status{FilesWithoutRoom: 3},
	}}}
	for _, name := range []string{"a", "b", "c"} {
		status.Metadata.Members = append(status.Metadata.Members, admin.MemberStatus{Name: name, Role: admin.EtcdFollower})
	}
	for _, publisherCount := range []int{1, 0} {
		status.Servers[0].PublisherCount = publisherCount
		_, line, err := describeDrain(status, "a")
		require.NoError(t, err)
		require.Contains(t, line, admin.SpoolRoomAdvice)
	}
	status.Servers[0].UnderReplicated = 3
	_, _, err := describeDrain(status, "a")
	require.ErrorContains(t, err, "lack room for 3 of its files")
	require.ErrorContains(t, err, "'sparecast server resume a'")
}
