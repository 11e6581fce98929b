package timeline

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	ticksPerSecond = 90_000
	tickModulus    = 1 << 33
	// maxTimestampError is the largest difference from the expected start that is not a discontinuity.
	maxTimestampError = ticksPerSecond / 2
	// maxPrerollDuration bounds what a job decodes before a Dependent segment. It is the segmenter's keyframe
	// interval of 15 s plus 4 s of pauses, and is below minWindowDuration, so the window holds it.
	maxPrerollDuration = 19 * time.Second
	// maxFirstSegmentDelay bounds the extension of a reconnect window: the wait for a keyframe, and one segment.
	maxFirstSegmentDelay = 5 * media.TargetDuration
)

// SelectFunc decides on the jobs of a new segment.
// isStreamed is set if their jobs are fed part by part, and so must keep up with real time.
type SelectFunc func(outputs []media.Output, isStreamed bool) job.Selection

// ProposeSource decides on an uploaded segment. For a new segment it calls selectJobs and returns
// records, and the receipt is valid once they are committed; a retry gets a receipt only. An error may have records too.
// At most one call of ProposeSource or ProposeClose may precede each call of Propose.
func (c *Channel) ProposeSource(source Source, now time.Duration, selectJobs SelectFunc) (Receipt, []Record, error) {
	isCurrent := source.Broadcast == c.broadcast.name
	if err := c.checkSession(&source, now); err != nil {
		// A server that has missed its receipt repeats the same object, perhaps after the broadcast was replaced.
		if index := slices.IndexFunc(c.segments, source.isSavedAs); index >= 0 {
			return Receipt{Sequence: c.segments[index].sequence}, nil, nil
		}
		return Receipt{}, nil, err
	}
	switch {
	case isCurrent && source.Index < c.broadcast.nextIndex:
		receipt, err := c.findReceipt(&source)
		return receipt, nil, err
	case source.MustContinue && !c.IsOffline() && (hasTimestampJump(new(c.GetNewestInfo()), &source.Info) || c.overlapsNewestPart(&source.Info)):
		return Receipt{}, nil, ErrTimelineAdvanced
	case c.hasEndTag() && (source.NeedsPreroll || isCurrent && !source.Info.IsDecodingStart()):
		return Receipt{}, c.proposeRefusal(source.Index), ErrPrerollExpired
	case c.extendsOutdatedGOP(&source, now):
		return Receipt{}, nil, ErrPrerollExpired
	case c.waitsForEndTag(&source, now):
		return Receipt{}, nil, ErrSealing
	}
	if isRetry, err := c.checkParts(&source); isRetry || err != nil {
		return Receipt{Sequence: c.GetNextSequence(), IsDuplicate: isRetry && source.Object.Key != c.open.Object.Key, AcceptsParts: true}, nil, err
	}
	isAhead, err := c.checkRate(&source, now)
	if err != nil {
		c.recordPacing(source.Broadcast, now)
		return Receipt{}, nil, err
	}

	sequence, startsWindow := c.GetNextSequence(), c.hasEndTag()
	source.Discontinuity = sequence > 0 && (source.Discontinuity || startsWindow || !isCurrent || isDiscontinuous(&c.broadcast.lastInfo, &source.Info))
	if c.open != nil {
		source.Discontinuity = c.open.Discontinuity // It is listed.
	}
	record := &sourceRecord{Source: Source{
		Broadcast: source.Broadcast, Index: source.Index, Object: source.Object, Info: source.Info, Discontinuity: source.Discontinuity, Parts: source.Parts,
	}, date: c.computeDate(&source)}
	if source.Index == 0 {
		record.Epoch = source.Epoch
	}
	if c.settings.Format.GetVersion() >= 5 {
		record.PTSDelay = source.PTSDelay
	}
	if prerollDuration := c.measurePreroll(&source); prerollDuration > maxPrerollDuration {
		return Receipt{}, nil, fmt.Errorf("index %d: %w for %v; the limit is %v", source.Index, ErrKeyframeOverdue, prerollDuration, maxPrerollDuration)
	}
	c.hasRequestRecord, c.isSealing, c.sealingKey, c.wakeAt = true, false, object.Key{}, 0
	receipt := Receipt{Sequence: sequence, IsAhead: isAhead, AcceptsParts: c.acceptsParts(&source)}
	if !receipt.AcceptsParts {
		record.Parts = nil
	} else if len(record.Parts) > 0 && (c.open == nil || c.open.variants != nil) {
		record.variants = new(variantParts)
	}
	if source.IsOpen {
		return receipt, []Record{c.newPartRecord(record, selectJobs)}, nil
	}
	records := c.proposeImplicitSession(&source)
	if startsWindow {
		records = append(records, c.proposeWindow(&source)...)
	}
	records = append(records, c.newSourceRecord(record, c.SelectLadder(&source).Video, now, selectJobs))
	if len(record.Parts) > 0 {
		receipt.Obstacle = record.obstacle
	}
	return receipt, records, nil
}

