package cluster

// MaxDerating leaves a server a twentieth of a full share, so that it keeps measuring itself.
const MaxDerating Derating = 95

// Derating is the percentage by which a server has lowered its own weight, up to MaxDerating.
// A server publishes it from format version 4. It changes at most every few seconds.
type Derating uint8

// GetWeight returns the server's share of the work relative to that of a server without a bottleneck, in (0, 1].
// It steers shards, copies, workers, viewers and publishers among the eligible servers.
func (s Server) GetWeight() float64 { return 1 - float64(min(s.Derating, MaxDerating))/100 }
