package shedding

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

const (
	// maxGroupCount bounds the groups of one class in a report. The line's error is a fraction of one group.
	maxGroupCount = 64
	// demandTimeout is the silence after which a channel no longer counts as demand.
	demandTimeout = media.MaxSegmentDuration * 3 / 2
	// A channel's ranked viewer count follows the real one only after a change by rankChangeFactor,
	// and at most once in rankHold. Otherwise channels near the line would keep crossing it.
	rankChangeFactor = 1.25
	rankHold         = 5 * media.TargetDuration
	// controllerTimeout is the time without a directive after which a server sheds by itself.
	controllerTimeout = timing.Failover
	// localUtilization is the share of its capacity that a server then admits.
	localUtilization = 0.92
)

type channelDemand struct {
	id       channel.ID
	rank     Rank
	rankedAt time.Duration
	// nextSegmentAt is when the next segment is due, and expiresAt when the channel stops counting.
	nextSegmentAt, expiresAt time.Duration
	// info and outputs are those of the latest segment, so a burst of segments does not inflate the demand.
	info    media.SegmentInfo
	outputs []media.Output
	// pixelRates has an element for each output.
	pixelRates []int64
	// slowWork is the work per second that media.EffortSlow would add, or 0 if the channel may not have it.
	slowWork float64
}

// Tracker applies the cut line on one server and measures its demand. It is not safe for concurrent use.
type Tracker struct {
	channelsByID map[channel.ID]*channelDemand
	channels     []*channelDemand // Sorted by rank in BuildReport.
	line         Line
	saturation   localSaturation
	scheduler    Assignment
	slowLine     SlowLine
	efforts      Efforts
	load         scheduler.Load // Of the latest report.
	// suspendedByScheduler is Directive.SuspendedChannels.
	suspendedByScheduler []channel.ID
	isClusterSaturated   bool // Directive.IsSaturated.
	// unansweredCount is the number of reports since the last directive.
	unansweredCount int
}

// NewTracker returns a tracker that sheds nothing.
func NewTracker() *Tracker { return &Tracker{channelsByID: map[channel.ID]*channelDemand{}} }

// Efforts says which efforts besides media.EffortFull channels may get.
type Efforts struct{ HasEconomy, HasSlow bool }

// SetEfforts applies from the next segment on. Without economy settings, the order has no such step.
func (t *Tracker) SetEfforts(efforts Efforts) { t.efforts = efforts }

// GetLine returns the line in force.
func (t *Tracker) GetLine() Line {
	if t.saturation.line.isBeyond(t.line) {
		return t.saturation.line
	}
	return t.line
}

// CountSelectedJobs returns how many renditions of ladder the line in force leaves a channel.
func (t *Tracker) CountSelectedJobs(settings channel.Channel, ladder media.Ladder) int {
	rank := newRank(settings)
	if c := t.channelsByID[settings.ID]; c != nil {
		rank.Viewers = c.rank.Viewers
	}
	return t.GetLine().selectJobs(rank, ListPixelRates(ladder)).Count
}

func newRank(settings channel.Channel) Rank {
	return Rank{
		IsProtected: settings.Protected, Priority: min(max(settings.Priority, math.MinInt32), math.MaxInt32), Viewers: min(max(settings.Viewers, 0), math.MaxInt32),
		TieBreak: uint32(settings.ID >> 32), // The low bits of an ID select the shard, so the high ones are independent of the server.
	}
}

// IsRecovering reports whether this server keeps up, but its recent jobs may have waited for its own or the cluster's saturation.
func (t *Tracker) IsRecovering(now time.Duration) bool {
	return !t.saturation.isSaturated && (now < t.saturation.nextStartAt || t.isClusterSaturated)
}

// GetScheduler returns the latest Directive.Scheduler.
func (t *Tracker) GetScheduler() Assignment { return t.scheduler }

