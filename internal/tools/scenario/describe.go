package scenario

import (
	"fmt"
	"slices"
	"time"
)

// EventSummary describes one event of the scenario for a report.
type EventSummary struct {
	StartTimes  []time.Duration // One for each repetition within the run.
	Description string
}

func (p *Plan) summarizeEvents(s *Scenario) {
	for _, event := range s.Events {
		if startTimes := slices.Collect(event.listStartTimes(p.Duration)); len(startTimes) > 0 {
			p.Events = append(p.Events, EventSummary{startTimes, event.describe()})
		}
	}
}

func (e Event) describe() string {
	text := fmt.Sprintf("%s %.3g%% of %s", e.Action, 100*e.Fraction, e.Target)
	if slices.Contains(serverTargets, e.Target) {
		text = fmt.Sprintf("%s %s", e.Action, e.Target)
	}
	if e.Factor != nil {
		text += fmt.Sprintf(" to %g of their speed", *e.Factor)
	}
	if e.Ramp > 0 {
		text += fmt.Sprintf(", spread over %v", time.Duration(e.Ramp))
	}
	if e.Duration != nil {
		text += fmt.Sprintf(", for %v", time.Duration(*e.Duration))
	}
	return text
}
