package timeline

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// scenarioPublisher is a stream if it has opened a session, and otherwise sends numbered segments.
type scenarioPublisher struct {
	report      Report
	isReporting bool
	nextIndex   int64
	lastSource  Source
	serverID    uint32
}

const secondServerID = 2

type sessionScenario struct {
	*owner
	publishers map[string]*scenarioPublisher
}

var (
	scenarioActivities = map[string]Activity{"idles": ActivityIdle, "sends": ActivitySending, "lags": ActivityBacklog, "ends": ActivityEnded, "leaves": ActivityClosed}
	scenarioVerdicts   = [...]string{VerdictPublish: "publish", VerdictWait: "wait", VerdictStandby: "standby", VerdictYield: "yield", VerdictClosed: "closed"}
	scenarioErrors     = map[error]string{nil: "ok", ErrChannelBusy: "busy", ErrBroadcastClosed: "closed", ErrTooManyStandbys: "full"}
)

func describeError(err error) string {
	for known, word := range scenarioErrors {
		if errors.Is(err, known) {
			return word
		}
	}
	return err.Error()
}

// TestSessionScenarios runs testdata/sessions.txt, which describes its own syntax.
func TestSessionScenarios(t *testing.T) {
	text, err := os.ReadFile("testdata/sessions.txt")
	require.NoError(t, err)
	for _, scenario := range strings.Split(string(text), "\n== ")[1:] {
		lines := strings.Split(strings.TrimSpace(scenario), "\n")
		t.Run(lines[0], func(t *testing.T) {
			s := sessionScenario{newOwner(t), map[string]*scenarioPublisher{}}
			for index, line := range lines[1:] {
				for step := range strings.SplitSeq(line, ";") {
					command, expected, hasExpectation := strings.Cut(step, " -> ")
					outcome := s.runStep(strings.Fields(command))
					if hasExpectation {
						require.Equal(t, expected, outcome, "line %d: %s", index+1, step)
					} else {
						require.Contains(t, []string{"ok", "publish"}, outcome, "line %d: %s", index+1, step)
					}
				}
			}
		})
	}
}

func (s *sessionScenario) runStep(words []string) (outcome string) {
	switch words[0] {
	case "after":
		duration, err := time.ParseDuration(words[1])
		require.NoError(s.t, err)
		for range duration / ReportInterval {
			s.advance(ReportInterval)
			for _, p := range s.publishers {
				if p.isReporting {
					s.ReportSession(p.report, s.now)
				}
			}
		}
		return "ok"
	case "failover":
		s.changeOwner(s.settings.Ladder[0].Height)
		if slices.Contains(words, "elsewhere") {
			s.RecordServerFailure(secondServerID, s.now)
		}
		return "ok"
	case "standbys":
		s.commit(nil)
		var names []string
		for _, standby := range s.follower.sessions.standbys {
			names = append(names, standby.Broadcast)
		}
		return "[" + strings.Join(names, " ") + "]"
	case "live":
		return strconv.FormatBool(s.follower.IsLive())
	case "announced":
		return s.follower.GetAnnouncedBroadcast()
	}
	if s.publishers[words[0]] == nil {
		s.publishers[words[0]] = &scenarioPublisher{report: Report{Broadcast: words[0]}}
	}
	p := s.publishers[words[0]]
	p.report.IsTakeover = p.report.IsTakeover || slices.Contains(words, "takeover")
	if slices.Contains(words, "elsewhere") {
		p.serverID = secondServerID
	}
	return s.runAction(p, words[1])
}

func (s *sessionScenario) runAction(p *scenarioPublisher, action string) (outcome string) {
	name := p.report.Broadcast
	switch activity, isActivity := scenarioActivities[action]; {
	case isActivity:
		p.report.Activity, p.isReporting = activity, true
	case action == "claims":
		p.report.IsClaiming = true
	case action == "drains":
		p.report.IsLeaving = true
	case action == "pauses":
		p.isReporting = false
		return "ok"
	case action == "stalls":
		p.isReporting, s.settings.IsServerRunning = false, func(uint32, int64) bool { return true }
		return "ok"
	case action == "starts":
		s.revision++
		p.report.Epoch = s.revision
		return "ok"
	case action == "opens":
		records, err := s.ProposeSession(Session{Broadcast: name, Server: p.serverID}, p.report.IsTakeover, s.now)
		s.commit(records)
		p.report.Epoch, p.report.HasSession, p.isReporting = s.GetEpoch(name), true, err == nil
		return describeError(err)
	case action == "saves":
		source := s.newSource(name, p.nextIndex)
		source.Epoch, source.HasSession, source.IsTakeover = p.report.Epoch, p.report.HasSession, p.report.IsTakeover
		p.lastSource = source
		_, err := s.upload(source, 0)
		if err == nil {
			p.nextIndex++
		}
		return describeError(err)
	case action == "repeats":
		_, err := s.upload(p.lastSource, 0)
		return describeError(err)
	case action == "closes":
		records, err := s.ProposeHandover(name, s.now)
		s.commit(records)
		return describeError(err)
	default:
		require.Equal(s.t, "reports", action)
	}
	return scenarioVerdicts[s.ReportSession(p.report, s.now)]
}
