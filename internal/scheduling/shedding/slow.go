package shedding

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// journal/slow-effort.md has the measurements behind these values.
const (
	// Slow encodes get slowShare of the capacity that the demand leaves, and are reduced to that above maxSlowShare.
	// The rest absorbs a loss of workers until they have ended.
	slowShare, maxSlowShare = 0.5, 0.8
	// slowHold is how long capacity must have been idle before slow encodes get it, and the least time between two rises.
	slowHold = 10 * media.TargetDuration
	// minSlowViewers keeps the lenders' cores idle where the saved bytes are worth less than their power.
	minSlowViewers = 10
	// maxSlowSlots bounds the typical slots that a slow channel keeps busy. More would need so many
	// slices that their IDR pictures undo the gain. A channel that has qualified may exceed it by rankChangeFactor.
	maxSlowSlots = 3
)

// SlowLine names the channels that get media.EffortSlow while no step of the Line is in force. In the zero value there is none.
type SlowLine struct {
	IsActive bool `json:"active"`
	// Rank is the lowest rank that gets it.
	Rank Rank `json:"rank"`
}

func (l SlowLine) includes(rank Rank) bool { return l.IsActive && rank.Compare(l.Rank) >= 0 }

// slowState moves the SlowLine down at once, and up only into capacity that has stayed idle.
type slowState struct {
	line SlowLine
	// rooms holds the work per second that slow encodes could have had.
	rooms      history
	nextRiseAt time.Duration // 0 before the first decision.
}

func newSlowState() slowState { return slowState{rooms: history{retention: slowHold}} }

func (s *slowState) suspend(now time.Duration) { s.line, s.nextRiseAt = SlowLine{}, now+slowHold }

// moveSlowLine takes the work per second that the cut line may admit.
func (c *Controller) moveSlowLine(now time.Duration, total totals, budget float64) {
	s, room := &c.slow, slowShare*(budget-total.demand)
	if s.rooms.addSample(now, room); s.nextRiseAt == 0 {
		s.nextRiseAt = now + slowHold
	}
	switch {
	case s.line.IsActive && total.slowWork > maxSlowShare*(budget-total.demand):
		if line := c.collectDemand().findSlowLine(room); !line.IsActive || !line.includes(s.line.Rank) {
			s.line, s.nextRiseAt = line, now+slowHold
		}
	case now >= s.nextRiseAt && s.rooms.findMinimum(0) > total.slowWork:
		s.nextRiseAt = now + media.TargetDuration
		if line := c.collectDemand().findSlowLine(s.rooms.findMinimum(0)); line != s.line && (!s.line.IsActive || line.includes(s.line.Rank)) {
			s.line, s.nextRiseAt = line, now+slowHold
		}
	}
}

// findSlowLine returns the line that includes the most channels whose SlowWork fits into room.
func (d *demandTable) findSlowLine(room float64) (line SlowLine) {
	d.sortGroups()
	for _, group := range slices.Backward(d.groups) {
		if room -= float64(group.SlowWork); room < 0 {
			break
		} else if group.SlowWork > 0 {
			line = SlowLine{IsActive: true, Rank: group.Rank}
		}
	}
	return line
}

// estimateSlowWork returns channelDemand.slowWork for the channel's latest segment.
func (t *Tracker) estimateSlowWork(c *channelDemand, isStreamed bool) float64 {
	if !t.efforts.HasSlow || isStreamed || c.rank.Viewers < minSlowViewers {
		return 0
	}
	var buffer [media.MaxRenditionCount]float64
	work, limit := sumWork(c.estimateWork(buffer[:0], &t.load, media.EffortSlow)), t.load.SlotSpeed*maxSlowSlots
	if c.slowWork > 0 {
		limit *= rankChangeFactor
	}
	if work > limit {
		return 0
	}
	return work - sumWork(c.estimateWork(buffer[:0], &t.load, media.EffortFull))
}
