package store

import (
	"maps"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// spareLifetime is how long an empty file waits for reuse before it is removed. Files expire in
// bursts, and overwriting a file is cheaper than filling a new one.
const spareLifetime = 2 * timing.Session

const unreadableRetryInterval = timing.Session

// SetFloors allows the deletion of every object whose Key.Revision is below the element for its
// channel's shard. No other event deletes an intact object.
func (s *Store) SetFloors(floors []int64) {
	floors = slices.Clone(floors)
	s.floors.Store(&floors)
	notify.Send(s.expiryDue)
}

// IsExpired reports whether key is below its floor.
func (s *Store) IsExpired(key object.Key) bool {
	floors := *s.floors.Load()
	return len(floors) > 0 && key.Revision < floors[key.Channel.GetShard(len(floors))]
}

func (s *Store) runExpiry() {
	ticker := time.NewTicker(timing.Failure)
	defer ticker.Stop()
	for retriedAt := (time.Time{}); ; {
		select {
		case <-s.closing:
			return
		case <-s.expiryDue:
		case <-ticker.C:
			s.measureFilesystem()
			if time.Since(retriedAt) > unreadableRetryInterval {
				s.retryUnreadableFiles()
				retriedAt = time.Now()
			}
		}
		s.mutex.Lock()
		files := slices.Collect(maps.Values(s.files))
		s.mutex.Unlock()
		for _, file := range files {
			s.expireEntries(file)
		}
		notify.Send(s.writeReady) // The writer seals a file of repairs that have expired.
		for spare := s.takeSurplusSpare(); spare != nil; spare = s.takeSurplusSpare() {
			_ = s.removeFile(spare) // It is retried after spareLifetime.
		}
	}
}

// expireEntries removes file's expired entries from the index, up to the first live one that has no later copy, and makes
// the file a spare once it has neither entries nor users.
func (s *Store) expireEntries(file *logFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; file.expiredCount < len(file.entries); file.expiredCount++ {
		e := &file.entries[file.expiredCount]
		at, isIndexed := s.index[e.Nonce]
		isReplaced := isIndexed && at != location{file.id.sequence, file.expiredCount}
		if !isReplaced && !s.IsExpired(e.Key) {
			return
		} else if !isReplaced {
			delete(s.index, e.Nonce)
		}
	}
	if file.userCount == 0 {
		delete(s.files, file.id.sequence)
		file.entries, file.spareSince = nil, time.Now()
		s.spares = append(s.spares, file)
	}
}

func (s *Store) takeSurplusSpare() *logFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.countHeadroomSpares()
	if index == len(s.spares) || time.Since(s.spares[index].spareSince) < spareLifetime {
		return nil
	}
	spare := s.spares[index]
	s.spares = slices.Delete(s.spares, index, index+1)
	return spare
}
