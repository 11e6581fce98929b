package audit

import (
	"maps"
	"slices"
	"time"
)

const (
	// shedChangeTolerance is the time before and after a change in which the promise allows any order.
	shedChangeTolerance = 2 * time.Second
	// maxSelectionInterval is the longest time between two segments over which a channel's renditions are known.
	maxSelectionInterval = 4500 * time.Millisecond
)

// steadySelection is the first and last of consecutive segments of a channel that kept the same
// renditions. Each interval contains the instant at which the jobs were selected.
type steadySelection struct {
	first, second  interval
	channel        *channelChecker
	renditionCount int
}

// isInvertedWith reports whether other kept a rendition that should have been shed before one of a's.
func (a steadySelection) isInvertedWith(other steadySelection) bool {
	if a.channel.IsProtected != other.channel.IsProtected {
		return a.channel.IsProtected && a.renditionCount < sourceLevel && other.renditionCount > 1
	}
	return other.renditionCount > a.renditionCount+1 || other.renditionCount > a.renditionCount && other.channel.Viewers < a.channel.Viewers
}

// checkLastingInversions compares channels that each kept the same renditions three times, for over
// 6 s in common. Changes in other channels excuse nothing: one that flaps would exempt the whole history
// from checkOrderAcrossChannels. One cut line causes such an inversion only if it flaps itself.
func checkLastingInversions(checkers []*channelChecker) (violations []violation) {
	const maxSpan, minOverlap = 9 * time.Second, 6 * time.Second
	var selections []steadySelection
	for _, c := range checkers {
		for sequence, first := range c.saved {
			last, isSaved := c.saved[sequence+2]
			count, span := c.countSelected(sequence), interval{first.End, last.Start}
			if isSaved && count >= 0 && count == c.countSelected(sequence+1) && count == c.countSelected(sequence+2) &&
				span.End-span.Start < maxSpan && !c.history.hasFault(span, scopeServer) {
				selections = append(selections, steadySelection{first.interval, last.interval, c, count})
			}
		}
	}
	for _, a := range selections {
		for _, b := range selections {
			if overlap := (interval{max(a.first.End, b.first.End), min(a.second.Start, b.second.Start)}); a.isInvertedWith(b) && overlap.End-overlap.Start > minOverlap {
				a.channel.addViolation("shed-order", "kept %d renditions throughout %v, while %s kept %d", a.renditionCount, overlap, b.channel.Name, b.renditionCount)
				violations = append(violations, a.channel.violations[len(a.channel.violations)-1])
				break
			}
		}
	}
	return violations
}

// checkOrderAcrossChannels compares every two steady selections that overlap, at the segment that
// ends the overlap. What is shed changes with each segment that keeps other renditions than its
// predecessor. One move of the cut line cannot invert such a pair, and a line that swings in step
// with the two channels, while no channel shows a change, is an inversion for their viewers.
// A server without the controller may shed by itself.
func checkOrderAcrossChannels(checkers []*channelChecker) (violations []violation) {
	var selections []steadySelection
	var exemptSpans []interval
	for _, c := range checkers {
		steady, changes := c.classifySelections()
		selections = append(selections, steady...)
		for _, change := range changes {
			exemptSpans = append(exemptSpans, interval{change.Start - shedChangeTolerance, change.End + shedChangeTolerance})
		}
	}
	for _, a := range selections {
		for _, b := range selections {
			if !a.isInvertedWith(b) || max(a.first.End, b.first.End) >= min(a.second.Start, b.second.Start) {
				continue
			}
			overlapEnd := interval{min(a.second.Start, b.second.Start), min(a.second.End, b.second.End)}
			if !slices.ContainsFunc(exemptSpans, overlapEnd.overlaps) {
				a.channel.addViolation("shed-order", "kept %d renditions at %v, while %s kept %d", a.renditionCount, overlapEnd, b.channel.Name, b.renditionCount)
				violations = append(violations, a.channel.violations[len(a.channel.violations)-1])
				break
			}
		}
	}
	return violations
}

// classifySelections compares each segment whose entries were seen with the previous such segment.
func (c *channelChecker) classifySelections() (steady []steadySelection, changes []interval) {
	var previous interval
	previousCount := -1
	for _, sequence := range slices.Sorted(maps.Keys(c.saved)) {
		count, current := c.countSelected(sequence), interval{c.saved[sequence].firstAttemptAt, c.saved[sequence].End}
		switch span := (interval{previous.Start, current.End}); {
		case count < 0:
			continue
		case previousCount >= 0 && count != previousCount:
			changes = append(changes, current)
		case count == previousCount && current.Start-previous.End <= maxSelectionInterval && !c.history.hasFault(span, scopeServer):
			steady = append(steady, steadySelection{previous, current, c, count})
		}
		previous, previousCount = current, count
	}
	return steady, changes
}

// countSelected returns the number of renditions that were not shed, or -1 if one was never seen.
func (c *channelChecker) countSelected(sequence int) (count int) {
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