// SelectJobs records a new source segment, and decides on its jobs. It selects at least one, unless there are no outputs.
// The outputs correspond to a prefix of ladder.
func (t *Tracker) SelectJobs(now time.Duration, settings channel.Channel, ladder media.Ladder, info media.SegmentInfo, outputs []media.Output, isStreamed bool) job.Selection {
	rank, c := newRank(settings), t.channelsByID[settings.ID]
	viewers := rank.Viewers
	if c == nil {
		c = &channelDemand{id: settings.ID, rank: rank, rankedAt: now - rankHold}
		t.channelsByID[c.id] = c
		t.channels = append(t.channels, c)
	}
	c.nextSegmentAt, c.expiresAt = now+info.Duration, now+demandTimeout
	if isStreamed { // info has only the first part.
		c.nextSegmentAt = now + media.TargetDuration
	}
	c.rank.IsProtected, c.rank.Priority = rank.IsProtected, rank.Priority
	if now-c.rankedAt >= rankHold && float64(max(viewers, c.rank.Viewers)) > rankChangeFactor*float64(min(viewers, c.rank.Viewers)) {
		c.rank.Viewers, c.rankedAt = viewers, now
	}
	c.info, c.outputs, c.pixelRates = info, append(c.outputs[:0], outputs...), ListPixelRates(ladder)[:len(outputs)]
	c.slowWork = t.estimateSlowWork(c, isStreamed)
	selection := t.applyLine(t.GetLine(), c)
	selection.Extension = t.computeExtension(c)
	selection.Rank = c.rank
	selection.PartExtension, selection.Obstacle = t.load.ComputePartExtension(&info, outputs)
	return selection
}

// computeExtension gives a segment the time by which half of its ladder takes longer than unextendedSliceTime
// on a typical slot. Shorter slices would start between keyframes, and decode frames twice. The
// extension follows the hardware and not the load, so a viewer's delay stays the same in a shortfall.
func (t *Tracker) computeExtension(c *channelDemand) time.Duration {
	const unextendedSliceTime = media.TargetDuration * 7 / 10
	if t.load.SlotSpeed == 0 {
		return 0
	}
	seconds := sumWork(t.load.Costs.EstimateWork(nil, c.info, c.outputs)) / 2 / t.load.SlotSpeed
	return min(max(time.Duration(min(seconds, 60)*float64(time.Second))-unextendedSliceTime, 0), job.MaxExtension)
}

