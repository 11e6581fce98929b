package virtual

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeaderLimitIsExact(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		for size, expectedStatus := range map[int]int{16_000: http.StatusOK, 17_000: http.StatusRequestHeaderFieldsTooLarge} {
			status, _ := c.FetchURL(c.Servers[0].URL+"/healthz?"+strings.Repeat("a", size), time.Second)
			require.Equal(t, expectedStatus, status, size)
		}
	})
}
