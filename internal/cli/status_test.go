package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func formatStatus(status admin.Status) string {
	var text strings.Builder
	printStatus(&text, status)
	return text.String()
}

func TestStatusOfAStartingServerHasNoAlarmAndNoCounts(t *testing.T) {
	text := formatStatus(admin.Status{Server: "a", IsStarting: true, Metadata: admin.MetadataStatus{
		Members: []admin.MemberStatus{{Name: "b", State: "unreachable", Role: admin.EtcdLagging}},
	}})
	require.Contains(t, text, "WARNING\tStarting.")
	require.Contains(t, text, "b\tunreachable\tlagging")
	require.NotRegexp(t, "CRITICAL|Channels", text)
}

func TestStatusNamesABusyHost(t *testing.T) {
	status := admin.Status{
		HasQuorum: true, FormatVersion: 2, Channels: registry.ChannelCounts{Live: 1}, Servers: []admin.ServerStatus{{Live: true, WorkerCount: 2}, {Live: true}},
	}
	require.Regexp(t, `(?s)version 2.*2 without a slot: on a busy host.*CRITICAL\tNo slots`, formatStatus(status))
	status.Pools, status.Capacity = []admin.PoolStatus{{WorkerCount: 1}}, 1
	require.Contains(t, formatStatus(status), "1 without a slot")
	require.NotContains(t, formatStatus(status), "CRITICAL")
}

func TestStatusStartsThePlannedOrderWithEconomy(t *testing.T) {
	require.Contains(t, formatStatus(admin.Status{
		CutLine: admin.CutLine{HasEconomy: true, ProtectedChannelCount: 1}, Renditions: []admin.RenditionStatus{{Name: "low"}, {Name: "middle"}, {Name: "high"}},
	}), "Order\teconomy settings, then high, then middle; then the same on protected channels\n")
}