func (s *Source) isSavedAs(saved *segment) bool {
	return saved.Object == s.Object && saved.Broadcast == s.Broadcast && saved.Index == s.Index
}

// proposeRefusal lets the publisher skip index.
func (c *Channel) proposeRefusal(index int64) []Record {
	if index > c.refusedIndex && c.settings.Format.GetVersion() >= 5 {
		return []Record{{Kind: KindRefuse, Channel: c.id, Sequence: index}}
	}
	c.refusedIndex = max(c.refusedIndex, index)
	return nil
}

// newSourceRecord adds the jobs and the deadline to the next segment.
func (c *Channel) newSourceRecord(record *sourceRecord, ladder media.Ladder, now time.Duration, selectJobs SelectFunc) Record {
	if record.resultTimeout = c.computeResultTimeout(&record.Source, now); c.open != nil && c.open.variants != nil { // Its jobs are running.
		record.variants, record.outputCount, record.selectedCount = new(variantParts), c.open.outputCount, c.open.selectedCount
		record.effort, record.isProtected = c.open.effort, c.open.isProtected
	} else {
		c.selectOutputs(record, ladder, selectJobs)
	}
	return Record{Kind: KindSource, Channel: c.id, Sequence: c.GetNextSequence(), source: record}
}

func (c *Channel) selectOutputs(record *sourceRecord, ladder media.Ladder, selectJobs SelectFunc) {
	if outputs := c.fitLadder(ladder, &record.Info); len(outputs) > 0 {
		earlier := c.findNewestVariants()
		isContinued := earlier != nil && !c.hasEndTag()
		if !isContinued && slices.ContainsFunc(outputs, func(output media.Output) bool {
			return output.FrameDivisor > 1 && output.GetFrameRate(record.Info.FrameRate) < media.MinPartFrameRate*0.99
		}) {
			record.obstacle, record.variants = job.ObstacleLowFrameRate, nil
		}
		selection := selectJobs(outputs, record.variants != nil)
		switch {
		case selection.Obstacle == job.ObstacleOldWorkers, selection.Obstacle == job.ObstacleSlowWorkers && !isContinued:
			record.obstacle, record.variants = selection.Obstacle, nil
		case record.variants == nil:
		case isContinued:
			record.variants.extension = earlier.extension
		default:
			record.variants.extension = selection.PartExtension
		}
		record.outputCount, record.selectedCount = len(outputs), min(selection.Count, len(outputs))
		c.extendTiming(record, selection.Extension)
		record.effort, record.isProtected, c.rank = selection.Effort, selection.IsProtected, selection.Rank
	}
}

// IsResumedBy reports whether a segment with index would continue the named broadcast after its timeout.
func (c *Channel) IsResumedBy(name string, index int64) bool {
	return c.isEnded && name == c.broadcast.name && !c.isClosed(name) && index >= c.broadcast.nextIndex && index <= c.getMaxIndex()
}

// getMaxIndex returns the highest index that the current broadcast may send next.
func (c *Channel) getMaxIndex() int64 { return max(c.broadcast.nextIndex, c.refusedIndex+1) }

