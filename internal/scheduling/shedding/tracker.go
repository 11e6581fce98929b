package shedding

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

const (
	// maxGroupCount bounds the size of a report. The line's error is a fraction of one group.
	maxGroupCount = 64
	// demandTimeout is the silence after which a channel no longer counts as demand.
	demandTimeout = media.MaxSegmentDuration * 3 / 2
	// A channel's ranked viewer count follows the real one only after a change by rankChangeFactor,
	// and at most once in rankHold. Otherwise channels near the line would keep crossing it.
	rankChangeFactor = 1.25
	rankHold         = 20 * time.Second
	// controllerTimeout is the time without a directive after which a server sheds by itself.
	controllerTimeout = 3 * time.Second
	// localUtilization is the share of its capacity that a server then admits.
	localUtilization = 0.92
)

type channelDemand struct {
	id       channel.ID
	rank     Rank
	rankedAt time.Duration
	// nextSegmentAt is when the next segment is due, and expiresAt when the channel stops counting.
	nextSegmentAt, expiresAt time.Duration
	// pixelRates are per second of media time, so a burst of segments does not inflate them.
	pixelRates []float64
}

// Tracker applies the cut line on one server and measures its demand. It is not safe for concurrent use.
type Tracker struct {
	channelsByID map[channel.ID]*channelDemand
	channels     []*channelDemand // Sorted by rank in BuildReport.
	line         Line
	delegate     Delegate
	// unansweredCount is the number of reports since the last directive.
	unansweredCount int
}

// NewTracker returns a tracker that sheds nothing.
func NewTracker() *Tracker { return &Tracker{channelsByID: map[channel.ID]*channelDemand{}} }

// GetLine returns the line in force.
func (t *Tracker) GetLine() Line { return t.line }

// GetDelegate returns the server that schedules all jobs, or 0 if each server schedules its own.
func (t *Tracker) GetDelegate() cluster.ServerID { return t.delegate.Server }

// Admit records a new source segment, and returns how many of its outputs, from the lowest, get jobs.
// That is at least one, unless there are no outputs.
func (t *Tracker) Admit(now time.Duration, settings channel.Channel, info media.SegmentInfo, outputs []media.Output) int {
	viewers := min(max(settings.Viewers, 0), math.MaxInt32)
	c := t.channelsByID[settings.ID]
	if c == nil {
		// The low bits of an ID select the shard, so the high ones are independent of the server.
		c = &channelDemand{id: settings.ID, rank: Rank{Viewers: viewers, TieBreak: uint32(settings.ID >> 32)}, rankedAt: now - rankHold}
		t.channelsByID[c.id] = c
		t.channels = append(t.channels, c)
	}
	c.nextSegmentAt, c.expiresAt = now+info.Duration, now+demandTimeout
	c.rank.Priority = min(max(settings.Priority, math.MinInt32), math.MaxInt32)
	if now-c.rankedAt >= rankHold && float64(max(viewers, c.rank.Viewers)) > rankChangeFactor*float64(min(viewers, c.rank.Viewers)) {
		c.rank.Viewers, c.rankedAt = viewers, now
	}
	c.pixelRates = c.pixelRates[:0]
	for _, output := range outputs {
		// The lower bound keeps a segment of a few frames from claiming an absurd rate.
		c.pixelRates = append(c.pixelRates, float64(output.CountPixels(info.FrameCount))/max(info.Duration.Seconds(), 0.5))
	}
	return t.line.countAdmitted(c.rank, len(outputs))
}

// RemoveChannel stops counting a channel whose broadcast has ended.
func (t *Tracker) RemoveChannel(id channel.ID) {
	if c := t.channelsByID[id]; c != nil {
		c.expiresAt = math.MinInt64
	}
}

// ReleaseChannel stops counting a channel whose shard has moved, once its next segment is due. The new
// owner counts it only from that segment on, and the controller would take the difference for spare capacity.
func (t *Tracker) ReleaseChannel(id channel.ID) {
	if c := t.channelsByID[id]; c != nil {
		c.expiresAt = min(c.expiresAt, c.nextSegmentAt)
	}
}

// ApplyDirective adopts the controller's line and delegate. The caller passes the moves to the scheduler.
func (t *Tracker) ApplyDirective(directive Directive) {
	t.line, t.delegate, t.unansweredCount = directive.Line, directive.Delegate, 0
}

// BuildReport summarizes the server's state. The caller calls it every ReportInterval, also while
// no controller answers.
func (t *Tracker) BuildReport(now time.Duration, self cluster.ServerID, load scheduler.Load) Report {
	t.channels = slices.DeleteFunc(t.channels, func(c *channelDemand) bool {
		isExpired := now > c.expiresAt
		if isExpired {
			delete(t.channelsByID, c.id)
		}
		return isExpired
	})
	slices.SortFunc(t.channels, func(a, b *channelDemand) int { return a.rank.Compare(b.rank) })

	if t.delegate.Server != 0 && t.delegate.Server != self {
		load.Costs = t.delegate.Costs
	}
	report := Report{Server: self, Load: load, Line: t.line, Delegate: t.delegate, ChannelCount: len(t.channels)}
	report.Groups = make([]DemandGroup, min(len(t.channels), maxGroupCount))
	for index := range report.Groups {
		members := t.channels[index*len(t.channels)/len(report.Groups) : (index+1)*len(t.channels)/len(report.Groups)]
		group := &report.Groups[index]
		group.Rank = members[len(members)/2].rank
		for _, c := range members {
			admittedCount := t.line.countAdmitted(c.rank, len(c.pixelRates))
			for rendition, pixelRate := range c.pixelRates {
				work := pixelRate * load.Costs[rendition]
				if rendition == len(group.Work) {
					group.Work = append(group.Work, 0)
				}
				group.Work[rendition] += float32(work)
				report.Demand += work
				if rendition < admittedCount {
					report.Admitted += work
				}
			}
		}
	}
	if t.unansweredCount++; t.unansweredCount > int(controllerTimeout/ReportInterval) {
		t.shedLocally(&report)
	}
	return report
}

// shedLocally advances the line of an overloaded server that has no controller. The line stays
// within its rendition, because other servers may still publish that one, and no channel may lose a
// lower rendition meanwhile. Beyond that, the scheduler's order sacrifices the highest rendition.
func (t *Tracker) shedLocally(report *Report) {
	capacity := report.Load.Capacity + report.Load.UnprovenCapacity
	if report.Admitted <= capacity || report.Load.Backlog <= capacity*minBacklog.Seconds() {
		return
	}
	limit := Line{Rendition: t.line.Rendition, Rank: topRank}
	if !t.line.IsShedding() {
		for _, group := range report.Groups {
			limit.Rendition = max(limit.Rendition, len(group.Work)-1)
		}
	}
	line := findLine(report.Groups, localUtilization*capacity)
	if line.shedsMoreThan(limit) {
		line = limit
	}
	if line.shedsMoreThan(t.line) {
		t.line = line
	}
}
