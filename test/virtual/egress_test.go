package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

func TestOnlyAServerWithBlockedEgressDisconnectsItsStreams(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rule           nettest.Rule
		faultyCount    int
		duration       time.Duration
		isDisconnected bool
	}{
		"one server":           {nettest.Rule{BlocksEgress: true}, 1, 8 * time.Second, true},
		"one server, briefly":  {nettest.Rule{BlocksEgress: true}, 1, 4 * time.Second, false},
		"all servers, briefly": {nettest.Rule{BlocksEgress: true}, 3, 3 * time.Second, false},
		"delay of one server":  {distant, 1, 15 * time.Second, false},
		"delay of all servers": {distant, 3, 15 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				var streams []stream
				for _, s := range c.Servers {
					streams = append(streams, startStream(c, s, s.Name, createChannel(c, s.Name), 10))
				}
				time.Sleep(9 * time.Second)
				revert := impairPeerLinks(c, test.rule, c.Servers[:test.faultyCount]...)
				time.Sleep(test.duration)
				if test.isDisconnected {
					require.Len(t, streams[0].answer, 1, "the server keeps a stream that it cannot save")
					require.Regexp(t, "^503 .*cut off", <-streams[0].answer)
				}
				revert()
				time.Sleep(10 * time.Second)
				for _, other := range streams {
					require.Empty(t, other.answer)
				}
			})
		})
	}
}

func TestServerThatReachesOnlyEtcdDisconnectsItsStreams(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		separated := c.Servers[0]
		upload := startStream(c, separated, "news", createChannel(c, "news"), 10)
		other := startStream(c, c.Servers[1], "sports", createChannel(c, "sports"), 10)
		time.Sleep(9 * time.Second)
		for _, s := range c.Servers[1:] { // The model of etcd opens no connections.
			defer c.Network.AddRules(nettest.Rule{From: separated.Host, To: s.Host, BlocksEgress: true}, nettest.Rule{From: s.Host, To: separated.Host, BlocksEgress: true})()
		}
		time.Sleep(8 * time.Second)
		require.Len(t, upload.answer, 1, "the server keeps a stream that it cannot save")
		require.Regexp(t, "^503 .*cut off", <-upload.answer)
		require.Empty(t, other.answer)
	})
}
