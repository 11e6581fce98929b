package virtual

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureHandover returns the time until s lists a segment of another broadcast.
func measureHandover(c *Cluster, s *Server) time.Duration {
	startTime := time.Now()
	c.WaitUntil("the standby is listed", func() bool {
		_, text := c.FetchURL(s.URL+"/hls/news/source/index.m3u8", pollInterval)
		return strings.Contains(text, "#EXT-X-DISCONTINUITY\n")
	})
	return time.Since(startTime)
}

// One of the three servers owns the channel, and one leads etcd.
func TestStandbyTakesOverSoonAfterTheFailureOfAnyServer(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]Fault{"crash": Crash, "pause": Pause, "partition from clients": ClientPartition} {
		for index := range 3 {
			t.Run(fmt.Sprint(name, " of server ", index), func(t *testing.T) {
				t.Parallel()
				Test(t, Options{}, func(t *testing.T, c *Cluster) {
					streamKey, failing, other := createChannel(c, "news"), c.Servers[index], c.Servers[(index+1)%3]
					primaryEncoder.startEncoder(c, failing, "news", streamKey, time.Hour)
					time.Sleep(time.Second)
					backupEncoder.startEncoder(c, other, "news", streamKey, time.Hour)
					time.Sleep(10*time.Second + time.Duration(c.Random.Int64N(int64(4*time.Second))))
					defer fault.Inject(c, failing)()
					require.Less(t, measureHandover(c, other), 2500*time.Millisecond)
					requireHandover(c, other)
				})
			})
		}
	}
}

func TestDrainHandsAChannelToItsStandbyAtOnce(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		drained, other := c.Servers[0], c.Servers[1]
		streamKey, localKey := createChannel(c, "news"), createChannel(c, "local")
		primary := primaryEncoder.startEncoder(c, drained, "news", streamKey, time.Hour)
		localPrimary := primaryEncoder.startEncoder(c, drained, "local", localKey, time.Hour)
		time.Sleep(time.Second)
		backup := backupEncoder.startEncoder(c, other, "news", streamKey, time.Hour)
		backupEncoder.startEncoder(c, drained, "local", localKey, time.Hour)
		time.Sleep(10 * time.Second)
		require.Equal(t, http.StatusOK, requestDrain(c, other, drained, http.MethodPost, 3*time.Second))
		require.Less(t, measureHandover(c, other), 2500*time.Millisecond)
		require.Regexp(t, "^503 .*draining", <-primary.answer)
		time.Sleep(8 * time.Second)
		requireHandover(c, other)
		require.Empty(t, backup.answer)
		require.Empty(t, localPrimary.answer, "its only standby is on the drained server")
	})
}

// In one of the cases the failing server owns the channel, so its successor knows the standbys only from the log.
func TestStandbyThatAPartitionHasDisconnectedDelaysNoOther(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey, failing, cutOff, other := createChannel(c, "news"), c.Servers[index], c.Servers[(index+1)%3], c.Servers[(index+2)%3]
				primaryEncoder.startEncoder(c, failing, "news", streamKey, time.Hour)
				time.Sleep(time.Second)
				disconnected := backupEncoder.startEncoder(c, cutOff, "news", streamKey, time.Hour)
				time.Sleep(6 * time.Second)
				heal := PeerPartition.Inject(c, cutOff)
				time.Sleep(9 * time.Second)
				require.NotEmpty(t, disconnected.answer)
				backupEncoder.startEncoder(c, other, "news", streamKey, time.Hour)
				heal()
				time.Sleep(12 * time.Second)
				defer Crash.Inject(c, failing)()
				require.Less(t, measureHandover(c, other), 2500*time.Millisecond)
			})
		})
	}
}
