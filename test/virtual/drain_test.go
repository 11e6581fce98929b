package virtual

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

// requestDrain sends one request about target to receiver. It returns 0 if no response arrives within timeout.
func requestDrain(c *Cluster, receiver, target *Server, method string, timeout time.Duration) (status int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, receiver.URL+"/v1/servers/"+target.Name+"/drain", nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+adminToken)
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestAbandonedEndOfADrainUndoesNoLaterDrain(t *testing.T) {
	t.Parallel()
	// With a base delay of 20 ms, the long delay affects the first peer call, or only the second.
	for _, offset := range []time.Duration{0, 15 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				leader := c.FindLeader()
				followers := slices.DeleteFunc(slices.Clone(c.Servers), func(s *Server) bool { return s == leader })
				receiver, target := followers[0], followers[1]
				time.Sleep(5 * time.Second)
				require.Equal(t, http.StatusOK, requestDrain(c, receiver, target, http.MethodPost, 3*time.Second))
				time.Sleep(2 * time.Second)

				c.Network.AddRules(nettest.Rule{From: receiver.Host, To: target.Host, Delay: 20 * time.Millisecond})
				time.AfterFunc(offset, func() {
					time.AfterFunc(4*time.Second, c.Network.AddRules(nettest.Rule{From: receiver.Host, To: target.Host, Delay: 2500 * time.Millisecond}))
				})
				requestDrain(c, receiver, target, http.MethodDelete, time.Second)
				require.Equal(t, http.StatusOK, requestDrain(c, leader, target, http.MethodPost, time.Second))
				time.Sleep(15 * time.Second)
				require.False(t, c.IsReady(target), "the confirmed drain has ended")

				require.Equal(t, http.StatusOK, requestDrain(c, receiver, target, http.MethodDelete, time.Second))
				c.WaitUntil("the target is ready", func() bool { return c.IsReady(target) })
			})
		})
	}
}
