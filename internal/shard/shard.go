package shard

import (
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/kv"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/playlist"
	"github.com/pocket-arena/sparecast/internal/wire"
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
	openJobs   map[job.ID]time.Duration // Deadlines of the jobs that the dispatcher has.

	head         headRecord // Includes the batch in flight.
	headRevision int64
	// commitSentAt precedes the newest applied transaction, so the epoch was current after that instant.
	commitSentAt time.Duration
	nextFloorAt  time.Duration
	// snapshotSize is the size of the newest snapshot; logSize and logLength count the batches since.
	snapshotSize, logSize, logLength int
}

type channelState struct {
	id   channel.ID
	name string
	log  *playlist.Channel
	// changed, by ladder index + 1, is closed when that playlist changes. It is nil without waiters.
	changed   [media.MaxRenditionCount + 1]chan struct{}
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

// replayLog rebuilds the channels from a shard's log, whose first batch is a snapshot.
func (s *shard) replayLog(entries []kv.Entry, settings *playlist.Settings) error {
	firstPosition := s.head.nextPosition - int64(len(entries))
	for index, entry := range entries {
		if expectedKey := formatLogKey(s.index, firstPosition+int64(index)); entry.Key != expectedKey {
			return fmt.Errorf("log has key %q, expected %q", entry.Key, expectedKey)
		}
		logged := logBatch{settings: settings}
		if err := wire.Decode(entry.Value, formatVersion, &logged); err != nil {
			return fmt.Errorf("key %q: %w", entry.Key, err)
		}
		for _, state := range logged.channels {
			s.channels[state.id] = state
		}
		for index := range logged.records {
			if err := s.applyRecord(&logged.records[index], playlist.Commit{Revision: entry.Revision}); err != nil {
				return fmt.Errorf("key %q: %w", entry.Key, err)
			}
		}
		s.countBatch(len(entry.Value), index == 0)
	}
	return nil
}

func (s *shard) countBatch(size int, isSnapshot bool) {
	if isSnapshot {
		s.snapshotSize, s.logSize, s.logLength = size, 0, 0
	} else {
		s.logSize, s.logLength = s.logSize+size, s.logLength+1
	}
}

// needsSnapshot bounds both the time of a takeover and the share of the writes that are snapshots.
func (s *shard) needsSnapshot() bool {
	const minLogSize, maxLogLength = 4 << 10, 400
	return s.logSize > minLogSize+2*s.snapshotSize || s.logLength >= maxLogLength
}

func (s *shard) addJobs(dispatcher Dispatcher, jobs []job.Job) {
	for _, newJob := range jobs {
		s.openJobs[newJob.ID] = newJob.Deadline
		dispatcher.AddJob(newJob)
	}
}

func (s *shard) closeJob(dispatcher Dispatcher, id job.ID) {
	if _, isOpen := s.openJobs[id]; isOpen {
		delete(s.openJobs, id)
		dispatcher.CloseJob(id)
	}
}
