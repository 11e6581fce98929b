package verification

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDetachedWorkerIsCheckedAtTheUsualRate(t *testing.T) {
	p, checkCount := newPool(3), 0
	for now := time.Duration(0); now < 100*Interval; now += time.Second / 4 {
		if p.StartDetachedCheck(now, "detached") != nil {
			checkCount++
		}
	}
	require.InDelta(t, 100, checkCount, 5)
}

func TestResultsAfterAFailoverStartNoDetachedCheck(t *testing.T) {
	p := newPool(3)
	for _, failoverAt := range []time.Duration{0, time.Minute} {
		for delay := time.Duration(0); delay <= 8*time.Second; delay += time.Second {
			require.Nil(t, p.StartDetachedCheck(failoverAt+delay, "moved"))
		}
	}
}
