package audit

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// The documented limits.
const (
	listingLimit    = 8 * time.Second
	banLimit        = 2 * time.Second
	retention       = 2 * time.Minute
	reconnectWindow = 30 * time.Second
	minWindowSize   = 6
	listingOffset   = 3700 * time.Millisecond
	resultTimeout   = 5500 * time.Millisecond
	maxExtension    = time.Second
	appendLimit     = 6 * time.Second
	// takeoverLimit is how much a server failure may delay a rendition: as much as it delays a source in docs/guarantees.md.
	takeoverLimit = 3 * time.Second
	// commitAllowance covers a commit and the response to a blocking reload. After a handover it also
	// covers the successor's error, which dates each save by an earlier heartbeat.
	commitAllowance = 500 * time.Millisecond
)

type violation struct{ rule, evidence string }

// listing is an entry and the end of the first response that had it.
type listing struct {
	entry
	seenAt time.Duration
}

// savedSegment is an acknowledged source segment.
type savedSegment struct {
	upload         // The first acknowledgement.
	firstAttemptAt time.Duration
}

// channelChecker checks the history of one channel.
type channelChecker struct {
	*channelHistory
	history           *history
	violations        []violation
	saved             map[int]savedSegment             // By sequence.
	listings          [sourceLevel + 1]map[int]listing // By level, then sequence.
	contents          map[string]content               // By segment.
	hasRecoveryPoints bool
}

func (c *channelChecker) addViolation(rule, format string, arguments ...any) {
	c.violations = append(c.violations, violation{rule, c.Name + ": " + fmt.Sprintf(format, arguments...)})
}

// checkHistory returns all violations, and what it derived for each channel. The history must go
// on for listingLimit after the last upload.
func checkHistory(h *history) (violations []violation, checkers []*channelChecker) {
	for _, channel := range h.Channels {
		c := &channelChecker{channelHistory: channel, history: h}
		c.checkAcknowledgements()
		c.checkRefusals()
		c.checkViews()
		c.checkListingDuration()
		c.checkListedBytes()
		c.checkUnprovokedGaps()
		c.checkRestartGaps()
		c.checkFailureGaps()
		c.checkTimeliness()
		c.checkAppendIntervals()
		c.checkBans()
		violations, checkers = append(violations, c.violations...), append(checkers, c)
	}
	return slices.Concat(violations, checkOrderAcrossChannels(checkers), checkLastingInversions(checkers), checkDeterminism(checkers)), checkers
}

// checkViews applies the rules that need no record of the uploads.
func (c *channelChecker) checkViews() {
	for level := range renditions {
		c.checkAppendOnly(level)
	}
	c.checkAlignment()
	c.checkEndTags()
	c.checkNativePlaylists()
	c.checkSegmentReads()
	c.checkGaps()
}

// checkAcknowledgements requires one payload and one sequence for each index, in index order.
func (c *channelChecker) checkAcknowledgements() {
	type key struct{ broadcast, index int }
	slices.SortFunc(c.Uploads, func(a, b upload) int { return int(a.End - b.End) })
	firstAttempts, acknowledged, isCreated := map[key]time.Duration{}, map[key]upload{}, map[key]bool{}
	for _, u := range c.Uploads {
		k := key{u.Broadcast, u.Index}
		if start, ok := firstAttempts[k]; !ok || u.Start < start {
			firstAttempts[k] = u.Start
		}
		if !isSuccess(u.Status) {
			continue
		}
		if first, ok := acknowledged[k]; !ok {
			acknowledged[k] = u
		} else if first.Hash != u.Hash || first.Sequence != u.Sequence || u.Status == http.StatusCreated && isCreated[k] {
			c.addViolation("idempotency", "%v: sequence %d (%v), then %d (%v); same bytes: %t", k, first.Sequence, first.exchange, u.Sequence, u.exchange, first.Hash == u.Hash)
		}
		isCreated[k] = isCreated[k] || u.Status == http.StatusCreated
	}
	c.saved = map[int]savedSegment{}
	for k, u := range acknowledged {
		if previous, ok := acknowledged[key{k.broadcast, k.index - 1}]; k.index > 0 && (!ok || previous.Sequence+1 != u.Sequence) {
			c.addViolation("order", "%v has sequence %d, which does not follow its predecessor's", k, u.Sequence)
		}
		if _, ok := c.saved[u.Sequence]; ok {
			c.addViolation("order", "sequence %d was acknowledged for two segments", u.Sequence)
		}
		c.saved[u.Sequence] = savedSegment{u, firstAttempts[k]}
	}
}

