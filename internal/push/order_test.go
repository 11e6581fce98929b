package push

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThirdAttemptAtTheLatestLeavesAZoneThatIsListedTogether(t *testing.T) {
	var servers []string
	for index := range 30 {
		servers = append(servers, string([]byte{byte('a' + index/10), byte('0' + index%10)}))
	}
	for firstIndex := range len(servers) * len(servers) {
		ordered := orderServers(servers, firstIndex)
		require.ElementsMatch(t, servers, ordered)
		require.NotEqual(t, []byte{ordered[0][0], ordered[0][0]}, []byte{ordered[1][0], ordered[2][0]}, ordered)
	}
}
