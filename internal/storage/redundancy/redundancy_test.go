package redundancy

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

type testServer struct {
	host, zone string
	bootID     uint64
}

func createServers(described []testServer) (servers []cluster.Server) {
	for index, s := range described {
		servers = append(servers, cluster.Server{Name: fmt.Sprint(index), PeerURL: fmt.Sprintf("https://%s:%d", s.host, 8000+index), Zone: s.zone, BootID: s.bootID})
	}
	return servers
}

func TestLevelOfTheFirstTwoServers(t *testing.T) {
	for name, test := range map[string]struct {
		servers  []testServer
		expected Level
	}{
		"two hosts":                       {[]testServer{{host: "a"}, {host: "b"}}, Full},
		"one of two hosts":                {[]testServer{{host: "a"}, {host: "a"}, {host: "b"}}, Insufficient},
		"the only host":                   {[]testServer{{host: "a"}, {host: "a"}}, Full},
		"two zones on one of two hosts":   {[]testServer{{host: "a", zone: "x"}, {host: "a", zone: "y"}, {host: "b", zone: "y"}}, Insufficient},
		"two zones":                       {[]testServer{{host: "a", zone: "x"}, {host: "b", zone: "y"}}, Full},
		"one of two zones":                {[]testServer{{host: "a", zone: "x"}, {host: "b", zone: "x"}, {host: "c", zone: "y"}}, TwoHosts},
		"one of two zones, on one host":   {[]testServer{{host: "a", zone: "x"}, {host: "a", zone: "x"}, {host: "a", zone: "y"}}, TwoHosts},
		"the only zone":                   {[]testServer{{host: "a", zone: "x"}, {host: "b", zone: "x"}}, Full},
		"a zone beside a server without":  {[]testServer{{host: "a", zone: "x"}, {host: "b", zone: "x"}, {host: "c"}}, TwoHosts},
		"zone named like a host":          {[]testServer{{host: "a", zone: "b"}, {host: "b"}}, Full},
		"spellings of a name":             {[]testServer{{host: "A.example."}, {host: "a.example"}, {host: "b"}}, Insufficient},
		"spellings of an address":         {[]testServer{{host: "[::ffff:10.0.0.1]"}, {host: "10.0.0.1"}, {host: "b"}}, Insufficient},
		"spellings of loopback":           {[]testServer{{host: "localhost"}, {host: "[::1]"}, {host: "127.0.0.2"}}, Insufficient},
		"containers on one of two hosts":  {[]testServer{{host: "a", bootID: 1}, {host: "b", bootID: 1}, {host: "c", bootID: 2}}, Insufficient},
		"one address before a reboot":     {[]testServer{{host: "a", bootID: 1}, {host: "a", bootID: 2}, {host: "b", bootID: 3}}, Insufficient},
		"linked by a third server":        {[]testServer{{host: "a"}, {host: "b", bootID: 1}, {host: "a", bootID: 1}, {host: "c", bootID: 2}}, Insufficient},
		"two addresses on the one kernel": {[]testServer{{host: "a", bootID: 1}, {host: "b", bootID: 1}, {host: "c", bootID: 1}}, Full},
		"one address on the one kernel":   {[]testServer{{host: "a", bootID: 1}, {host: "a", bootID: 1}, {host: "b", bootID: 1}}, Insufficient},
	} {
		isSelected := func(server cluster.Server) bool { return server.Name == "0" || server.Name == "1" }
		require.Equal(t, test.expected, MeasureLevel(createServers(test.servers), isSelected), name)
	}
}

func TestEveryClusterHasAFullPairAndEverySetAPairOfItsLevel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		locations := Locate(createServers(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) testServer {
			return testServer{
				host: rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "host"), zone: rapid.SampledFrom([]string{"", "x", "y"}).Draw(t, "zone"),
				bootID: rapid.Uint64Range(0, 3).Draw(t, "bootID"),
			}
		}), 2, 6).Draw(t, "servers")))
		var spread Spread
		pairLevels := []Level{Insufficient}
		for index, location := range locations {
			for _, other := range locations[:index] {
				pairLevels = append(pairLevels, Spread{}.Add(location).Add(other).GetLevel())
			}
			spread = spread.Add(location)
			require.Equal(t, slices.Max(pairLevels), spread.GetLevel())
		}
		require.Equal(t, Full, spread.GetLevel())
	})
}