func (t *Tracker) applyLine(line Line, c *channelDemand) job.Selection {
	selection := line.selectJobs(c.rank, c.pixelRates)
	switch {
	case !line.IsActive() && c.slowWork > 0 && t.slowLine.includes(c.rank):
		selection.Effort = media.EffortSlow
	case !t.efforts.HasEconomy:
		selection.Effort = media.EffortFull
	}
	return selection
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

// ApplyDirective adopts the controller's line and assignment. The caller passes the moves to the scheduler.
func (t *Tracker) ApplyDirective(directive Directive) {
	t.line, t.slowLine, t.scheduler, t.unansweredCount = directive.Line, directive.SlowLine, directive.Scheduler, 0
	t.suspendedByScheduler, t.isClusterSaturated = directive.SuspendedChannels, directive.IsSaturated
}

// BuildReport summarizes the server's state. The caller calls it every ReportInterval, also while
// no controller answers.
func (t *Tracker) BuildReport(now time.Duration, self cluster.ServerID, condition Condition, load scheduler.Load) Report {
	t.channels = slices.DeleteFunc(t.channels, func(c *channelDemand) bool {
		isExpired := now > c.expiresAt
		if isExpired {
			delete(t.channelsByID, c.id)
		}
		return isExpired
	})
	slices.SortFunc(t.channels, func(a, b *channelDemand) int { return a.rank.Compare(b.rank) })

	if t.scheduler.Server != self && t.scheduler.Costs != (scheduler.Costs{}) {
		load.Costs, load.SlotSpeed, load.Streams = t.scheduler.Costs, t.scheduler.SlotSpeed, t.scheduler.Streams
	}
	t.load = load
	report := Report{Server: self, Condition: condition, Load: load, Line: t.line, SlowLine: t.slowLine, Scheduler: t.scheduler, ChannelCount: len(t.channels)}
	for _, c := range t.channels {
		report.PixelRates = mergePixelRates(report.PixelRates, c.pixelRates)
	}
	protectedStart, _ := slices.BinarySearchFunc(t.channels, Rank{IsProtected: true}, func(c *channelDemand, r Rank) int { return compareProtection(c.rank, r) })
	report.ProtectedChannelCount = len(t.channels) - protectedStart
	for _, class := range [][]*channelDemand{t.channels[:protectedStart], t.channels[protectedStart:]} {
		groupCount := min(len(class), maxGroupCount)
		for index := range groupCount {
			t.addGroup(&report, class[index*len(class)/groupCount:(index+1)*len(class)/groupCount])
		}
	}
	if t.unansweredCount++; t.unansweredCount > int(controllerTimeout/ReportInterval) {
		t.slowLine = SlowLine{}
		t.shedLocally(&report)
	}
	t.saturation.update(now, &report)
	return report
}

func (t *Tracker) addGroup(report *Report, members []*channelDemand) {
	group := DemandGroup{Rank: members[len(members)/2].rank}
	var buffer [media.MaxRenditionCount]float64
	for _, c := range members {
		if slices.Contains(report.Load.SuspendedChannels, c.id) || slices.Contains(t.suspendedByScheduler, c.id) {
			continue
		}
		selection := t.applyLine(t.line, c)
		addWork := func(sums []float32, effort media.Effort) []float32 {
			work := c.estimateWork(buffer[:0], &report.Load, effort)
			for rendition, value := range work {
				index, _ := slices.BinarySearch(report.PixelRates, c.pixelRates[rendition])
				sums = append(sums, make([]float32, max(0, index+1-len(sums)))...)
				sums[index] += float32(value)
			}
			if effort == media.EffortFull {
				report.Demand += sumWork(work)
			}
			if (effort == media.EffortEconomy) == (selection.Effort == media.EffortEconomy) {
				report.Admitted += sumWork(work[:selection.Count])
			}
			return sums
		}
		if group.Work = addWork(group.Work, media.EffortFull); t.efforts.HasEconomy {
			group.EconomyWork = addWork(group.EconomyWork, media.EffortEconomy)
		}
		switch group.SlowWork += float32(c.slowWork); selection.Effort {
		case media.EffortEconomy:
			report.EconomyChannelCount++
		case media.EffortSlow:
			report.SlowChannelCount++
			report.SlowWork += c.slowWork
		}
	}
	report.Groups = append(report.Groups, group)
}

// estimateWork appends the work per second that each rendition adds to the lower ones.
func (c *channelDemand) estimateWork(work []float64, load *scheduler.Load, effort media.Effort) []float64 {
	outputs := append(make([]media.Output, 0, media.MaxRenditionCount), c.outputs...)
	for rendition := range outputs {
		outputs[rendition].Effort = effort
	}
	work = load.Costs.EstimateWork(work, c.info, outputs)
	for rendition := range work {
		// The lower bound keeps a segment of a few frames from claiming an absurd rate.
		work[rendition] /= max(c.info.Duration.Seconds(), 0.5)
	}
	return work
}

// shedLocally advances the line of an overloaded server that has no controller. The line stays
// within its rendition, because other servers may still publish that one, and no channel may lose a
// lower rendition meanwhile. Beyond that, the scheduler's order sacrifices the highest rendition.
func (t *Tracker) shedLocally(report *Report) {
	capacity := report.Load.Capacity + report.Load.UnprovenCapacity
	if report.Admitted <= capacity || report.Load.Backlog <= capacity*minBacklog.Seconds() {
		return
	}
	limit := Line{Action: ActionShed, PixelRate: t.line.PixelRate, Rank: getTopRank(t.line.Rank.IsProtected)}
	if t.line.Action != ActionShed && len(report.PixelRates) > 0 {
		limit.PixelRate = slices.Max(report.PixelRates)
	}
	line := report.findLine(localUtilization * capacity)
	if line.isBeyond(limit) {
		line = limit
	}
	if line.isBeyond(t.line) {
		t.line = line
	}
}
