// Package kvtest provides an in-memory kv.Store with fault injection, and the conformance test
// that every implementation of kv.Store must pass. It works inside a testing/synctest bubble.
package kvtest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// Store is the state that all clients share. Access it through NewClient.
type Store struct {
	mutex      sync.Mutex
	revision   int64
	entries    map[string]kv.Entry
	watchers   map[*watcher]struct{}
	isStalled  bool
	changed    chan struct{} // Closed and replaced on every commit and change of connectivity.
	commitHook func(kv.Change)
}

type watcher struct {
	prefix  string
	pending []kv.Change
}

// NewStore returns an empty store at revision 1, as etcd starts.
func NewStore() *Store {
	return &Store{revision: 1, entries: map[string]kv.Entry{}, watchers: map[*watcher]struct{}{}, changed: make(chan struct{})}
}

// SetStalled blocks or unblocks the calls of all clients, as a leader election does.
func (s *Store) SetStalled(isStalled bool) {
	s.update(func() { s.isStalled = isStalled })
}

// SetCommitHook registers a function that observes every revision, in order. It runs with the
// store locked and must not call the store.
func (s *Store) SetCommitHook(hook func(kv.Change)) {
	s.update(func() { s.commitHook = hook })
}

// GetRevision returns the current revision, regardless of faults.
func (s *Store) GetRevision() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.revision
}

func (s *Store) update(modify func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	modify()
	s.notifyLocked()
}

func (s *Store) notifyLocked() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *Store) getLocked(key string) kv.Entry {
	entry := s.entries[key]
	return kv.Entry{Key: key, Value: bytes.Clone(entry.Value), Revision: entry.Revision}
}

func (s *Store) listLocked(isSelected func(key string) bool) []kv.Entry {
	var entries []kv.Entry
	for key := range s.entries {
		if isSelected(key) {
			entries = append(entries, s.getLocked(key))
		}
	}
	slices.SortFunc(entries, func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) })
	return entries
}

func matchPrefix(prefix string) func(string) bool {
	return func(key string) bool { return strings.HasPrefix(key, prefix) }
}

func matchRange(keys kv.Range) func(string) bool {
	return func(key string) bool {
		return (keys.End == "" && key == keys.Start) || (keys.Start <= key && key < keys.End)
	}
}

// commitLocked follows etcd: all conditions are evaluated before any write, and the revision
// advances only if a key was modified.
func (s *Store) commitLocked(transactions []kv.Transaction) []kv.Result {
	results := make([]kv.Result, len(transactions))
	for index, transaction := range transactions {
		results[index].Succeeded = !slices.ContainsFunc(transaction.Conditions, func(condition kv.Condition) bool {
			return s.entries[condition.Key].Revision != condition.Revision
		})
	}
	change := kv.Change{Revision: s.revision + 1}
	for index, transaction := range transactions {
		if !results[index].Succeeded {
			for _, condition := range transaction.Conditions {
				results[index].Actual = append(results[index].Actual, s.getLocked(condition.Key))
			}
			continue
		}
		for _, keys := range transaction.Deletes {
			for _, entry := range s.listLocked(matchRange(keys)) {
				delete(s.entries, entry.Key)
				change.Entries = append(change.Entries, kv.Entry{Key: entry.Key})
			}
		}
		for _, entry := range transaction.Puts {
			s.entries[entry.Key] = kv.Entry{Key: entry.Key, Value: entry.Value, Revision: change.Revision}
			change.Entries = append(change.Entries, s.getLocked(entry.Key))
		}
	}
	if len(change.Entries) > 0 {
		s.publishLocked(change)
	}
	return results
}

func (s *Store) publishLocked(change kv.Change) {
	s.revision = change.Revision
	if s.commitHook != nil {
		s.commitHook(change)
	}
	for w := range s.watchers {
		selected := kv.Change{Revision: change.Revision}
		for _, entry := range change.Entries {
			if strings.HasPrefix(entry.Key, w.prefix) {
				entry.Value = bytes.Clone(entry.Value)
				selected.Entries = append(selected.Entries, entry)
			}
		}
		if len(selected.Entries) > 0 {
			w.pending = append(w.pending, selected)
		}
	}
	s.notifyLocked()
}

// copyTransactions detaches transactions from the caller's buffers, as serializing a request does.
// Like etcd, it refuses a key that is put twice, or both put and deleted.
func copyTransactions(transactions []kv.Transaction) ([]kv.Transaction, error) {
	var deletes []kv.Range
	for _, transaction := range transactions {
		deletes = append(deletes, transaction.Deletes...)
	}
	copies := make([]kv.Transaction, len(transactions))
	isWritten := map[string]bool{}
	for index, transaction := range transactions {
		copies[index] = kv.Transaction{Conditions: slices.Clone(transaction.Conditions), Deletes: slices.Clone(transaction.Deletes)}
		for _, entry := range transaction.Puts {
			if isWritten[entry.Key] || slices.ContainsFunc(deletes, func(keys kv.Range) bool { return matchRange(keys)(entry.Key) }) {
				return nil, fmt.Errorf("key %q is written more than once in one commit", entry.Key)
			}
			isWritten[entry.Key] = true
			copies[index].Puts = append(copies[index].Puts, kv.Entry{Key: entry.Key, Value: bytes.Clone(entry.Value)})
		}
	}
	return copies, nil
}
