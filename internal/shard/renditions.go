package shard

import (
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
)

// ErrUnknownRendition is wrapped if the ladder of the requested window lacks a name.
var ErrUnknownRendition = errors.New("is not in the ladder of this broadcast")

// findListedWindow returns the window with an ID if it has segments, and otherwise nil. c may be nil.
// An ended window with parts can outlast the newest one, so an offline channel may have one.
func (c *channelState) findListedWindow(id timeline.WindowID) *timeline.Channel {
	if c == nil || c.log.IsOffline() && c.log.FindWindow(id) == c.log {
		return nil
	}
	return c.log.FindWindow(id)
}

// findRendition returns an index into the ladder of a window, timeline.SourceIndex or timeline.MultivariantIndex, for the fields
// of a Query. If the window does not exist it returns timeline.SourceIndex, for which the caller gets the reason.
func (m *Manager) findRendition(c *channelState, windowID timeline.WindowID, configuredIndex int, name string) (index int, isAudio bool, err error) {
	if name == "" && configuredIndex < 0 {
		return configuredIndex, false, nil
	} else if name == "" {
		name = m.options.Settings.Ladder.GetName(configuredIndex)
	}
	window := c.findListedWindow(windowID)
	if window == nil {
		return timeline.SourceIndex, false, nil
	}
	if index = window.GetLadder().FindIndex(name); index >= 0 {
		return index, false, nil
	} else if name != window.GetAudioName() {
		return 0, false, fmt.Errorf("rendition %.64q %w", name, ErrUnknownRendition)
	}
	return timeline.SourceIndex, true, nil
}

// readRendition is channelState.readPlaylist for a query whose rendition is not resolved.
func (m *Manager) readRendition(c *channelState, query Query, minSequence int64, now time.Duration) (text []byte, changed <-chan struct{}, err error) {
	var isAudio bool
	if query.Rendition, isAudio, err = m.findRendition(c, query.Window, query.Rendition, query.Name); err != nil {
		return nil, nil, err
	}
	if text, changed, err = c.readPlaylist(query, minSequence, now); isAudio && len(text) > 0 {
		text = hls.ConvertToAudio(text, c.log.FindWindow(query.Window).GetAudioName())
	}
	return text, changed, err
}

// findNamedPart is channelState.findPart for a query whose rendition is not resolved. An audio-only variant lists the source's parts.
func (m *Manager) findNamedPart(c *channelState, query PartQuery) (timeline.Piece, <-chan struct{}, error) {
	rendition, isAudio, err := m.findRendition(c, query.Window, query.Rendition, query.Name)
	if err != nil || isAudio {
		return timeline.Piece{}, nil, timeline.ErrPartNotFound
	}
	query.Rendition = rendition
	return c.findPart(query)
}
