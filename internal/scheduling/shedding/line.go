// Package shedding decides which renditions get jobs when workers run short.
//
// All (rendition, channel) pairs form one total order: the highest rendition first, and within a
// rendition the channel of lowest Rank first. One cluster-wide Line cuts this order, and the pairs
// before it are shed. Each server has a Tracker, which applies the line and reports demand and
// capacity; one Controller turns the reports into the next line and into worker moves.
//
// Both are state machines with no clock, lock or goroutine. Work has the scheduler's unit.
package shedding

import (
	"cmp"
	"math"
)

// Rank orders the channels within a rendition. A channel of lower rank is shed first.
type Rank struct {
	Priority int    `json:"priority,omitempty"`
	Viewers  int    `json:"viewers,omitempty"`
	TieBreak uint32 `json:"tie_break,omitempty"`
}

// Compare returns a negative number if r is shed before other, and a positive one if after.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Priority, other.Priority), cmp.Compare(r.Viewers, other.Viewers), cmp.Compare(r.TieBreak, other.TieBreak))
}

// Line is the cut line. The zero value sheds nothing.
type Line struct {
	// Rendition is the ladder index that the line runs through. Higher renditions are shed for all
	// channels, and lower ones for none. It is 0 if nothing is shed: the lowest rendition never is.
	Rendition int `json:"rendition"`
	// Rank is the highest rank for which Rendition is shed.
	Rank Rank `json:"rank"`
}

// topRank is above every channel's rank. Its fields are exact in JSON readers that use floats.
var topRank = Rank{Priority: math.MaxInt32, Viewers: math.MaxInt32, TieBreak: math.MaxUint32}

// IsShedding reports whether the line sheds anything.
func (l Line) IsShedding() bool { return l.Rendition > 0 }

// countAdmitted returns how many of a channel's renditionCount renditions, from the lowest, get jobs.
func (l Line) countAdmitted(rank Rank, renditionCount int) int {
	switch {
	case !l.IsShedding():
		return renditionCount
	case rank.Compare(l.Rank) <= 0:
		return min(renditionCount, l.Rendition)
	default:
		return min(renditionCount, l.Rendition+1)
	}
}

// shedsMoreThan reports whether l lies further along the shed order than other.
func (l Line) shedsMoreThan(other Line) bool {
	if !l.IsShedding() || !other.IsShedding() {
		return l.IsShedding()
	}
	return cmp.Or(other.Rendition-l.Rendition, l.Rank.Compare(other.Rank)) > 0
}

// DemandGroup is the demand of channels that are adjacent in rank.
type DemandGroup struct {
	Rank Rank `json:"rank"` // Of the median channel.
	// Work is the work per second of each rendition.
	Work []float32 `json:"work"`
}

// findLine returns the line that sheds least while it admits at most budget. The groups are
// sorted by rank. If even the lowest rendition exceeds the budget, the line sheds all others.
func findLine(groups []DemandGroup, budget float64) Line {
	var admitted float64
	var renditionCount int
	for _, group := range groups {
		renditionCount = max(renditionCount, len(group.Work))
		for _, work := range group.Work {
			admitted += float64(work)
		}
	}
	var line Line
	for rendition := renditionCount - 1; rendition > 0; rendition-- {
		for _, group := range groups {
			if admitted <= budget {
				return line
			}
			if rendition < len(group.Work) {
				admitted -= float64(group.Work[rendition])
				line = Line{Rendition: rendition, Rank: group.Rank}
			}
		}
		line = Line{Rendition: rendition, Rank: topRank}
	}
	return line
}
