package controller

import (
	"cmp"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

// Release 0.3 keys the cut line by an index into the configured ladder, which all channels have while such a server
// runs. The messages carry that form beside the current one. Their outer Line field replaces the embedded one in JSON.

type lineMessage struct {
	shedding.Line
	Rendition int  `json:"rendition,omitempty"`
	IsEconomy bool `json:"economy,omitempty"`
}

func encodeLine(line shedding.Line, ladder media.Ladder) lineMessage {
	return lineMessage{Line: line, Rendition: line.FindRendition(ladder), IsEconomy: line.Action == shedding.ActionEconomy}
}

func (m lineMessage) decode(ladder media.Ladder) shedding.Line {
	switch {
	case m.IsActive():
	case m.Rendition > 0:
		m.Action, m.PixelRate = shedding.ActionShed, shedding.ListPixelRates(ladder)[min(m.Rendition, len(ladder)-1)]
	case m.IsEconomy:
		m.Action = shedding.ActionEconomy
	}
	return m.Line
}

// assignmentMessage is an Assignment in release 0.3, which has one field for a sole scheduler and one for any other.
type assignmentMessage struct {
	Delegate   shedding.Assignment `json:"delegate,omitzero"`
	Substitute cluster.ServerID    `json:"substitute,omitempty"`
}

func encodeAssignment(assignment shedding.Assignment) assignmentMessage {
	if assignment.IsSole {
		return assignmentMessage{Delegate: assignment}
	}
	return assignmentMessage{Substitute: assignment.Server}
}

func (m assignmentMessage) decodeAssignment() shedding.Assignment {
	if m.Delegate.IsSole = m.Delegate.Server != 0; m.Delegate.IsSole {
		return m.Delegate
	}
	return shedding.Assignment{Server: m.Substitute}
}

type reportMessage struct {
	shedding.Report
	Line        lineMessage `json:"line"`
	IsSaturated bool        `json:"saturated,omitempty"`
	assignmentMessage
}

func encodeReport(report shedding.Report, ladder media.Ladder) reportMessage {
	return reportMessage{Report: report, Line: encodeLine(report.Line, ladder), IsSaturated: report.Bottleneck != "", assignmentMessage: encodeAssignment(report.Scheduler)}
}

func (m reportMessage) decode(ladder media.Ladder) shedding.Report {
	report := m.Report
	if report.Line = m.Line.decode(ladder); report.PixelRates == nil {
		report.PixelRates = shedding.ListPixelRates(ladder)
	}
	report.Scheduler = cmp.Or(report.Scheduler, m.decodeAssignment())
	if m.IsSaturated && report.Bottleneck == "" {
		report.Bottleneck = shedding.BottleneckWrites
	}
	return report
}

type directiveMessage struct {
	shedding.Directive
	Line lineMessage `json:"line"`
	assignmentMessage
}

func encodeDirective(directive shedding.Directive, ladder media.Ladder) directiveMessage {
	return directiveMessage{Directive: directive, Line: encodeLine(directive.Line, ladder), assignmentMessage: encodeAssignment(directive.Scheduler)}
}

func (m directiveMessage) decode(ladder media.Ladder) shedding.Directive {
	directive := m.Directive
	directive.Line, directive.Scheduler = m.Line.decode(ladder), cmp.Or(directive.Scheduler, m.decodeAssignment())
	return directive
}

type statusMessage struct {
	Status
	Line lineMessage `json:"line"`
}

func encodeStatus(status Status, ladder media.Ladder) *statusMessage {
	return &statusMessage{Status: status, Line: encodeLine(status.Line, ladder)}
}

func (m *statusMessage) decode(ladder media.Ladder) Status {
	status := m.Status
	status.Line = m.Line.decode(ladder)
	return status
}
