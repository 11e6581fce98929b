package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

func TestAddedServerGetsItsShareWithinAMinuteWithAnyShardCount(t *testing.T) {
	for _, shardCount := range []int{4, 64, 127, MaxCount} {
		view := &cluster.View{Self: 4}
		for id := range view.Self {
			view.Servers = append(view.Servers, cluster.Server{ID: id + 1, State: cluster.StateServing})
		}
		owners := make([]ownerRecord, shardCount)
		for index := range owners {
			owners[index].server = cluster.ServerID(1 + index%3)
		}
		claimedCount := 0
		for range (time.Minute - rebalanceDelay) / rebalanceInterval {
			for _, index := range planClaims(view, owners, make([]int64, len(owners)), true) {
				owners[index].server = view.Self
				claimedCount++
			}
		}
		require.InDelta(t, shardCount/4, claimedCount, 1, "%d shards", shardCount)
	}
}

func TestServerWithoutSpareCPUKeepsNoOtherFromItsShare(t *testing.T) {
	view := &cluster.View{Self: 3, Servers: []cluster.Server{{ID: 1, State: cluster.StateServing}, {ID: 2, State: cluster.StateServing}, {ID: 3, State: cluster.StateServing}}}
	owners, claimedCount := slices.Repeat([]ownerRecord{{server: 1}}, 63), 0
	for range owners { // Server 2 claims nothing.
		for _, index := range planClaims(view, owners, make([]int64, len(owners)), true) {
			owners[index].server = view.Self
			claimedCount++
		}
	}
	require.Equal(t, len(owners)/3, claimedCount)
}

// planModel applies every server's claims to one assignment.
type planModel struct {
	view   cluster.View
	owners []ownerRecord
	loads  []int64
	random *rand.Rand
}

func newPlanModel(serverCount, shardCount int) *planModel {
	m := &planModel{owners: make([]ownerRecord, shardCount), loads: make([]int64, shardCount), random: rand.New(rand.NewPCG(1, 2))}
	for id := range cluster.ServerID(serverCount) {
		m.view.Servers = append(m.view.Servers, cluster.Server{ID: id + 1, State: cluster.StateServing})
	}
	m.runUntilStable()
	return m
}

// addChannels adds channels whose bitrates differ tenfold.
func (m *planModel) addChannels(count int) {
	for range count {
		m.loads[m.random.IntN(len(m.loads))] += channelLoad + 300_000 + m.random.Int64N(2_700_000)
	}
}

// runRound lets all servers plan from the same inputs, and returns the number of claims.
func (m *planModel) runRound(mayRebalance bool) (claimCount int) {
	previous := slices.Clone(m.owners)
	for _, server := range m.view.Servers {
		m.view.Self = server.ID
		for _, index := range planClaims(&m.view, previous, m.loads, mayRebalance) {
			m.owners[index].server, claimCount = server.ID, claimCount+1
		}
	}
	return claimCount
}

func (m *planModel) runUntilStable() (claimCount int) {
	for count := m.runRound(true); count > 0; count = m.runRound(true) {
		claimCount += count
	}
	return claimCount
}

// listLoadShares returns each server's load relative to the mean of the eligible ones.
func (m *planModel) listLoadShares() []float64 {
	shares, totalLoad := make([]float64, len(m.view.Servers)), 0.0
	for _, load := range m.loads {
		totalLoad += float64(load)
	}
	for index, owner := range m.owners {
		shares[owner.server-1] += float64(m.loads[index]) / totalLoad * float64(len(m.view.ListEligible(0)))
	}
	return shares
}

func TestUnevenLoadIsBalanced(t *testing.T) {
	m := newPlanModel(72, 432)
	m.addChannels(1000)
	require.Greater(t, slices.Max(m.listLoadShares()), 1.5)
	require.Less(t, m.runUntilStable(), len(m.owners)/3)
	require.Less(t, slices.Max(m.listLoadShares()), 1.2)
}

func TestSmallChangesOfTheLoadMoveNoShard(t *testing.T) {
	m := newPlanModel(3, 64)
	m.addChannels(3000)
	m.runUntilStable()
	m.addChannels(100)
	require.Zero(t, m.runUntilStable())
}

func TestOrphansAreDividedByLoadInOneRound(t *testing.T) {
	m := newPlanModel(6, 64)
	m.addChannels(600)
	m.runUntilStable()
	orphanCount := len(slices.DeleteFunc(slices.Clone(m.owners), func(owner ownerRecord) bool { return owner.server != 1 }))
	m.view.Servers[0].State = cluster.StateDown
	require.Equal(t, orphanCount, m.runRound(false))
	require.Zero(t, m.listLoadShares()[0])
	require.Less(t, slices.Max(m.listLoadShares()), 1.06)
}

func TestLoadFollowsTheWeight(t *testing.T) {
	m := newPlanModel(6, 256)
	m.addChannels(3000)
	for _, derating := range []cluster.Derating{60, cluster.MaxDerating, 0} {
		m.view.Servers[4].Derating = derating
		m.runUntilStable()
		weight := m.view.Servers[4].GetWeight()
		require.InDelta(t, 6*weight/(5+weight), m.listLoadShares()[4], 0.1, "weight %v", weight)
	}
}

func TestDeratedSurvivorStillTakesItsPartOfAFailure(t *testing.T) {
	m := newPlanModel(3, 64)
	m.addChannels(3000)
	m.view.Servers[1].Derating = cluster.MaxDerating
	m.runUntilStable()
	m.view.Servers[0].State = cluster.StateDown
	m.runRound(false)
	require.Less(t, m.listLoadShares()[2], 1.2)
}
