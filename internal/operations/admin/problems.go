package admin

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// Values of Problem.Severity.
const (
	SeverityCritical = "critical"
	SeverityWarning  = "warning"
	SeverityInfo     = "info"
)

// maxNameCount bounds the names that one problem lists.
const maxNameCount = 5

// Problem is one finding about the cluster, for an operator. Programs should read the other fields of Status.
type Problem struct {
	Severity string `json:"severity"`
	Title    string `json:"title"`
	Text     string `json:"text"`
}

type diagnosis struct {
	Status
	problems []Problem
}

// Diagnose lists what is wrong now. The dashboard and the command line both show it.
func (s Status) Diagnose() []Problem {
	d := diagnosis{Status: s, problems: []Problem{}}
	d.checkMetadata()
	d.checkServers()
	d.checkArchive()
	d.checkPurges()
	d.checkWithheldWebhook()
	d.checkCertificates()
	d.checkSettings()
	if s.HasQuorum && !s.IsStarting { // Otherwise these figures are outdated or absent.
		d.checkLayout()
		d.checkShards()
		d.checkCapacity()
		d.checkVerification()
	}
	severities := []string{SeverityCritical, SeverityWarning, SeverityInfo}
	slices.SortStableFunc(d.problems, func(a, b Problem) int {
		return slices.Index(severities, a.Severity) - slices.Index(severities, b.Severity)
	})
	return d.problems
}

func (d *diagnosis) addProblem(severity, title, format string, arguments ...any) {
	d.problems = append(d.problems, Problem{severity, title, fmt.Sprintf(format, arguments...)})
}

func joinNames(names []string) string {
	if len(names) > maxNameCount {
		names = append(slices.Clone(names[:maxNameCount]), fmt.Sprintf("%d more", len(names)-maxNameCount))
	}
	return english.WordSeries(names, "and")
}

func describeBottleneck(bottleneck string) string {
	if bottleneck == "cpu" {
		return "CPU"
	}
	return "disks or links"
}

func (d *diagnosis) checkMetadata() {
	switch {
	case d.IsStarting:
		d.addProblem(SeverityWarning, "Starting", "Server %s serves nothing until it has joined a majority of the etcd members.", d.Server)
	case !d.HasQuorum:
		d.addProblem(SeverityCritical, "No quorum", "Server %s cannot reach a majority of the etcd members. It saves and lists nothing, and its figures are outdated.", d.Server)
	}
	// While a member runs, the group elects a leader or recovers by itself, and Problem only says so.
	isWaiting := d.Metadata.Problem != "" && !slices.ContainsFunc(d.Metadata.Members, func(member MemberStatus) bool { return member.State == "running" })
	if d.Metadata.NeedsOperator {
		d.addProblem(SeverityCritical, "Operator needed", "Start the unreachable etcd members, or run `sparecast server recover`: %s.", d.Metadata.Problem)
	} else if isWaiting {
		d.addProblem(SeverityWarning, "Metadata store waits", "It has no leader: %s.", d.Metadata.Problem)
	}
	hasLeader := slices.ContainsFunc(d.Metadata.Members, func(member MemberStatus) bool { return member.Role == EtcdLeader })
	for _, member := range d.Metadata.Members {
		isServerDown := slices.ContainsFunc(d.Servers, func(server ServerStatus) bool { return server.Name == member.Name && server.isDown() })
		if member.State == "unreachable" {
			causes := strings.Split(member.Error, ": ")
			member.Error = causes[len(causes)-1] // Such as "connection refused", without the request.
		}
		switch {
		case member.State != "running" && !isServerDown:
			d.addProblem(SeverityWarning, "Member "+member.State, "The etcd member on %s is %s.", member.Name, strings.TrimSuffix(member.State+": "+member.Error, ": "))
		case member.State == "running" && member.Error != "":
			d.addProblem(SeverityWarning, "Member damaged", "The etcd member on %s runs from memory: its %s.", member.Name, member.Error)
		case hasLeader && !isServerDown && (member.Role == EtcdLearner || member.Role == EtcdLagging):
			d.addProblem(SeverityWarning, "Member "+member.Role, "The etcd member on %s does not count toward the quorum until it has caught up. "+
				"Stop no other member. If this lasts, check that they reach its etcd ports.", member.Name)
		}
	}
}

