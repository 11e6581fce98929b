package sim

import (
	"fmt"
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	shedOrderInterval = 500 * time.Millisecond
	// shedOrderTolerance is how long channels may disagree after a change in what is shed.
	shedOrderTolerance = 2 * time.Second
)

// shedOrderCheck tests the shed order across channels, the one promise that depends on the policy.
type shedOrderCheck struct {
	intervals []selectionSummary
}

// selectionSummary describes the segments of one shedOrderInterval by position; see getPosition.
type selectionSummary struct {
	lowestShed, highestSelected int
}

// getPosition numbers the renditions that can be shed, in reverse shed order, from 1: the protected
// channels' from the second lowest up, then the other channels'. The lowest rendition has position 0.
func getPosition(rendition int, isProtected bool) int {
	if isProtected || rendition == 0 {
		return rendition
	}
	return media.MaxRenditionCount + rendition
}

func (c *shedOrderCheck) recordSelection(now time.Duration, selection job.Selection, outputCount int) {
	for len(c.intervals) <= int(now/shedOrderInterval) {
		c.intervals = append(c.intervals, selectionSummary{lowestShed: math.MaxInt})
	}
	summary := &c.intervals[now/shedOrderInterval]
	summary.highestSelected = max(summary.highestSelected, getPosition(selection.Count-1, selection.IsProtected))
	if selection.Count < outputCount {
		summary.lowestShed = min(summary.lowestShed, getPosition(selection.Count, selection.IsProtected))
	}
}

func (c *shedOrderCheck) buildVerdict(ladder media.Ladder) history.Verdict {
	const kind = "cross-channel-order"
	verdict := history.Verdict{KindCounts: map[string]int64{}}
	var disagreement time.Duration
	for index, summary := range c.intervals {
		if summary.highestSelected <= summary.lowestShed {
			disagreement = 0
		} else if disagreement += shedOrderInterval; disagreement == shedOrderTolerance+shedOrderInterval {
			verdict.KindCounts[kind]++
			verdict.Violations = append(verdict.Violations, history.Violation{
				Promise: "shed-order", Kind: kind, Rendition: ladder[summary.lowestShed%media.MaxRenditionCount].Name,
				TimeSeconds: (time.Duration(index) * shedOrderInterval).Seconds(),
				Evidence:    fmt.Sprintf("shed for more than %v while other channels had %s", shedOrderTolerance, ladder[summary.highestSelected%media.MaxRenditionCount].Name),
			})
		}
	}
	return verdict
}
