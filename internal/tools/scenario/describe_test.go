package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPlanSummarizesEventsAndReadsDecimalRanges(t *testing.T) {
	s, err := Parse([]byte(`
duration: 1m
load: 1
channels: [{name: streams, count: 2}]
workers: [{name: ci, count: 2, link_mbps: [2, 030]}]
events: [{at: 10s, action: slow, target: ci, fraction: 0.5, factor: 0.25, duration: 5s, period: 30s, repeat_count: 3}]`))
	require.NoError(t, err)
	require.Equal(t, Range{2, 30}, s.Workers[0].LinkMbps)
	plan := &Plan{Duration: time.Minute}
	plan.summarizeEvents(s)
	require.Equal(t, []EventSummary{{[]time.Duration{10 * time.Second, 40 * time.Second}, "slow 50% of ci to 0.25 of their speed, for 5s"}}, plan.Events)
}