// checkSession refuses a source whose session may not publish now, or that skips an index.
func (c *Channel) checkSession(source *Source, now time.Duration) error {
	isCurrent := source.Broadcast == c.broadcast.name
	switch {
	case c.isClosed(source.Broadcast), source.HasSession && source.Epoch != c.GetEpoch(source.Broadcast):
		return fmt.Errorf("broadcast %q: %w", source.Broadcast, ErrBroadcastClosed)
	case isCurrent && source.Index > c.getMaxIndex():
		return &IndexConflictError{Index: source.Index, ExpectedIndex: c.broadcast.nextIndex}
	case isCurrent:
		return nil
	case source.Index > 0:
		return &IndexConflictError{Index: source.Index}
	case !source.HasSession && source.Epoch == 0 && source.Object.Revision < c.getPublishedEpoch():
		// This upload began before the current broadcast did, so it must not replace that.
		return fmt.Errorf("broadcast %q began later: %w", c.broadcast.name, ErrStaleObject)
	}
	report := Report{Broadcast: source.Broadcast, Epoch: source.getEpoch(), HasSession: source.HasSession, IsClaiming: true, IsTakeover: source.IsTakeover}
	if standby := c.findStandby(source.Broadcast); standby != nil {
		report.Activity = standby.activity
	}
	switch verdict := c.ReportSession(report, now); {
	case verdict == VerdictClosed:
		return fmt.Errorf("broadcast %q began later: %w", c.broadcast.name, ErrBroadcastClosed)
	case verdict != VerdictPublish && c.hasSessions() && (c.sealingKey == object.Key{} || c.sealingKey != source.Object.Key):
		return ErrChannelBusy
	}
	return nil
}

// computeDate returns the date of the next segment. Only a window's first segment reads the wall clock:
// Media3 derives every segment's position from the first date, so dates must add up across a reconnect.
func (c *Channel) computeDate(source *Source) int64 {
	if c.hasEndTag() && c.settings.GetDate != nil {
		return c.settings.GetDate().Add(-source.Info.Duration).UnixNano()
	}
	if previous := c.findSegment(c.GetNextSequence() - 1); previous != nil && previous.date != 0 {
		return previous.date + int64(previous.Info.Duration)
	}
	return 0
}

// fitLadder returns the outputs of a segment. Viewers are not offered a source with dependent
// segments, so a rendition of the source's own size stands in for it.
func (c *Channel) fitLadder(ladder media.Ladder, info *media.SegmentInfo) []media.Output {
	if info.Dependent || info.EndsInGOP || c.hasDependentSegment() {
		return ladder.FitUpToSource(info.Format)
	}
	return ladder.Fit(info.Format)
}

func (c *Channel) findReceipt(source *Source) (Receipt, error) {
	saved := c.findSegment(c.GetNextSequence() - (c.broadcast.nextIndex - source.Index))
	switch {
	case saved == nil:
		return Receipt{}, fmt.Errorf("index %d: %w", source.Index, ErrIndexExpired)
	case source.IsOpen && len(source.Parts) < len(saved.Parts): // A delayed attempt. Nothing can be built on its bytes.
	case source.AlternateChecksum != 0 && saved.Object.Checksum == source.AlternateChecksum:
	case saved.Object.Checksum != source.Object.Checksum || saved.Object.Size != source.Object.Size:
		return Receipt{}, &IndexConflictError{Index: source.Index, ExpectedIndex: c.broadcast.nextIndex}
	}
	return Receipt{Sequence: saved.sequence, IsDuplicate: saved.Object.Key != source.Object.Key, AcceptsParts: c.acceptsParts(source)}, nil
}

// PrepareClose reports whether ProposeClose may follow. Otherwise the next Propose announces the named
// broadcast, which would end without events although its playlists are served, or its open segment is sealed.
func (c *Channel) PrepareClose(name string) (isReady bool) {
	if name == c.broadcast.name && c.open != nil {
		c.isSealing = true
		return false
	}
	if name != c.broadcast.name || c.isEnded || c.isAnnounced {
		return true
	}
	c.isClosing, c.wakeAt = true, 0
	return false
}

// ProposeClose ends the named broadcast for good. A retry has no effect, also after the next broadcast has begun.
func (c *Channel) ProposeClose(name string) ([]Record, error) {
	switch {
	case name == c.broadcast.name && !c.isEnded: // A ban or deletion also ends a handover that no standby has used yet.
	case slices.Contains(c.endedBroadcasts, hashName(name)):
		return nil, nil
	case name != c.broadcast.name:
		return nil, fmt.Errorf("broadcast %q is not the channel's current one: %w", name, ErrBroadcastClosed)
	case c.isClosed(name):
		return nil, nil
	}
	c.hasRequestRecord, c.wakeAt = true, 0
	return []Record{c.newEndRecord(KindClose, math.MinInt64)}, nil
}