// isDown includes a server that does not answer, because heartbeats are not observed without a quorum.
func (s ServerStatus) isDown() bool { return !s.Live || s.Error != "" }

func (d *diagnosis) checkServers() {
	var downNames, unresponsiveNames []string
	var objectCount int
	saturatedNames := map[string][]string{}
	// Without a quorum or a peer, a server cannot distinguish a fault of its own links from the others' failure.
	isCutOff := !d.HasQuorum || d.hasNoPeer()
	for _, server := range d.Servers {
		if server.isDown() && server.Name != d.Server {
			downNames = append(downNames, server.Name)
		}
		if server.Slow && server.Live && !isCutOff {
			text := "The links of %s are slow or lossy, so the others have its work."
			if server.Error != "" { // A server that has died counts as live until its heartbeats are overdue.
				text = "The others have the work of %s, which does not answer. Unless it has just stopped, check its links and its peer URL."
			}
			d.addProblem(SeverityWarning, "Server slow", text, server.Name)
		}
		if server.Bottleneck != "" {
			saturatedNames[server.Bottleneck] = append(saturatedNames[server.Bottleneck], server.Name)
		}
		if server.DiskFailing {
			d.addProblem(SeverityCritical, "Disk failing", "Writes fail on %s; its disk is broken or hangs.", server.Name)
		}
		if server.DiskFull {
			d.addProblem(SeverityCritical, "Disk full", "Server %s has no space for segments. Free some, or raise storage.disk_limit.", server.Name)
		}
		objectCount += server.UnderReplicated
		if server.UnderReplicated > 0 { // Otherwise the verdict may be from its last write, long ago.
			unresponsiveNames = append(unresponsiveNames, server.Unresponsive...)
		}
	}
	for _, bottleneck := range slices.Sorted(maps.Keys(saturatedNames)) {
		names := saturatedNames[bottleneck]
		d.addProblem(SeverityWarning, english.Plural(len(names), "server", "")+" saturated", "Requests queue for the %s of %s, so renditions are given up to keep the sources on time.",
			describeBottleneck(bottleneck), joinNames(names))
	}
	if slices.SortFunc(unresponsiveNames, channel.CompareNames); len(unresponsiveNames) > 0 {
		d.addProblem(SeverityWarning, "Copies slow", "The disk or link of %s is slow, so new segments have both copies in one zone until they are repaired.", joinNames(slices.Compact(unresponsiveNames)))
	}
	if len(downNames) > 0 {
		slices.SortFunc(downNames, channel.CompareNames)
		text := "No heartbeat or no answer from " + joinNames(downNames)
		if isCutOff {
			text = fmt.Sprintf("The cause can also be the network: %s gets no answer from %s", d.Server, joinNames(downNames))
		}
		d.addProblem(SeverityCritical, english.Plural(len(downNames), "server", "")+" down", "%s.", text)
	}
	if d.HasQuorum && len(d.Servers) == 1 {
		d.addProblem(SeverityCritical, "Only one server", "No segment can be saved, because each needs two copies. Start another server.")
	}
	if objectCount > 0 {
		d.addProblem(SeverityWarning, "Copies missing or unverified", "Verified copies on two hosts, and in two zones if there are several, are lacking for %s. Stop no further server until repair has ended.",
			english.Plural(objectCount, "stored segment", ""))
	}
}

func (d *diagnosis) checkShards() {
	unownedCount := d.ShardCount
	for _, server := range d.Servers {
		unownedCount -= server.ShardCount
		if indexes := slices.Sorted(maps.Keys(server.FailedShards)); len(indexes) > 0 {
			d.addProblem(SeverityCritical, english.Plural(len(indexes), "shard", "")+" failed", "Server %s cannot load or commit %v, whose channels are stopped. Shard %d: %s.",
				server.Name, indexes, indexes[0], server.FailedShards[indexes[0]])
		}
	}
	if unownedCount > 0 {
		d.addProblem(SeverityCritical, "Shards without an owner", "The channels of %d of %d shards save and list nothing until a running server that is not draining claims them.",
			unownedCount, d.ShardCount)
	}
}

