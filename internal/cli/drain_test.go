package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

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
