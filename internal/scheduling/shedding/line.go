// Package shedding decides which renditions get jobs, and with which settings, when workers run short.
//
// All steps that save work form one total order. The unprotected channels come first: they switch to
// the encoder's economy settings, then lose their highest rendition, then the next, down to all but the
// lowest. The protected channels follow with the same steps. Within a step, the channel of lowest Rank
// is first. One cluster-wide Line cuts this order, and the steps before it are in force.
//
// Each server has a Tracker, which applies the line and reports demand and capacity; one Controller
// turns the reports into the next line and into worker moves. Both are state machines with no clock,
// lock or goroutine. Work has the scheduler's unit.
package shedding

import (
	"cmp"
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Rank orders the channels. A channel of lower rank is shed first.
type Rank struct {
	IsProtected bool   `json:"protected,omitempty"`
	Priority    int    `json:"priority,omitempty"`
	Viewers     int    `json:"viewers,omitempty"`
	TieBreak    uint32 `json:"tie_break,omitempty"`
}

// Compare returns a negative number if r is shed before other, and a positive one if after.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(compareProtection(r, other), cmp.Compare(r.Priority, other.Priority), cmp.Compare(r.Viewers, other.Viewers), cmp.Compare(r.TieBreak, other.TieBreak))
}

func compareProtection(a, b Rank) int {
	switch {
	case a.IsProtected == b.IsProtected:
		return 0
	case a.IsProtected:
		return 1
	}
	return -1
}

// getTopRank returns a rank above that of every channel of one class. Its fields are exact in JSON readers that use floats.
func getTopRank(isProtected bool) Rank {
	return Rank{IsProtected: isProtected, Priority: math.MaxInt32, Viewers: math.MaxInt32, TieBreak: math.MaxUint32}
}

// Line is the cut line: the last step in force. In the zero value there is none.
type Line struct {
	// Rendition is the ladder index that the line runs through. Within the class of Rank, higher
	// renditions are shed for all channels, and lower ones for none. It is 0 if nothing is shed in
	// that class: the lowest rendition never is.
	Rendition int `json:"rendition"`
	// IsEconomy is set if the line runs through the switch to economy settings. Rendition is then 0.
	IsEconomy bool `json:"economy,omitempty"`
	// Rank is the highest rank for which the step is in force.
	Rank Rank `json:"rank"`
}

// IsActive reports whether any step is in force.
func (l Line) IsActive() bool { return l.Rendition > 0 || l.IsEconomy }

// getStepIndex numbers the steps of one class in their order, from 1. It is 0 for the zero line.
func (l Line) getStepIndex() int {
	switch {
	case l.Rendition > 0:
		return 1 + media.MaxRenditionCount - l.Rendition
	case l.IsEconomy:
		return 1
	}
	return 0
}

// isBeyond reports whether l lies further along the order than other.
func (l Line) isBeyond(other Line) bool {
	return cmp.Or(compareProtection(l.Rank, other.Rank), l.getStepIndex()-other.getStepIndex(), l.Rank.Compare(other.Rank)) > 0
}

// selectJobs applies the line to a channel that has renditionCount renditions. It sets IsEconomy whether
// or not the encoder has such settings.
func (l Line) selectJobs(rank Rank, renditionCount int) job.Selection {
	selection := job.Selection{Count: renditionCount, IsProtected: rank.IsProtected, IsEconomy: !Line{IsEconomy: true, Rank: rank}.isBeyond(l)}
	for selection.Count > 1 && !(Line{Rendition: selection.Count - 1, Rank: rank}).isBeyond(l) {
		selection.Count--
	}
	return selection
}

// DemandGroup is the demand of channels of one class that are adjacent in rank.
type DemandGroup struct {
	Rank Rank `json:"rank"` // Of the median channel.
	// Work is the work per second that each rendition adds to the lower ones.
	Work []float32 `json:"work"`
	// EconomyWork is Work with economy settings. It is empty if the encoder has none.
	EconomyWork []float32 `json:"economy_work,omitempty"`
}

// getCheapestWork returns the work that applies once renditions are shed.
func (g *DemandGroup) getCheapestWork() []float32 {
	if len(g.EconomyWork) > 0 {
		return g.EconomyWork
	}
	return g.Work
}

func sumWork[T float32 | float64](work []T) (sum float64) {
	for _, value := range work {
		sum += float64(value)
	}
	return sum
}

// findLine returns the first line in the order that admits at most budget. The groups are sorted by
// rank. If even the lowest rendition exceeds the budget, the line sheds all others.
func findLine(groups []DemandGroup, budget float64) Line {
	var admitted float64
	var renditionCount int
	for _, group := range groups {
		admitted, renditionCount = admitted+sumWork(group.Work), max(renditionCount, len(group.Work))
	}
	var line Line
	// applyStep advances the line through one step of one class, until the admitted work fits.
	applyStep := func(class []DemandGroup, step Line, getSaving func(*DemandGroup) (saving float64, applies bool)) {
		var isStarted bool
		for index := range class {
			if admitted <= budget {
				return
			}
			if saving, applies := getSaving(&class[index]); applies {
				step.Rank = class[index].Rank
				line, admitted, isStarted = step, admitted-saving, true
			}
		}
		if isStarted {
			line.Rank = getTopRank(line.Rank.IsProtected)
		}
	}
	protectedStart, _ := slices.BinarySearchFunc(groups, Rank{IsProtected: true}, func(g DemandGroup, r Rank) int { return compareProtection(g.Rank, r) })
	for _, class := range [][]DemandGroup{groups[:protectedStart], groups[protectedStart:]} {
		applyStep(class, Line{IsEconomy: true}, func(g *DemandGroup) (float64, bool) {
			return sumWork(g.Work) - sumWork(g.EconomyWork), len(g.EconomyWork) > 0
		})
		for rendition := renditionCount - 1; rendition > 0; rendition-- {
			applyStep(class, Line{Rendition: rendition}, func(g *DemandGroup) (float64, bool) {
				if rendition >= len(g.Work) {
					return 0, false
				}
				return float64(g.getCheapestWork()[rendition]), true
			})
		}
	}
	return line
}
