package sim

import "time"

// resolution is the step of virtual time.
const resolution = time.Millisecond

// ringLength is the number of steps ahead for which events are held by index rather than in a map.
const ringLength = 512

type event struct {
	member   *member // Nil if the event cannot move to another partition.
	callback func()
}

// clock holds events by virtual time. Those of one step keep the order in which they were added.
type clock struct {
	now     time.Duration
	ring    [ringLength][]event
	distant map[time.Duration][]event
}

// addEvent adds an event of the past to the current step.
func (c *clock) addEvent(at time.Duration, e event) {
	at = max((at+resolution/2)/resolution*resolution, c.now)
	if at-c.now >= ringLength*resolution {
		c.distant[at] = append(c.distant[at], e)
		return
	}
	events := &c.ring[at/resolution%ringLength]
	*events = append(*events, e)
}

func (c *clock) getCurrentEvents() *[]event { return &c.ring[c.now/resolution%ringLength] }

// advanceStep reuses the ring's element of the finished step for the step that comes into its range.
func (c *clock) advanceStep() {
	events, at := c.getCurrentEvents(), c.now+ringLength*resolution
	*events = append(*events, c.distant[at]...)
	delete(c.distant, at)
	c.now += resolution
}
