package shard

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// shard is the state of one shard during one epoch.
type shard struct {
	index      int
	epoch      int64
	splitCount int           // Equals head.splitCount, but needs no mutex.
	released   chan struct{} // Closed with isReleased. No field changes afterward.

	mutex      sync.Mutex
	isReleased bool
	channels   map[channel.ID]*channelState
	// activeChannels are those of channels that each commit visits. The others are idle, and have at most a history.
	activeChannels map[channel.ID]*channelState
	requests       []*request
	openJobs       map[job.ID]openJob
	// recordingChanges wait for the next commit.
	recordingChanges []recordingChange
	// hasCurrentRegistry is set once the registry's mirror has every write that preceded the claim.
	hasCurrentRegistry atomic.Bool
	isHandedOver       bool  // The previous owner had not failed.
	recoveryRevision   int64 // That of kv.LatestRecoveryKey at the claim.

	head         headRecord // Includes the batch in flight.
	headRevision int64
	// commitSentAt precedes the newest applied transaction, so the epoch was current after that instant.
	commitSentAt  time.Duration
	committed     chan struct{} // Closed when commitSentAt changes. It is nil without waiters.
	nextFloorAt   time.Duration
	firstPosition int64             // Of the log.
	snapshot      *snapshotProgress // Nil between snapshots.

	nextHistoryCheckAt time.Duration
	nextEvictionAt     time.Duration
	evictionRevision   int64 // Of the newest applied eviction in this epoch.
}

type channelState struct {
	id         channel.ID
	name       string
	log        *timeline.Channel
	recordings recording.Log
	playlists  hls.Cache
	// changed holds the results of getChanged, from anyPlaylist on. Each is nil without waiters.
	changed   [media.MaxRenditionCount - anyPlaylist]chan struct{}
	jobQueues [media.MaxRenditionCount]jobQueue
	isDeleted bool // The registry has confirmed it; the log has not yet.
}

func newChannelState(settings *timeline.Settings, id channel.ID, name string) *channelState {
	return &channelState{id: id, name: name, log: timeline.NewChannel(settings, id)}
}

// anyPlaylist selects every record of a channel in getChanged.
const anyPlaylist = timeline.SourceIndex - 1

// getChanged returns a channel that is closed when the playlist of a rendition or of the source may have changed.
func (c *channelState) getChanged(rendition int) <-chan struct{} {
	changed := &c.changed[rendition-anyPlaylist]
	if *changed == nil {
		*changed = make(chan struct{})
	}
	return *changed
}

func (c *channelState) notifyWaiters(record *timeline.Record) {
	for index, waiters := range c.changed {
		if rendition := index + anyPlaylist; waiters != nil && (rendition == anyPlaylist || c.log.IsChangedBy(record, rendition)) {
			close(waiters)
			c.changed[index] = nil
		}
	}
}

// activateChannel must follow every change of a channel's state, and its addition or removal.
func (s *shard) activateChannel(id channel.ID) {
	if state := s.channels[id]; state != nil {
		s.activeChannels[id] = state
	} else {
		delete(s.activeChannels, id)
	}
}

// applyRecord makes one committed record visible.
func (s *shard) applyRecord(record *timeline.Record, commit timeline.Commit) error {
	state := s.channels[record.Channel]
	if state == nil {
		return fmt.Errorf("record of kind %d names unknown channel %s", record.Kind, record.Channel)
	}
	if record.Kind == timeline.KindDelete {
		delete(s.channels, record.Channel)
	} else if err := state.recordings.Apply(state.log, record, commit); err != nil {
		return err
	}
	state.notifyWaiters(record)
	return nil
}
