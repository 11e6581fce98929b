package shedding

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func findTestLine(groups []DemandGroup, budget float64) Line {
	report := Report{Groups: groups, PixelRates: testRates}
	return report.findLine(budget)
}

func TestRenditionsOfDifferentLaddersAreShedByPixelRate(t *testing.T) {
	ladders := []media.Ladder{
		testLadder,
		{testLadder[2], {Name: "1080p30", Width: 1920, Height: 1080, FrameRate: 30}},
		{testLadder[0], {Name: "540p30", Width: 960, Height: 540, FrameRate: 30}, {Name: "540p30-high", Width: 960, Height: 540, FrameRate: 30}},
	}
	// The first two channels share a server.
	first, second := NewTracker(), NewTracker()
	trackers := []*Tracker{first, first, second}
	selectJobs := func(index int) int {
		ladder := ladders[index]
		return trackers[index].SelectJobs(0, channel.Channel{ID: channel.ID(index)}, ladder, testInfo, testOutputs[:len(ladder)], false).Count
	}
	counts := []int{selectJobs(0), selectJobs(1), selectJobs(2)}
	var demand demandTable
	for _, tracker := range []*Tracker{first, second} {
		demand.addReport(new(tracker.BuildReport(0, 1, Condition{}, newLoad(0, 0))))
	}
	var shedNames []string
	for budget := 3.0 * channelWork; budget >= 0; budget-- {
		for index, tracker := range trackers {
			tracker.ApplyDirective(Directive{Line: demand.findLine(budget)})
			if count := selectJobs(index); count != counts[index] {
				counts[index], shedNames = count, append(shedNames, ladders[index][count].Name)
			}
		}
	}
	require.Equal(t, []string{"1080p30", "720p60", "540p30-high", "540p30", "480p30", "360p30"}, shedNames)
	require.Equal(t, []int{1, 1, 1}, counts)
}

func TestStepsFollowThePlannedOrder(t *testing.T) {
	newGroup := func(rank Rank) DemandGroup {
		return DemandGroup{Rank: rank, Work: []float32{4, 10, 20}, EconomyWork: []float32{3, 6, 12}}
	}
	// The protected channel has the lowest priority and the fewest viewers.
	groups := []DemandGroup{newGroup(Rank{Viewers: 5}), newGroup(Rank{Priority: 1}), newGroup(Rank{IsProtected: true, Priority: -1})}
	var actual []string
	for budget := 102.0; budget >= 0; budget-- {
		state := ""
		for _, group := range groups {
			selection := findTestLine(groups, budget).selectJobs(group.Rank, testRates[:3])
			state += string(rune('0'+selection.Count)) + map[bool]string{false: "F", true: "E"}[selection.Effort == media.EffortEconomy]
		}
		actual = append(actual, state)
	}
	require.Equal(t, []string{
		"3F3F3F", "3E3F3F", "3E3E3F", "2E3E3F", "2E2E3F", "1E2E3F", "1E1E3F", "1E1E3E", "1E1E2E", "1E1E1E",
	}, slices.Compact(actual))
}

func TestLineAdmitsAtMostTheBudgetAndOnlyAdvances(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hasEconomy := rapid.Bool().Draw(t, "hasEconomy")
		groups := make([]DemandGroup, rapid.IntRange(0, 8).Draw(t, "groupCount"))
		for index := range groups {
			group := &groups[index]
			group.Rank = Rank{IsProtected: rapid.Bool().Draw(t, "isProtected"), Priority: rapid.IntRange(-1, 1).Draw(t, "priority"), TieBreak: uint32(index)}
			renditionCount := rapid.IntRange(1, 4).Draw(t, "renditionCount")
			if group.Work = []float32{2, 8, 16, 72}[:renditionCount]; hasEconomy {
				group.EconomyWork = []float32{1, 5, 10, 45}[:renditionCount]
			}
		}
		slices.SortFunc(groups, func(a, b DemandGroup) int { return a.Rank.Compare(b.Rank) })
		budget := rapid.Float64Range(0, 800).Draw(t, "budget")
		line := findTestLine(groups, budget)
		require.False(t, line.isBeyond(findTestLine(groups, budget-10)))
		require.False(t, line.Action == ActionEconomy && !hasEconomy)
		var admitted, minimum float64
		for _, group := range groups {
			selection, work := line.selectJobs(group.Rank, testRates[:len(group.Work)]), group.Work
			if selection.Effort == media.EffortEconomy {
				work = group.getCheapestWork()
			}
			admitted, minimum = admitted+sumWork(work[:selection.Count]), minimum+float64(group.getCheapestWork()[0])
		}
		require.LessOrEqual(t, admitted, math.Max(budget, minimum))
	})
}

func TestEconomyPrecedesSheddingOnlyIfTheEncoderHasIt(t *testing.T) {
	for _, hasEconomy := range []bool{false, true} {
		c := newTestCluster(t, 3, 50)
		for _, server := range c.servers {
			server.SetEfforts(Efforts{HasEconomy: hasEconomy})
		}
		c.setCapacity(0.85)
		c.advance(10 * time.Second)
		c.lineMoves = 0
		c.advance(time.Minute)
		require.Zero(t, c.lineMoves)
		status, tracker := c.controller.GetStatus(), c.servers[0].Tracker
		require.InDelta(t, 0.84, c.getAdmittedShare(), 0.01)
		require.Equal(t, hasEconomy, status.Line.Action == ActionEconomy)
		require.Equal(t, hasEconomy, status.EconomyChannelCount > 0)
		expected := map[bool]job.Selection{false: {Count: 3}, true: {Count: 4, Effort: media.EffortEconomy}}[hasEconomy]
		require.Equal(t, expected, tracker.SelectJobs(c.now, channel.Channel{ID: 1}, testLadder, testInfo, testOutputs, false))
		require.Equal(t, job.Selection{Count: 4, Rank: Rank{Viewers: 1000}}, tracker.SelectJobs(c.now, channel.Channel{ID: 2, Viewers: 1000}, testLadder, testInfo, testOutputs, false))
	}
}

func TestProtectedChannelKeepsItsLadderUntilTheOthersHaveOnlyTheLowest(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	selectProtected := func() job.Selection {
		return c.servers[0].SelectJobs(c.now, channel.Channel{ID: 7, Protected: true}, testLadder, testInfo, testOutputs, false)
	}
	// The lowest renditions need 2% of the demand, and the protected channel 0.33%.
	for _, step := range []struct {
		share         float64
		expectedCount int
	}{{0.03, 4}, {0.015, 1}} {
		c.setCapacity(step.share)
		for range 8 {
			selectProtected()
			c.advance(4 * time.Second)
		}
		require.Equal(t, job.Selection{Count: step.expectedCount, IsProtected: true, Rank: Rank{IsProtected: true}}, selectProtected())
		require.Equal(t, 1, countSelectedJobs(c.servers[0].Tracker, c.now, 0, 0))
		require.Equal(t, 1, c.controller.GetStatus().ProtectedChannelCount)
	}
}