// proposeLifecycle announces a playable channel and ends a silent broadcast.
func (c *Channel) proposeLifecycle(records []Record, now time.Duration) []Record {
	if c.isEnded {
		return c.proposeEndListing(records, now)
	}
	windowEnd := c.activeAt + c.settings.GetReconnectWindow()
	if now >= windowEnd {
		windowEnd = c.findDisconnectInstant() + c.settings.GetReconnectWindow()
	}
	if c.isHandedOver() && len(c.sessions.standbys) == 0 {
		windowEnd = now // The standby has left.
	}
	if c.hasReached(max(windowEnd, min(c.sessions.findConnectedUntil(), windowEnd+maxFirstSegmentDelay)), now) {
		if c.isSealing = c.open != nil; c.isSealing {
			return records
		}
		if !c.isAnnounced { // It would end without events although its playlists are served.
			return append(records, Record{Kind: KindAnnounce, Channel: c.id})
		}
		return append(records, c.newEndRecord(KindTimeout, now))
	}
	if count := c.countCompleteSegments(); !c.isAnnounced && (c.isClosing || count > 0 && c.segments[count-1].Broadcast == c.broadcast.name) {
		return append(records, Record{Kind: KindAnnounce, Channel: c.id})
	}
	return records
}

// findDisconnectInstant returns the start of the reconnect window. A server saves a stream's last frames at its
// disconnect, unless it fails itself: the publisher may then have been connected until the next segment was due.
func (c *Channel) findDisconnectInstant() time.Duration {
	instant := c.activeAt
	if c.settings.ListFailureInstants != nil {
		for _, failedAt := range c.settings.ListFailureInstants() {
			if failedAt <= c.activeAt+media.MaxSegmentDuration+timing.Failure {
				instant = max(instant, failedAt)
			}
		}
	}
	return instant
}

// EndOutage must follow a period in which the channel could not be served. Publishers get a new
// reconnect window, and viewers get time to reload before the publishers' backlog slides the window.
func (c *Channel) EndOutage(now time.Duration) {
	c.activeAt, c.trimmableAt, c.wakeAt = now, now+reloadGrace, 0
	c.sessions.restartTimeouts(now)
	for _, ended := range c.endedWindows {
		ended.activeAt = now
	}
}

func hashName(name string) uint64 { return object.ComputeChecksum([]byte(name)) }

func (c *Channel) isClosed(name string) bool {
	return slices.Contains(c.closedBroadcasts, hashName(name))
}

// closeByPublisher is closeBroadcast for a clean end.
func (c *Channel) closeByPublisher() {
	if !c.isClosed(c.broadcast.name) {
		c.endedBroadcasts = append(c.endedBroadcasts[max(0, len(c.endedBroadcasts)+1-maxEndedBroadcasts):], hashName(c.broadcast.name))
	}
	c.closeBroadcast()
}

func (c *Channel) isHandedOver() bool { return !c.isEnded && c.isClosed(c.broadcast.name) }

func (c *Channel) closeBroadcast() {
	if name := c.broadcast.name; name != "" && !c.isClosed(name) {
		c.closedBroadcasts = append(c.closedBroadcasts, hashName(name))
		c.limitClosedBroadcasts(maxClosedBroadcasts)
	}
}

func (c *Channel) limitClosedBroadcasts(count int) {
	c.closedBroadcasts = c.closedBroadcasts[max(0, len(c.closedBroadcasts)-count):]
}

func hasNewFormat(previous, next *media.SegmentInfo) bool {
	format := next.Format
	format.FrameRate = previous.FrameRate
	return format != previous.Format || previous.Opaque != next.Opaque
}

func getEndTicks(info *media.SegmentInfo) int64 {
	return (info.StartTicks + int64((info.Duration*ticksPerSecond+time.Second/2)/time.Second)) % tickModulus
}

func isDiscontinuous(previous, next *media.SegmentInfo) bool {
	return hasNewFormat(previous, next) || hasTimestampJump(previous, next)
}

func hasTimestampJump(previous, next *media.SegmentInfo) bool {
	distance := (next.StartTicks - getEndTicks(previous)) & (tickModulus - 1)
	return !next.Opaque && min(distance, tickModulus-distance) > maxTimestampError
}
