package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// See journal/bugs/old-disk-defeats-proof.md, "What remains".
func TestVoterWithARepairedDiskVouchesForNoOldDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "the second recovery drops the commits of the first", func(t *testing.T) {
		names := []string{"a", "b", "c"}
		settled := configuration{newMemberID("a"): true, newMemberID("b"): true, newMemberID("c"): false}
		newReport := func(name string, hasFailed bool) *report {
			return &report{Name: name, State: StateStopped, MemberNames: names, Last: position{Term: 1, Index: 9}, Settled: settled, HasFailed: hasFailed}
		}
		first := reports{"a": newReport("a", false), "b": newReport("b", true), "c": newReport("c", false)}
		roles, err := first.planRoles(first["a"], names)
		require.NoError(t, err)
		if roles["c"] { // Members a and c commit without b. Then c fails, b's disk works again, and a has its earlier disk.
			_, err = reports{"a": newReport("a", false), "b": newReport("b", false)}.selectRecoverySource(names)
			require.ErrorIs(t, err, errNoProof, "the second recovery drops the commits of the first")
		}
	})
}
