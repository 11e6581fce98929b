package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

const pressureTimeout = timing.Failure

var errPendingTakeover = errors.New("server's pressure is unknown until the pending takeover has ended")

// getPressure fails on a server of an earlier release.
var getPressure = peer.Method[struct{}, admission.Pressure]("/peer/v1/server/pressure")

func (s *server) getPressure(context.Context, struct{}) (admission.Pressure, error) {
	if s.shards.HasPendingTakeover() { // The survivor that has loaded its shards first would take itself for a bottleneck.
		return admission.Pressure{}, errPendingTakeover
	}
	return s.admission.GetPressure(), nil
}

// adjustWeight publishes the share of the work that this server can carry, until ctx ends.
func (s *server) adjustWeight(ctx context.Context) {
	var controller admission.WeightController
	var published cluster.Derating
	for monotonic.Sleep(ctx, 2*admission.SampleInterval) {
		condition := s.assessCondition(ctx)
		if derating := controller.AddSample(monotonic.Now(), condition); derating != published {
			if derating > published {
				pressure := s.admission.GetPressure()
				s.logger.Warn("lowering this server's weight; the others take part of its work",
					"weight", cluster.Server{Derating: derating}.GetWeight(), "write_latency", pressure.Latency, "cpu_share", pressure.CPUShare,
					"fullness", pressure.Fullness)
			}
			published = derating
			s.membership.SetDerating(derating)
		}
		// A slow server has no effective weight, but its clients return at the instant at which it does.
		view, _ := s.membership.GetView()
		s.steering.SetWeight(cmp.Or(view.GetOwnEffectiveWeight(), view.GetSelf().GetWeight()), controller.HasRelapsed())
	}
}

func (s *server) assessCondition(ctx context.Context) admission.Condition {
	view, _ := s.membership.GetView()
	pressure := s.admission.GetPressure()
	if s.health.IsBusy() && s.replica.GetStatus().LongestWait <= writelatency.Queued {
		pressure.Latency = 0 // It is that of the links, which are as full on the other servers.
	}
	switch self := view.GetSelf(); {
	case !view.HasQuorum && self.Reason != cluster.ReasonIsolated: // The heartbeats of every server are late without a quorum.
		return admission.ConditionUnknown
	case self.IsSlow() && (self.Reason != cluster.ReasonLateProbes || s.controller.IsClusterSaturated()):
		return admission.ConditionCutOff
	case self.IsSlow():
		return admission.ConditionSlow
	case !pressure.IsHigh() || !pressure.IsBottleneck(s.fetchNeighborPressures(ctx, view)):
		return admission.ConditionHealthy
	case s.controller.IsClusterSaturated(): // The others have room only because they shed.
		return admission.ConditionUnknown
	}
	return admission.ConditionBottleneck
}

// fetchNeighborPressures asks the eligible neighbors now. A periodic report would be older than this
// server's own pressure, so each server would take the start of a general overload for its own.
func (s *server) fetchNeighborPressures(ctx context.Context, view *cluster.View) (pressures []admission.Pressure) {
	ctx, cancel := context.WithTimeout(ctx, pressureTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, neighbor := range slices.DeleteFunc(view.ListNeighbors(), func(other cluster.Server) bool { return !other.IsEligible() }) {
		calls.Go(func() {
			if pressure, err := getPressure.Call(ctx, s.peerClient, neighbor.PeerURL, struct{}{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				pressures = append(pressures, pressure)
			}
		})
	}
	calls.Wait()
	return pressures
}

// describeCapacityLayout returns the layout for admission.
func (s *server) describeCapacityLayout(view *cluster.View) admission.Layout {
	var memberZones []string
	for _, member := range s.metadata.GetStatus().Members {
		zone := member.Zone // A server with metadata_only never registers.
		if server, isRegistered := view.FindServer(cluster.ComputeServerID(member.Name)); isRegistered {
			zone = server.Zone
		}
		memberZones = append(memberZones, zone)
	}
	layout := admission.DescribeLayout(view, memberZones)
	layout.HasPendingTakeover = s.shards.HasPendingTakeover()
	return layout
}
