package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	probePath      = "/peer/v1/health"
	probeProcedure = "probe"
	// probeVersion is the cluster format version that introduced probes, so every probed server reads it.
	probeVersion   = 2
	trafficVersion = 4
	// probeTimeout is below TCP's minimum retransmission timeout of 200 ms. A link has one probe in
	// flight, so no later packet reveals a loss sooner, and each lost packet makes a probe late.
	probeTimeout = 3 * timing.Tick
	// Padding exceeds a jumbo frame. On a link that drops only large packets, it blocks the probes behind it.
	paddingProcedure = "padding"
	paddingSize      = 9 << 10
	paddingTicks     = tick(timing.Failure / timing.Tick)
)

var (
	errOtherServer = errors.New("leads to another server")
	errStarved     = errors.New("server gets too little CPU time")
)

type probe struct {
	sender       cluster.ServerID
	processID    uint64
	accused      []cluster.ServerID
	hasLateLinks bool // Most of the sender's links are not clean.
	traffic      traffic
}

func (p *probe) CodeFields(c *wire.Codec) {
	wire.Int(c, &p.sender)
	wire.Fixed(c, &p.processID)
	wire.Slice(c, &p.accused, func(id *cluster.ServerID, c *wire.Codec) { wire.Int(c, id) })
	wire.Bool(c, &p.hasLateLinks)
	if c.Version() >= trafficVersion {
		wire.Int(c, &p.traffic.sentByteCount)
		wire.Bool(c, &p.traffic.seesQueues)
		wire.Bool(c, &p.traffic.isBusy)
		wire.Bool(c, &p.traffic.lacksCPUTime)
	}
}

// RegisterPeerRoutes registers the route that answers probes.
func (m *Monitor) RegisterPeerRoutes(router httpapi.Router) {
	router.HandleFunc("GET "+probePath, peer.Procedures{
		probeProcedure:   m.receiveProbe,
		paddingProcedure: func(_ context.Context, padding []byte) ([]byte, error) { return slices.Clone(padding), nil },
	}.ServeHTTP)
}

func (m *Monitor) encodeProbe() []byte {
	version := byte(probeVersion)
	if m.options.Format.GetVersion() >= trafficVersion {
		version = trafficVersion
	}
	return wire.Append(nil, version, &probe{m.options.Self, m.processID, m.report.Accusations[m.options.Self], m.hasLateLinks, m.traffic})
}

// encodeEmptyProbe returns a probe without a sender, which changes nothing in its receiver.
func encodeEmptyProbe() []byte { return wire.Append(nil, probeVersion, new(probe)) }

// callProbe fails if another server than expected answers. An earlier release does not say who it is.
func (m *Monitor) callProbe(ctx context.Context, expected cluster.ServerID, peerURL string, request []byte) error {
	actual, err := m.options.Client.Call(ctx, peerURL+probePath, probeProcedure, request)
	if len(actual) > 0 && string(actual) != expected.String() {
		return fmt.Errorf("%s %w, which has ID %.8s instead of %s", peerURL, errOtherServer, actual, expected)
	}
	return err
}

// CheckOwnURL fails only if another server answers at peerURL. A server may be unable to reach its own address.
func (m *Monitor) CheckOwnURL(ctx context.Context, peerURL string) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Failure)
	defer cancel()
	if err := m.callProbe(ctx, m.options.Self, peerURL, encodeEmptyProbe()); errors.Is(err, errOtherServer) {
		return err
	}
	return nil
}

func (m *Monitor) sendProbe(ctx context.Context, id cluster.ServerID, peerURL string, l *link, request []byte) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	start := time.Now()
	err := m.callProbe(ctx, id, peerURL, request)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isMisdirected := errors.Is(err, errOtherServer)
	if isMisdirected && !l.isMisdirected {
		m.options.Logger.Error("a peer's advertise.peer_url is wrong", "peer", id, "error", err)
	}
	l.isMisdirected, l.isRefused = isMisdirected, errors.Is(err, peer.ErrStreamFailed)
	if l.isProbing = false; err != nil {
		l.missedAt = m.now
	}
	if err != nil || l.dials.isBlocked() {
		l.addLateProbe(m.now)
	} else {
		l.addTimelyProbe()
		l.queues.addRoundTrip(time.Since(start))
		m.respondedAt = m.now
	}
}

func (m *Monitor) sendPadding(ctx context.Context, peerURL string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, _ = m.options.Client.Call(ctx, peerURL+probePath, paddingProcedure, make([]byte, paddingSize)) // Only the probes count.
}

// checkDial finds a firewall that passes only established connections, such as the probes'. A failure counts only if
// haveProbesPassed, which runs under the mutex, confirms that those worked since the tick at which the dial began.
func (m *Monitor) checkDial(ctx context.Context, peerURL string, failures *dialFailures, haveProbesPassed func(start tick) bool) {
	if m.options.CanConnect == nil {
		return
	}
	m.mutex.Lock()
	start := m.now
	m.mutex.Unlock()
	canConnect := m.options.CanConnect(ctx, peerURL)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if canConnect {
		*failures = 0
	} else if haveProbesPassed(start) {
		*failures++
	}
}

// checkEgress waits longer than a probe, because a server with slow links can still save segments.
func (m *Monitor) checkEgress(ctx context.Context, id cluster.ServerID, peerURL string) {
	ctx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	if m.callProbe(ctx, id, peerURL, encodeEmptyProbe()) == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.respondedAt = m.now
	}
}

func (m *Monitor) receiveProbe(_ context.Context, request []byte) ([]byte, error) {
	var p probe
	if err := wire.Decode(request, wire.LatestVersion, &p); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if l := m.links[p.sender]; l != nil {
		if l.processID != p.processID { // A new process does not answer for its predecessor.
			*l = link{isProbing: l.isProbing, processID: p.processID}
		}
		if l.heardAt, l.accused, l.traffic = m.now, p.accused, p.traffic; slices.Contains(p.accused, m.options.Self) {
			m.accusedAt = m.now
		} else if p.hasLateLinks {
			m.peerHadLateLinksAt = m.now
		}
	}
	if m.isStarved {
		return nil, errStarved
	}
	return []byte(m.options.Self.String()), nil
}
