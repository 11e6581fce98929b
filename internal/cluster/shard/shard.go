package shard

import (
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/playlist"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// shard is the state of one shard during one epoch.
type shard struct {
	index    int
	epoch    int64
	released chan struct{} // Closed with isReleased. No field changes afterward.

	mutex      sync.Mutex
	isReleased bool
	channels   map[channel.ID]*channelState
	requests   []*request
	openJobs   map[job.ID]openJob

	head         headRecord // Includes the batch in flight.
	headRevision int64
	// commitSentAt precedes the newest applied transaction, so the epoch was current after that instant.
	commitSentAt  time.Duration
	committed     chan struct{} // Closed when commitSentAt changes. It is nil without waiters.
	nextFloorAt   time.Duration
	firstPosition int64             // Of the log.
	snapshot      *snapshotProgress // Nil between snapshots.
}

type channelState struct {
	id   channel.ID
	name string
	log  *playlist.Channel
	// changed, by ladder index + 1, is closed when that playlist changes. It is nil without waiters.
	changed   [media.MaxRenditionCount + 1]chan struct{}
	jobQueues [media.MaxRenditionCount]jobQueue
	isDeleted bool // The registry has confirmed it; the log has not yet.
}

func newChannelState(settings *playlist.Settings, id channel.ID, name string) *channelState {
	return &channelState{id: id, name: name, log: playlist.NewChannel(settings, id)}
}

// getChanged returns a channel that is closed when the playlist of a rendition or of the source changes.
func (c *channelState) getChanged(rendition int) <-chan struct{} {
	if c.changed[rendition+1] == nil {
		c.changed[rendition+1] = make(chan struct{})
	}
	return c.changed[rendition+1]
}

func (c *channelState) notifyWaiters(record *playlist.Record) {
	changed := c.changed[:]
	switch record.Kind {
	case playlist.KindSource:
		changed = changed[:1]
	case playlist.KindEntry:
		changed = changed[record.Rendition+1:][:1]
	case playlist.KindTrim, playlist.KindAnnounce:
		if !c.log.IsOffline() {
			return
		}
	}
	for index, waiters := range changed {
		if waiters != nil {
			close(waiters)
			changed[index] = nil
		}
	}
}

// applyRecord makes one committed record visible.
func (s *shard) applyRecord(record *playlist.Record, commit playlist.Commit) error {
	state := s.channels[record.Channel]
	if state == nil {
		return fmt.Errorf("record of kind %d names unknown channel %s", record.Kind, record.Channel)
	}
	if record.Kind == playlist.KindDelete {
		delete(s.channels, record.Channel)
	} else if err := state.log.Apply(record, commit); err != nil {
		return err
	}
	state.notifyWaiters(record)
	return nil
}