// checkRefusals requires a documented cause for each upload that was refused for good.
func (c *channelChecker) checkRefusals() {
	for _, u := range c.Uploads {
		if isSuccess(u.Status) || isRetryable(u.Status) {
			continue
		}
		// The broadcast's next index was at least minIndex when u began, and at most maxIndex when it ended.
		minIndex, maxIndex := 0, 0
		hasOtherBytes, hasSuccessor, lastSavedAt := false, false, u.End
		for _, other := range c.Uploads {
			if other.Start > u.End || !isSuccess(other.Status) && !isRetryable(other.Status) {
				continue
			}
			hasSuccessor = hasSuccessor || other.Broadcast > u.Broadcast
			if other.Broadcast != u.Broadcast {
				continue
			}
			hasOtherBytes = hasOtherBytes || other.Index == u.Index && other.Hash != u.Hash
			maxIndex = max(maxIndex, other.Index+1)
			if isSuccess(other.Status) && other.End < u.Start && other.Index >= minIndex {
				minIndex, lastSavedAt = other.Index+1, other.Start
			}
		}
		endedAt, isEnded := c.Ends[u.Broadcast]
		isJustified := false
		switch u.Status {
		case http.StatusConflict:
			isJustified = (hasOtherBytes || u.Index > minIndex) && minIndex <= u.ExpectedIndex && u.ExpectedIndex <= maxIndex
		case http.StatusGone:
			isExpired := maxIndex-u.Index > minWindowSize || u.End-lastSavedAt > reconnectWindow
			isJustified = hasSuccessor || isExpired || isEnded && endedAt < u.End || c.mayBeBanned(u.interval)
		}
		if !isJustified {
			c.addViolation("refusal", "broadcast %d index %d: %v, expected_index %d; the next index was %d to %d", u.Broadcast, u.Index, u.exchange, u.ExpectedIndex, minIndex, maxIndex)
		}
	}
}

// checkBans requires that no request within a ban succeeds, that a ban hides earlier segments for good, and that
// nothing else gets 410.
func (c *channelChecker) checkBans() {
	check := func(kind string, e exchange, mayBeHidden bool) {
		for _, b := range c.Bans {
			if isSuccess(e.Status) && e.Start > b.Certain.Start+banLimit && e.End < b.Certain.End {
				c.addViolation("ban", "%s: %v, during the ban at %v", kind, e, b.Certain)
			}
		}
		if kind != "upload" && e.Status == http.StatusGone && !c.mayBeBanned(e.interval) && !mayBeHidden {
			c.addViolation("ban", "%s: %v, without a ban", kind, e)
		}
	}
	for _, u := range c.Uploads {
		check("upload", u.exchange, false)
	}
	for _, r := range c.PlaylistReads {
		check("playlist", r.exchange, false)
	}
	for _, r := range c.NativeReads {
		check("playlist", r.exchange, false)
	}
	creations := map[string]interval{} // When each segment's source was saved.
	for _, listings := range c.listings {
		for sequence, l := range listings {
			creation := interval{l.seenAt - reconnectWindow, l.seenAt}
			if s, isSaved := c.saved[sequence]; isSaved && s.Status == http.StatusCreated {
				creation = s.interval
			} else if isSaved {
				creation = interval{s.firstAttemptAt, min(s.End, l.seenAt)}
			}
			creations[l.Segment] = creation
		}
	}
	for _, r := range c.SegmentReads {
		creation, isListed := creations[r.Segment]
		check("segment", r.exchange, slices.ContainsFunc(c.Bans, func(b ban) bool { return creation.Start < b.Possible.End && b.Possible.Start < r.End }))
		for _, b := range c.Bans {
			if isListed && isSuccess(r.Status) && creation.End < b.Certain.End && r.Start > b.Certain.Start+banLimit {
				c.addViolation("ban", "segment %s, saved by %v: %v, after the ban at %v", r.Segment, creation.End, r.exchange, b.Certain)
			}
		}
	}
}
