package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiagnoseReportsTheLayout(t *testing.T) {
	// Each letter is a server. A zone of "-" is none. Roles: Member, Client, Witness (metadata_only), or Dead member.
	for name, test := range map[string]struct{ hosts, zones, roles, expected string }{
		"three hosts":                  {hosts: "abc", zones: "---", roles: "MMM", expected: `^$`},
		"one zone":                     {hosts: "abc", zones: "xxx", roles: "MMM", expected: `^$`},
		"three zones":                  {hosts: "abcdef", zones: "xxyyzz", roles: "MMMMMC", expected: `^$`},
		"two servers on a host":        {hosts: "abca", zones: "----", roles: "MMMC", expected: `^$`},
		"two zones and a witness":      {hosts: "abcde", zones: "xxyyz", roles: "MCMCW", expected: `^$`},
		"one host":                     {hosts: "aaa", zones: "---", roles: "MMM", expected: `^info One host: All servers run on a\.[^|]*$`},
		"majority on a host":           {hosts: "aabc", zones: "----", roles: "MMMC", expected: `^warning Depends on one host: .* host a .* majority[^|]*$`},
		"majority in a zone":           {hosts: "abcdef", zones: "xxyyzz", roles: "MMMCCC", expected: `^warning Depends on one zone: .* zone x .* majority[^|]*$`},
		"half in a zone":               {hosts: "abcd", zones: "xxyz", roles: "MMMM", expected: `^warning Depends on one zone: .* zone x .* majority[^|]*$`},
		"witness in a zone of servers": {hosts: "abcde", zones: "xxyyy", roles: "MCMCW", expected: `^warning Depends on one zone: .* zone y .* majority[^|]*$`},
		"one host beside a zone":       {hosts: "abcd", zones: "xxyz", roles: "MCMW", expected: `^warning Depends on one zone: .* zone x .* two hosts[^|]*$`},
		"server without a zone":        {hosts: "abcd", zones: "xyz-", roles: "MMMC", expected: `^warning Zone missing: No zone is set on s3,[^|]*$`},
		"one live host":                {hosts: "aab", zones: "---", roles: "MMD", expected: `^critical Only one host is live: .* outside a,[^|]*$`},
		"one live zone":                {hosts: "abcde", zones: "xxyyz", roles: "MCDDW", expected: `^warning Only one zone is live: .* zone x,`},
	} {
		var d diagnosis
		for index, role := range test.roles {
			server := ServerStatus{Name: fmt.Sprint("s", index), Host: test.hosts[index : index+1], Zone: strings.Trim(test.zones[index:index+1], "-"), Live: role != 'D'}
			if role != 'W' {
				d.Servers = append(d.Servers, server)
			}
			if role != 'C' {
				d.Metadata.Members = append(d.Metadata.Members, MemberStatus{Name: server.Name, Host: server.Host, Zone: server.Zone})
			}
		}
		d.checkLayout()
		var lines []string
		for _, problem := range d.problems {
			lines = append(lines, fmt.Sprintf("%s %s: %s", problem.Severity, problem.Title, problem.Text))
		}
		require.Regexp(t, test.expected, strings.Join(lines, "|"), name)
	}
}
