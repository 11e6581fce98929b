package admission

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
)

// minViewerWeight is the weight below which a server refuses a part of its viewers. Above it, shards and
// copies relieve the server, without an error for viewers who know no other server.
const minViewerWeight = 0.5

// minRefusedSize is the size of a response below which an error and a retry would save nothing.
const minRefusedSize = 8 << 10

var errLowWeight = errors.New("this server has less capacity than the others; retry on another server")

// Steering applies a server's weight to the clients, who choose their servers themselves.
type Steering struct {
	state atomic.Pointer[steeringState]
}

type steeringState struct{ weight, viewerShare float64 }

// NewSteering returns the steering of a server with full weight.
func NewSteering() *Steering {
	s := new(Steering)
	s.SetWeight(1, false)
	return s
}

// SetWeight takes the server's effective weight, and WeightController.HasRelapsed. A passing fault refuses no viewer.
func (s *Steering) SetWeight(weight float64, hasRelapsed bool) {
	state := steeringState{weight: weight, viewerShare: 1}
	if hasRelapsed {
		state.viewerShare = min(1, weight/minViewerWeight)
	}
	s.state.Store(&state)
}

// GetWeight returns the weight that publishers are told.
func (s *Steering) GetWeight() float64 { return s.state.Load().weight }

// RefusesViewers reports whether AdmitViewerBytes can fail.
func (s *Steering) RefusesViewers() bool { return s.state.Load().viewerShare < 1 }

// AdmitViewerBytes returns an error if another server should send a segment of size bytes.
func (s *Steering) AdmitViewerBytes(size int) error {
	if size >= minRefusedSize && rand.Float64() >= s.state.Load().viewerShare {
		return errLowWeight
	}
	return nil
}
