package cluster

// MaxDerating leaves a server a twentieth of a full share, so that it keeps measuring itself.
const MaxDerating Derating = 95

// Derating is the percentage by which a server has lowered its own weight, up to MaxDerating.
// A server publishes it from format version 4. It changes at most every few seconds.
type Derating uint8

// GetWeight returns the server's share of the work relative to that of a server without a bottleneck, in (0, 1].
// It steers shards, copies, workers, viewers and publishers among the eligible servers.
func (s Server) GetWeight() float64 { return float64(100-min(s.Derating, MaxDerating)) / 100 }

// GetOwnEffectiveWeight returns this server's element of ListEffectiveWeights, or 0.
func (v *View) GetOwnEffectiveWeight() float64 {
	for index, weight := range v.ListEffectiveWeights() {
		if v.Servers[index].ID == v.Self {
			return weight
		}
	}
	return 0
}

// minTotalDerating is the weight that the eligible servers together may always give up.
const minTotalDerating = 0.25

// ListEffectiveWeights returns a weight for each element of Servers: 0 unless it is eligible, and 1 for the strongest.
// Failures and deratings together take at most a third of the servers out of use, or one. Beyond that the deratings
// are scaled down, because the other servers would have no room for the work either.
func (v *View) ListEffectiveWeights() []float64 {
	var maxWeight, totalWeight, eligibleCount float64
	for _, server := range v.Servers {
		if server.IsEligible() {
			maxWeight, totalWeight, eligibleCount = max(maxWeight, server.GetWeight()), totalWeight+server.GetWeight(), eligibleCount+1
		}
	}
	serverCount := float64(len(v.Servers))
	allowedDerating := max(minTotalDerating, max(1, serverCount/3)-(serverCount-eligibleCount))
	scale := allowedDerating / max(allowedDerating, eligibleCount-totalWeight/maxWeight)
	weights := make([]float64, len(v.Servers))
	for index, server := range v.Servers {
		if server.IsEligible() {
			weights[index] = 1 - scale*(1-server.GetWeight()/maxWeight)
		}
	}
	return weights
}
