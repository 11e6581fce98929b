package controller

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

func convertJSON[T any](t *testing.T, value any) (converted T) {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &converted))
	return converted
}

// The fields of release 0.3.1's report, directive and status that have changed.
type (
	earlierLine struct {
		Rendition int           `json:"rendition"`
		IsEconomy bool          `json:"economy,omitempty"`
		Rank      shedding.Rank `json:"rank"`
	}
	earlierMessage struct {
		Line        earlierLine `json:"line"`
		IsSaturated bool        `json:"saturated,omitempty"`
	}
)

func TestLineIsExchangedWithServersOfTheEarlierRelease(t *testing.T) {
	rank := shedding.Rank{IsProtected: true, Viewers: 7}
	for earlier, line := range map[earlierLine]shedding.Line{
		{}:                            {},
		{IsEconomy: true, Rank: rank}: {Action: shedding.ActionEconomy, Rank: rank},
		{Rendition: 1, Rank: rank}:    {Action: shedding.ActionShed, PixelRate: 640 * 360 * 30, Rank: rank},
		{Rendition: 3}:                {Action: shedding.ActionShed, PixelRate: 1280 * 720 * 60},
	} {
		message := earlierMessage{Line: earlier}
		require.Equal(t, message, convertJSON[earlierMessage](t, encodeReport(shedding.Report{Line: line}, testLadder)))
		require.Equal(t, message, convertJSON[earlierMessage](t, encodeDirective(shedding.Directive{Line: line}, testLadder)))
		require.Equal(t, message, convertJSON[earlierMessage](t, encodeStatus(Status{Status: shedding.Status{Line: line}}, testLadder)))
		require.Equal(t, line, convertJSON[reportMessage](t, message).decode(testLadder).Line)
		require.Equal(t, line, convertJSON[directiveMessage](t, message).decode(testLadder).Line)
		require.Equal(t, line, convertJSON[*statusMessage](t, message).decode(testLadder).Line)
	}
}

func TestSaturationIsExchangedWithServersOfTheEarlierRelease(t *testing.T) {
	report := convertJSON[reportMessage](t, earlierMessage{IsSaturated: true}).decode(testLadder)
	require.Equal(t, shedding.BottleneckWrites, report.Bottleneck)
	require.Equal(t, shedding.ListPixelRates(testLadder), report.PixelRates)
	require.True(t, convertJSON[earlierMessage](t, encodeReport(report, testLadder)).IsSaturated)
}

func TestSchedulerIsExchangedWithServersOfTheEarlierRelease(t *testing.T) {
	type earlierDirective struct {
		Delegate   struct{ Server cluster.ServerID } `json:"delegate"`
		Substitute cluster.ServerID                  `json:"substitute"`
	}
	for assignment, expected := range map[shedding.Assignment][2]cluster.ServerID{{}: {}, {Server: 2}: {0, 2}, {Server: 3, IsSole: true}: {3, 0}} {
		earlier := convertJSON[earlierDirective](t, encodeDirective(shedding.Directive{Scheduler: assignment}, testLadder))
		require.Equal(t, expected, [2]cluster.ServerID{earlier.Delegate.Server, earlier.Substitute})
		require.Equal(t, assignment, convertJSON[directiveMessage](t, earlier).decode(testLadder).Scheduler)
		require.Equal(t, assignment, convertJSON[reportMessage](t, earlier).decode(testLadder).Scheduler)
	}
}

func TestSizeOfTheStatusDoesNotGrowWithTheServerCount(t *testing.T) {
	measureStatus := func(serverCount int) int {
		shedder, err := shedding.NewController(shedding.Options{})
		require.NoError(t, err)
		details := map[cluster.ServerID]dispatch.Status{}
		for id := range cluster.ServerID(serverCount) {
			shedder.HandleReport(time.Second, shedding.Report{Server: id + 1})
			details[id+1] = dispatch.Status{}
		}
		data, err := json.Marshal(encodeStatus(buildStatus(&cluster.View{}, shedder.GetStatus(), details), testLadder))
		require.NoError(t, err)
		return len(data)
	}
	require.Equal(t, measureStatus(3), measureStatus(100))
}
