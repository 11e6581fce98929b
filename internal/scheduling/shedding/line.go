// Package shedding decides which renditions get jobs, and with which settings, when workers run short.
//
// All steps that save work form one total order. The unprotected channels come first: they switch to
// the encoder's economy settings, and then lose their renditions by falling pixel rate, whatever ladder
// those belong to. No channel loses its lowest. The protected channels follow with the same steps. Within
// a step, the channel of lowest Rank is first. One cluster-wide Line cuts this order, and the steps before
// it are in force. While none is, a SlowLine gives idle capacity to the channels of highest rank.
//
// Each server has a Tracker, which applies the line and reports demand and capacity; one Controller
// turns the reports into the next line and into worker moves. Both are state machines with no clock,
// lock or goroutine. Work has the scheduler's unit.
package shedding

import (
	"cmp"
	"math"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Rank orders the channels, also within the scheduler.
type Rank = job.Rank

func compareProtection(a, b Rank) int {
	return Rank{IsProtected: a.IsProtected}.Compare(Rank{IsProtected: b.IsProtected})
}

// getTopRank returns a rank above that of every channel of one class. Its fields are exact in JSON readers that use floats.
func getTopRank(isProtected bool) Rank {
	return Rank{IsProtected: isProtected, Priority: math.MaxInt32, Viewers: math.MaxInt32, TieBreak: math.MaxUint32}
}

// Action is what a step does to a channel. The actions are numbered in the order in which they are taken.
type Action int

const (
	// ActionNone is that of the zero Line.
	ActionNone Action = iota
	// ActionEconomy switches to the encoder's economy settings.
	ActionEconomy
	// ActionShed sheds the renditions of one pixel rate.
	ActionShed
)

// Line is the cut line: the last step in force. In the zero value there is none.
type Line struct {
	Action Action `json:"action,omitempty"`
	// PixelRate is set for ActionShed; see ListPixelRates. Within the class of Rank, renditions of a
	// higher rate are shed for all channels, and those of a lower one for none.
	PixelRate int64 `json:"pixel_rate,omitempty"`
	// Rank is the highest rank for which the step is in force.
	Rank Rank `json:"rank"`
}

// ListPixelRates returns the key in the shed order of each rendition. It is the rate that the ladder states
// and not that of a channel's output, so a rendition has the same position for every source. The keys rise
// strictly, and that of the lowest rendition, which is never shed, is 0.
func ListPixelRates(ladder media.Ladder) []int64 {
	rates := make([]int64, len(ladder))
	for index := 1; index < len(ladder); index++ {
		rates[index] = max(rates[index-1]+1, int64(min(ladder[index].GetPixelRate(), maxPixelRate)))
	}
	return rates
}

// maxPixelRate is exact in JSON readers that use floats.
const maxPixelRate = 1 << 52

// IsActive reports whether any step is in force.
func (l Line) IsActive() bool { return l.Action != ActionNone }

// FindRendition returns the index of the lowest rendition of ladder that the line sheds for any channel of
// its class, or 0 if it sheds none.
func (l Line) FindRendition(ladder media.Ladder) int {
	return l.selectJobs(l.Rank, ListPixelRates(ladder)).Count % max(1, len(ladder))
}

// isBeyond reports whether l lies further along the order than other.
func (l Line) isBeyond(other Line) bool {
	return cmp.Or(compareProtection(l.Rank, other.Rank), cmp.Compare(l.Action, other.Action), cmp.Compare(other.PixelRate, l.PixelRate), l.Rank.Compare(other.Rank)) > 0
}

// includes reports whether step is in force.
func (l Line) includes(step Line) bool { return !step.isBeyond(l) }

// selectJobs applies the line to a channel whose outputs have the given pixel rates. It selects media.EffortEconomy
// whether or not the encoder has such settings.
func (l Line) selectJobs(rank Rank, pixelRates []int64) job.Selection {
	selection := job.Selection{Count: len(pixelRates), IsProtected: rank.IsProtected}
	if l.includes(Line{Action: ActionEconomy, Rank: rank}) {
		selection.Effort = media.EffortEconomy
	}
	for selection.Count > 1 && l.includes(Line{Action: ActionShed, PixelRate: pixelRates[selection.Count-1], Rank: rank}) {
		selection.Count--
	}
	return selection
}
