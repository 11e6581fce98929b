// Package workerproto defines the protocol between workers and servers: one WebSocket control
// stream per worker, and HTTP/1.1 requests for segment bytes.
//
// A heartbeat every 250 ms describes all jobs of a worker, so a new session needs no other synchronization.
// An assignment is a capability: a bundle of jobs, its time slice, its inputs and the worker's identity,
// signed with the cluster secret. Any server honours it while a job is open and the pool is enabled. A
// repeated upload of the worker's own committed result is confirmed.
//
// # Load balancers
//
// If the worker's address for the cluster is not the answering server's public URL, the worker treats it as
// a load balancer, and names the server that it needs in the header Sparecast-Server. Results that reach
// another server are forwarded. A worker that twice fails to move to a server names it in the header
// Sparecast-Unreachable, and is not sent there for 10 s.
//
// # Limits
//
// A session may send 200 heartbeats a second, of 48 KiB each. A transfer may take 8 s, and a capability
// allows four at a time per server. A result has at most 32 MiB, and about twice its bitrate for a segment
// or four times for a short slice. Frames at quantizer 46 or above, as noise needs, may add up to twice the
// source's size.
//
// Incomplete uploads reserve at most an eighth of storage.memory_limit. Further ones hold only the bytes
// that have arrived, and if those fill their share of the heap, uploads older than 1 s get 503.
package workerproto

import (
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// Routes on a server's public listener.
const (
	// SessionPath is upgraded to the control stream. The bearer token is the join token.
	SessionPath = "/v1/worker/session"
	// InputPath + index returns a bundle's input; see Grant.ListInputs. The bearer token is a capability.
	InputPath = "/v1/worker/input/"
	// ResultPath receives a bundle's results by PUT; see Manifest and Receipt. The bearer token is a capability.
	ResultPath = "/v1/worker/result"
)

// ALPNMarker is an ALPN value that no server selects. A worker offers it, so that a saturated server can do publishers' handshakes first.
const ALPNMarker = "sparecast-worker"

// Request and response headers.
const (
	// ProtocolHeader holds the worker's VersionRange in the request, and the selected version in the response.
	ProtocolHeader = "Sparecast-Protocol"
	// WorkerHeader holds the worker's name.
	WorkerHeader = "Sparecast-Worker"
	// ServerHeader names the server that a load balancer should select. Any other server forwards results to it.
	ServerHeader = "Sparecast-Server"
	// SessionServerHeader names the server of the worker's session in an upload to another server, which passes it on.
	SessionServerHeader = "Sparecast-Session-Server"
	// UnreachableHeader names the server to which the worker was last moved, if it has repeatedly failed to join that.
	UnreachableHeader = "Sparecast-Unreachable"
	// SuccessorHeader, in the response, names the server that gets the worker after a drain or a failure of this one.
	SuccessorHeader = "Sparecast-Successor"
	// NewWorkerHeader is sent by a process that has never been assigned a job. It may be given a trial first.
	NewWorkerHeader = "Sparecast-New-Worker"
	// InstanceHeader holds a random hexadecimal number that distinguishes processes of the same name.
	InstanceHeader = "Sparecast-Instance"
	// ChecksumHeader holds the XXH3-64 of an input in hexadecimal.
	ChecksumHeader = "Sparecast-Checksum"
	// ResultsHeader and EncodeTimeHeader hold a Manifest.
	ResultsHeader    = "Sparecast-Results"
	EncodeTimeHeader = "Sparecast-Encode-Time"
)

const (
	// HeartbeatInterval separates periodic heartbeats. A worker also sends one when an encode ends.
	HeartbeatInterval = timing.Report
	// MinHeartbeatInterval is the least time between any two heartbeats.
	MinHeartbeatInterval = 10 * time.Millisecond
	// TransferTimeout bounds one request; no job's deadline is further away.
	TransferTimeout = 2 * media.TargetDuration
	// MaxSlots is the largest number of cores of one worker.
	MaxSlots = 256
	// MaxAttempts is the largest number of bundles that one worker holds, including transfers.
	MaxAttempts = 4 * MaxSlots
)

// VersionRange is an inclusive range of protocol versions.
type VersionRange struct{ Min, Max byte }

// SupportedVersions are the protocol versions of this build.
var SupportedVersions = VersionRange{Min: 2, Max: StreamVersion}

func (r VersionRange) String() string { return fmt.Sprintf("%d-%d", r.Min, r.Max) }

// OlderServerAdvice ends the refusal of a server that is older than the worker, in every release.
const OlderServerAdvice = "upgrade the server, or run an older worker"

// Negotiate returns the highest version that a server with range r shares with a worker that sent
// the given ProtocolHeader.
func (r VersionRange) Negotiate(header string) (byte, error) {
	var offered VersionRange
	if _, err := fmt.Sscanf(header, "%d-%d", &offered.Min, &offered.Max); err != nil || offered.Min > offered.Max {
		return 0, fmt.Errorf("header %s is %.40q, expected a version range such as %s", ProtocolHeader, header, r)
	}
	switch {
	case offered.Max < r.Min:
		return 0, fmt.Errorf("worker supports protocol versions %s and this server %s: upgrade the worker", offered, r)
	case offered.Min > r.Max:
		return 0, fmt.Errorf("worker supports protocol versions %s and this server %s: %s", offered, r, OlderServerAdvice)
	}
	return min(offered.Max, r.Max), nil
}

// UnknownTokenAdvice is in the refusal of a join token that the cluster has no record of.
const UnknownTokenAdvice = "if it has worked before, restore the cluster's backup"
