package audit

import (
	"slices"
	"time"
)

// admission is a span of consecutive segments of a channel, and the renditions that the first kept.
type admission struct {
	interval
	channel        *channelChecker
	renditionCount int
}

// checkOrderAcrossChannels compares channels whose shedding did not change for longer than the 2 s
// that the promise exempts. A cut line that swings back and forth can look the same to two channels,
// so a change in any channel that ranks above either exempts them too. A server without the
// controller may shed by itself.
func checkOrderAcrossChannels(checkers []*channelChecker) (violations []violation) {
	var admissions, changes []admission
	for _, c := range checkers {
		for sequence, first := range c.saved {
			count := c.countAdmitted(sequence)
			if next, ok := c.saved[sequence+1]; ok && count >= 0 && c.countAdmitted(sequence+1) >= 0 && count != c.countAdmitted(sequence+1) {
				changes = append(changes, admission{interval{first.Start, next.End}, c, count})
			}
			last, ok := c.saved[sequence+2]
			span := interval{first.End, last.Start}
			if ok && count >= 0 && count == c.countAdmitted(sequence+1) && count == c.countAdmitted(sequence+2) &&
				span.End-span.Start < 9*time.Second && !c.history.hasFault(span, scopeServer) {
				admissions = append(admissions, admission{span, c, count})
			}
		}
	}
	for _, a := range admissions {
		for _, b := range admissions {
			isInverted := b.renditionCount > a.renditionCount+1 || b.renditionCount > a.renditionCount && b.channel.Viewers < a.channel.Viewers
			common := interval{max(a.Start, b.Start), min(a.End, b.End)}
			if isInverted && common.End-common.Start > 6*time.Second && !slices.ContainsFunc(changes, func(change admission) bool {
				return change.Start >= common.Start && change.End <= common.End && change.channel.Viewers > min(a.channel.Viewers, b.channel.Viewers)
			}) {
				a.channel.addViolation("shed-order", "kept %d renditions at %v, while %s kept %d", a.renditionCount, a.interval, b.channel.Name, b.renditionCount)
				violations = append(violations, a.channel.violations[len(a.channel.violations)-1])
				break
			}
		}
	}
	return violations
}

// countAdmitted returns the number of renditions that were not shed, or -1 if one was never seen.
func (c *channelChecker) countAdmitted(sequence int) (count int) {
	for _, listings := range c.listings[:sourceLevel] {
		l, ok := listings[sequence]
		if !ok {
			return -1
		}
		if l.GapReason != "shed" {
			count++
		}
	}
	return count
}
