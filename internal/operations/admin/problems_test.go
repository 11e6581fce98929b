package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
)

func newHealthyStatus() Status {
	status := Status{
		Server: "s1", HasQuorum: true, ShardCount: 6, Channels: registry.ChannelCounts{Live: 10}, Capacity: 120, Demand: 100, Admitted: 100,
		Renditions: []RenditionStatus{{Name: "low", NotApplicable: 5}, {Name: "high"}}, Pools: []PoolStatus{{WorkerCount: 3}},
	}
	for _, name := range []string{"s1", "s2", "s3"} {
		status.Servers = append(status.Servers, ServerStatus{Name: name, Live: true, ShardCount: 2, WorkerCount: 1})
		status.Metadata.Members = append(status.Metadata.Members, MemberStatus{Name: name, State: "running"})
	}
	return status
}

func TestDiagnoseNamesEachProblem(t *testing.T) {
	require.Empty(t, newHealthyStatus().Diagnose())
	for pattern, change := range map[string]func(s *Status){
		`^warning Starting: [^|]*$`: func(s *Status) { s.HasQuorum, s.IsStarting, s.Servers = false, true, nil },
		`^critical No quorum: .*\|critical 2 servers down: .* s2 and s3\.$`: func(s *Status) {
			s.HasQuorum, s.Servers[1].Error, s.Servers[2].Live, s.Metadata.Members[2].State = false, "refused", false, "unreachable"
			s.Metadata.Problem = `member "s1" is running`
		},
		`^critical No quorum: [^|]*\|critical 2 servers down: .*network: s1 gets no answer from s2 and s3\.$`: func(s *Status) {
			s.HasQuorum, s.Servers[0].Slow, s.Servers[1].Error, s.Servers[2].Error = false, true, "refused", "refused"
		},
		`^critical 2 servers down: [^|]*$`: func(s *Status) { // The loss of the quorum shows later.
			s.Servers[0].Slow, s.Servers[1].Error, s.Servers[2].Error = true, "refused", "refused"
		},
		`^critical Operator needed: .*recover.*s3 may hold`:                  func(s *Status) { s.Metadata.NeedsOperator, s.Metadata.Problem = true, "s3 may hold commits" },
		`^warning Member learner: .* s2 does not count`:                      func(s *Status) { s.Metadata.Members[0].Role, s.Metadata.Members[1].Role = EtcdLeader, EtcdLearner },
		`^warning Member lagging: .* s2 does not count`:                      func(s *Status) { s.Metadata.Members[0].Role, s.Metadata.Members[1].Role = EtcdLeader, EtcdLagging },
		`^warning Member damaged: .* s2 runs from memory`:                    func(s *Status) { s.Metadata.Members[1].Error = "disk is damaged" },
		`^warning Member stopped: .* s2 is stopped: damaged`:                 func(s *Status) { s.Metadata.Members[1].State, s.Metadata.Members[1].Error = "stopped", "damaged" },
		`^critical Shards without an owner: .* 2 of 6 `:                      func(s *Status) { s.Servers[0].ShardCount = 0 },
		`^critical 2 shards failed: Server s2 .*\[3 4\].* Shard 3: checksum`: func(s *Status) { s.Servers[1].FailedShards = map[int]string{3: "checksum", 4: "size"} },
		`^warning Copies missing or unverified: .* 7 stored segments`:        func(s *Status) { s.Servers[2].UnderReplicated = 7 },
		`^warning Server slow: .* s3`:                                        func(s *Status) { s.Servers[2].Draining, s.Servers[2].Slow = true, true },
		`^critical 1 server down: .*\|warning Server slow: .* s3, which does not answer. Unless it has just stopped`: func(s *Status) {
			s.Servers[2].Slow, s.Servers[2].Error = true, "refused"
		},
		`^critical Disk failing: .* s3`:                                         func(s *Status) { s.Servers[2].DiskFailing = true },
		`^critical Only one server: `:                                           func(s *Status) { s.Servers, s.ShardCount = s.Servers[:1], 2 },
		`^warning No controller: .* 9 s old`:                                    func(s *Status) { s.LoadAgeSeconds = 9 },
		`^critical No slots: .*busy`:                                            func(s *Status) { s.Capacity, s.Pools = 0, nil },
		`^warning 1 server saturated: Requests queue for the disks or links of`: func(s *Status) { s.Servers[0].Bottleneck = "disk_or_link" },
		`^warning Servers limit the work: The bottleneck is the servers' CPU`:   func(s *Status) { s.Capacity, s.CutLine.Rendition, s.CutLine.Bottleneck = 80, "720p60", "cpu" },
		`^warning Economy settings: Workers cover 80%.* 4 of 10`:                func(s *Status) { s.Capacity, s.CutLine.EconomyChannelCount = 80, 4 },
		`^warning Shedding: Workers cover 99%.*below priority 0`:                func(s *Status) { s.Capacity, s.CutLine = 99.9, CutLine{Rendition: "high", ShedShare: 0.1} },
		`^warning Not yet restored: `:                                           func(s *Status) { s.Capacity, s.CutLine = 100, CutLine{Rendition: "high", ShedShare: 0.1} },
		`^critical low does not fit`:                                            func(s *Status) { s.Capacity, s.CutLine = 1, CutLine{Rendition: "high", ShedShare: 1} },
		`^warning Shedding: .*high on all unprotected`: func(s *Status) {
			s.Capacity, s.CutLine = 90, CutLine{Rendition: "high", ShedShare: 1, ProtectedChannelCount: 1}
		},
		`^warning Copies slow: .* of s3 is slow[^|]*\|warning Copies missing`: func(s *Status) {
			s.Servers[0].Unresponsive, s.Servers[0].UnderReplicated, s.Servers[1].Unresponsive = []string{"s3"}, 1, []string{"s1"}
		},
		`^warning 1 worker disputed: The pictures of ci/a are called wrong by pool default, .*pool disable`: func(s *Status) {
			s.Verification.Disputed = []verification.Dispute{{Worker: "ci/a", AccusingPools: []string{"default"}}}
		},
		`^warning 1 worker quarantined: .*ci/a\.\|info Too few workers`: func(s *Status) {
			s.Verification = VerificationStatus{IsPoolTooSmall: true, Quarantined: []string{"ci/a"}}
		},
	} {
		status, text := newHealthyStatus(), ""
		change(&status)
		for _, problem := range status.Diagnose() {
			text += fmt.Sprintf("|%s %s: %s", problem.Severity, problem.Title, problem.Text)
		}
		require.NotEmpty(t, text, pattern)
		require.Regexp(t, pattern, text[1:])
	}
}

func TestDescribeServerState(t *testing.T) {
	for expected, change := range map[string]func(s *Status){
		"live":          func(s *Status) { s.Servers[1].Live = false },
		"slow":          func(s *Status) { s.Servers[0].Slow, s.Servers[0].Live = true, false },
		"no peer":       func(s *Status) { s.Servers[0].Slow, s.Servers[1].Live, s.Servers[2].Error = true, false, "refused" },
		"no quorum":     func(s *Status) { s.Servers[0].Slow, s.HasQuorum = true, false },
		"shards failed": func(s *Status) { s.Servers[0].FailedShards = map[int]string{3: "checksum"} },
	} {
		status := newHealthyStatus()
		change(&status)
		require.Equal(t, expected, status.DescribeServerState(status.Servers[0]))
	}
}
