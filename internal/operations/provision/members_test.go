package provision

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

func TestMembersAreSpreadOverZonesAndHosts(t *testing.T) {
	// Each letter is a server's host or zone. The servers are named by their index.
	for name, test := range map[string]struct {
		hosts, zones, expectedMembers, expectedWarning string
		memberCount                                    int
	}{
		"four servers":               {hosts: "abcd", expectedMembers: "012"},
		"five servers":               {hosts: "abcde", expectedMembers: "01234"},
		"zone by zone":               {hosts: "abcdef", zones: "xxyyzz", expectedMembers: "01234"},
		"zone by zone, three":        {hosts: "abcdef", zones: "xxyyzz", memberCount: 3, expectedMembers: "024"},
		"large zones":                {hosts: "abcdefghi", zones: "xxxyyyzzz", expectedMembers: "01346"},
		"host by host":               {hosts: "aabc", expectedMembers: "023"},
		"five would share a zone":    {hosts: "abcde", zones: "xxxyz", expectedMembers: "034"},
		"five would share a host":    {hosts: "aaabc", expectedMembers: "034"},
		"two zones":                  {hosts: "abcd", zones: "xxyy", expectedMembers: "012", expectedWarning: "zone x has a majority"},
		"five at an operator's will": {hosts: "abcde", zones: "xxxyz", memberCount: 5, expectedMembers: "01234", expectedWarning: "zone x has a majority"},
		"two hosts":                  {hosts: "abb", expectedMembers: "012", expectedWarning: "host b has a majority"},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Directory: t.TempDir(), Encoder: "synthetic", MemberCount: test.memberCount, Zones: map[string]string{}}
			for index, host := range test.hosts {
				options.Servers = append(options.Servers, fmt.Sprintf("s%d=%c:%d", index, host, 8000+100*index))
			}
			for index, zone := range test.zones {
				options.Zones[fmt.Sprint("s", index)] = string(zone)
			}
			var output strings.Builder
			require.NoError(t, WriteCluster(&output, options))
			template, err := config.ReadFile(options.Directory + "/" + templateName)
			require.NoError(t, err)
			var members string
			for _, member := range template.Members {
				members += member.Name[1:]
			}
			require.Equal(t, test.expectedMembers, members)
			require.Contains(t, output.String(), test.expectedWarning)
			require.Equal(t, test.expectedWarning != "", strings.Contains(output.String(), "majority"))
		})
	}
}
