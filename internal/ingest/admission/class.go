package admission

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// The order in which a server without idle CPU time starts its clients' requests (journal/essential-first.md).
const (
	levelSource priority.Level = iota
	// levelLowest precedes the reads, because a late read is only late, and a late result is a gap. It also has the
	// woken reloads: they have waited once, cost little, and a gap at its deadline leaves them only 0.2 s.
	levelLowest
	// levelEssential has the reads of one cache. A client whose read waits opens another connection, so its handshake must not pass them.
	levelEssential
	// levelHot has the reads of hot channels within the viewers' shares. Their backlog is no sign of overload, since one listing wakes them all.
	levelHot
	levelSheddable
	levelStart
	// levelHandshake has the handshakes beyond their shares. It follows all transfers, because a client whose transfer waits opens another connection, which costs more.
	levelHandshake
	levelJoin
	// levelViewerHandshake is levelHandshake for the viewers' own listener. They can send any number, which must not hold back publishers and workers.
	levelViewerHandshake
	// levelSurplus has what exceeds the guaranteed share of its class.
	levelSurplus
	levelHotSurplus
	levelArchive
)

var _ [priority.LevelCount - 1 - levelArchive]struct{} // The queue has a list for each level.

// Class is a kind of clients' work.
type Class int

// The classes.
const (
	ClassSource Class = iota
	// ClassWorker is a worker's transfer for the lowest rendition.
	ClassWorker
	// ClassSheddable is any other transfer of a worker.
	ClassSheddable
	// ClassStart is the first segment on a channel that is not live. A flood of them must not delay the live channels.
	ClassStart
	// ClassJoin is the start of a worker's session. While handshakes wait, the worker would get jobs but no
	// connection for them. The refusal precedes the worker's timeout, which would close the connection.
	ClassJoin
	// ClassAdmin is a write of the admin API, or a request for the status or the metrics, with a valid credential.
	ClassAdmin
	// ClassAPIRead is any other request of the admin API with a valid token. A site can cause any number of them.
	ClassAPIRead
	// ClassAnonymous is a request of the admin API or the dashboard without one.
	ClassAnonymous
	// classListing is the work of Pacer.RunListing.
	classListing
	// ClassArchive is a viewer's request for a recording or a clip.
	ClassArchive
	// ClassHandshake is the TLS handshake of a publisher, a viewer or an operator.
	ClassHandshake
	// ClassRTMPSHandshake is that of a client that can only be a publisher, so viewers cannot use up its share.
	ClassRTMPSHandshake
	// ClassViewerHandshake is that of a client of the viewers' own listener.
	ClassViewerHandshake
	// ClassWorkerHandshake is that of a worker. Its share gives the workers of a failed server one connection each, for the lowest rendition.
	ClassWorkerHandshake
	classViewer
	// classReload is the response to a blocking reload. One commit can wake any number of them.
	classReload
	classCount
)

// Estimates of CPU time.
const (
	// requestCost is that of a read that shares its forwarding and its read of etcd with no other.
	requestCost   = 200 * time.Microsecond
	transferCost  = 2 * requestCost
	handshakeCost = time.Millisecond
	// responseCost is that of each response, and again of each bytesPerResponseCost.
	responseCost         = 40 * time.Microsecond
	bytesPerResponseCost = 64 << 10
	// generationCostPerByte is that of joining segments, of extracting audio, and of rendering a recording's playlist.
	generationCostPerByte = time.Nanosecond
)

// guaranteedShare of the cores is the least that the viewers get before the higher renditions.
const guaranteedShare = 0.2

type classPolicy struct {
	level priority.Level
	cost  time.Duration
	// share, if set, is the part of the cores that the class gets at level. The rest waits at surplusLevel.
	// Anyone can send these requests, and could otherwise starve the levels below.
	share        float64
	surplusLevel priority.Level
	// timeout, if set, ends the wait. The head of a longer queue would belong to clients that have given up.
	timeout time.Duration
	// isPromoted moves a request to levelEssential at its timeout. Its job has usually been given up by then, and its
	// refusal frees a connection that the worker needs for the lowest rendition.
	isPromoted bool
}

var classPolicies = [classCount]classPolicy{
	ClassSource:          {level: levelSource, cost: transferCost},
	ClassHandshake:       {level: levelEssential, cost: handshakeCost, share: guaranteedShare / 4, surplusLevel: levelHandshake, timeout: timing.Failover},
	ClassRTMPSHandshake:  {level: levelEssential, cost: handshakeCost, share: guaranteedShare / 4, surplusLevel: levelHandshake, timeout: timing.Failover},
	ClassViewerHandshake: {level: levelEssential, cost: handshakeCost, share: guaranteedShare / 4, surplusLevel: levelViewerHandshake, timeout: timing.Failover},
	ClassWorker:          {level: levelLowest, cost: transferCost},
	ClassJoin:            {level: levelEssential, cost: requestCost, share: guaranteedShare / 200, surplusLevel: levelJoin, timeout: timing.Failure / 2},
	ClassAdmin:           {level: levelEssential, cost: requestCost, share: guaranteedShare / 10, surplusLevel: levelSurplus},
	ClassAPIRead:         {level: levelEssential, cost: requestCost, share: guaranteedShare / 10, surplusLevel: levelSurplus, timeout: media.TargetDuration},
	ClassAnonymous:       {level: levelEssential, cost: requestCost, share: guaranteedShare / 100, surplusLevel: levelArchive, timeout: media.TargetDuration},
	classListing:         {level: levelEssential, cost: responseCost, share: guaranteedShare / 10, surplusLevel: levelSurplus, timeout: media.TargetDuration},
	classViewer:          {level: levelEssential, cost: requestCost, share: guaranteedShare, surplusLevel: levelSurplus, timeout: media.TargetDuration},
	classReload:          {level: levelLowest, cost: responseCost, share: guaranteedShare, surplusLevel: levelSurplus},
	ClassWorkerHandshake: {level: levelLowest, cost: handshakeCost, share: guaranteedShare / 4, surplusLevel: levelHandshake, timeout: timing.Failover},
	ClassSheddable:       {level: levelSheddable, cost: transferCost, timeout: timing.Failure, isPromoted: true},
	ClassStart:           {level: levelStart, cost: transferCost},
	ClassArchive:         {level: levelArchive, cost: requestCost, timeout: media.TargetDuration},
}