func (d *diagnosis) checkCapacity() {
	const consequence = "Viewers get only the source, and stall if their link is slower than it."
	line, workerCount := d.CutLine, d.CountWorkers()
	coverage := math.Floor(100 * d.Capacity / max(d.Demand, 1))
	switch {
	case d.LoadAgeSeconds > timing.Failover.Seconds():
		d.addProblem(SeverityWarning, "No controller", "Capacity, demand and the cut line are %.0f s old, and the shed order across servers is not kept.", d.LoadAgeSeconds)
	case d.Channels.Live == 0:
	case d.Capacity == 0 && workerCount == 0: // A worker that is moving between servers is attached to none, but counts as capacity.
		d.addProblem(SeverityCritical, "No workers", consequence)
	case line.Bottleneck != "" && (line.Rendition != "" || line.IsProtected || line.EconomyChannelCount > 0):
		d.addProblem(SeverityWarning, "Servers limit the work", "The bottleneck is the servers' %s, so more workers would not help. Quality returns within 30 s once the servers keep up. Shed: %s.",
			describeBottleneck(line.Bottleneck), d.DescribeCutLine())
	case d.Capacity == 0 && d.CountWorkersWithoutSlots() == workerCount:
		d.addProblem(SeverityCritical, "No slots", "None of the workers offers a slot: other work keeps their hosts' cores busy, or they are stopping or suspended. "+consequence)
	case line.Rendition != "" && line.Rendition == d.findLastShedRendition() && line.ShedShare >= 1 && d.Admitted > d.Capacity &&
		(line.IsProtected || line.ProtectedChannelCount == 0):
		d.addProblem(SeverityCritical, d.Renditions[0].Name+" does not fit", "Every other rendition is shed already. Add workers.")
	case line.Rendition == "" && !line.IsProtected && line.EconomyChannelCount == 0:
	case coverage >= 100:
		d.addProblem(SeverityWarning, "Not yet restored", "The capacity meets the demand. Quality returns once that has been stable for up to 20 s, and jobs and servers keep up. Shed: %s.",
			d.DescribeCutLine())
	case line.Rendition == "" && !line.IsProtected:
		d.addProblem(SeverityWarning, "Economy settings", "Workers cover %.0f%% of the demand. Shed: %s.", coverage, d.DescribeCutLine())
	default:
		d.addProblem(SeverityWarning, "Shedding", "Workers cover %.0f%% of the demand. Shed: %s.", coverage, d.DescribeCutLine())
	}
}

func (d *diagnosis) checkVerification() {
	if names := d.Verification.Quarantined; len(names) > 0 {
		d.addProblem(SeverityWarning, english.Plural(len(names), "worker", "")+" quarantined", "Wrong pictures or invalid data came from %s.", joinNames(names))
	}
	var names, pools []string
	for _, dispute := range d.Verification.Disputed {
		names, pools = append(names, dispute.Worker), append(pools, dispute.AccusingPools...)
	}
	if pools = slices.Compact(slices.Sorted(slices.Values(pools))); len(names) > 0 {
		d.addProblem(SeverityWarning, english.Plural(len(names), "worker", "")+" disputed", "The pictures of %s are called wrong by %s %s, with too few votes for a removal. "+
			"Watch a rendition, and run 'sparecast pool disable' on the pool at fault, or add a worker that can decide: in the accused one's pool, or in a further pool.",
			joinNames(names), english.PluralWord(len(pools), "pool", ""), joinNames(pools))
	}
	if d.Verification.IsPoolTooSmall && d.CountWorkers() > 0 {
		d.addProblem(SeverityInfo, "Too few workers to verify", "Removing a worker that returns wrong pictures takes two votes: one from each other pool, "+
			"and one from each other worker of its own pool that has a slot and its own name. A pool's only worker can also admit the fault.")
	}
}
