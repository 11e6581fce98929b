package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
)

func TestMeasuredKeyframeIntervalReplacesItsMinimumAtOnce(t *testing.T) {
	now := time.Now()
	isOutdated := func(stored, latest channel.InputStatus) bool {
		return (&recordedInput{status: stored, queuedAt: now}).isOutdated(latest, now)
	}
	short, minimum, measured := channel.InputStatus{KeyframeIntervalSeconds: 2}, channel.InputStatus{KeyframeIntervalSeconds: 4.5, IsKeyframeIntervalMinimum: true}, channel.InputStatus{KeyframeIntervalSeconds: 8.33}
	require.True(t, isOutdated(short, minimum))
	require.True(t, isOutdated(minimum, measured))
	require.False(t, isOutdated(short, measured), "other changes wait for inputRefreshInterval")
}
