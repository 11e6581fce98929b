package sim

import "time"

// resolution is the step of virtual time.
const resolution = time.Millisecond

// clock runs callbacks in virtual time. Those of one step run in the order in which they were scheduled.
type clock struct {
	now     time.Duration
	pending map[time.Duration]*[]func()
	spare   []*[]func()
}

func (c *clock) scheduleAt(at time.Duration, callback func()) {
	at = max(at.Round(resolution), c.now)
	callbacks := c.pending[at]
	if callbacks == nil {
		if last := len(c.spare) - 1; last >= 0 {
			callbacks, c.spare = c.spare[last], c.spare[:last]
		} else {
			callbacks = new([]func())
		}
		c.pending[at] = callbacks
	}
	*callbacks = append(*callbacks, callback)
}

// runStep runs the callbacks of the current step, those that they schedule for it included.
func (c *clock) runStep() {
	callbacks := c.pending[c.now]
	if callbacks == nil {
		return
	}
	for index := 0; index < len(*callbacks); index++ {
		(*callbacks)[index]()
	}
	delete(c.pending, c.now)
	clear(*callbacks)
	*callbacks = (*callbacks)[:0]
	c.spare = append(c.spare, callbacks)
}
