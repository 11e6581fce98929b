package cluster

// State is what a server does for the cluster. Every server derives it from the same membership records.
type State uint8

const (
	// StateDown is that of a server that has left or is silent. The others have all of its work.
	StateDown State = iota
	// StateServing is the only state in which a server receives shards, workers and regular copies.
	StateServing
	// StateDraining is that of a healthy server that hands over its work gradually, and still serves reads.
	StateDraining
	// StateSlow is that of a live server with a fault. The others take its work at once, and it refuses viewers.
	// The number of such servers has a limit; see package membership.
	StateSlow
)

// Reason says why a server is not in StateServing. The values appear in the status and in logs.
type Reason string

const (
	// ReasonDrain belongs to StateDraining, and stays if the server then stops or fails.
	ReasonDrain Reason = "drain"
	// ReasonSilent means that the server's heartbeats are missing. It is down for the others, and slow in its own view.
	ReasonSilent Reason = "silent"
	// ReasonLateProbes means that the server's links are slow or lossy, or that it lacks CPU time.
	ReasonLateProbes Reason = "late_probes"
	// ReasonIsolated means that the server cannot connect to the others. Only the server itself knows that.
	ReasonIsolated Reason = "isolated"
)

// IsLive reports whether the server's process runs and commits heartbeats.
func (s Server) IsLive() bool { return s.State != StateDown }

// IsEligible reports whether the server may receive shards and workers, and is a regular target for copies.
func (s Server) IsEligible() bool { return s.State == StateServing }

// IsResponsive reports whether the server is neither down nor slow.
func (s Server) IsResponsive() bool { return s.State == StateServing || s.State == StateDraining }

// IsSlow reports whether the server is in StateSlow.
func (s Server) IsSlow() bool { return s.State == StateSlow }

// IsDraining reports whether the server hands over its work, on request or because it is slow, or has stopped during a drain.
func (s Server) IsDraining() bool {
	return s.IsSlow() || s.State == StateDraining || s.Reason == ReasonDrain
}

// CanSaveSegments is false if the server cannot reach the owners of some shards, so that its publishers must use another.
func (s Server) CanSaveSegments() bool {
	return s.Reason != ReasonIsolated
}
