package registry

import (
	"context"
	"encoding/json"
	"iter"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// table holds the immutable records under one key prefix, by the rest of their key.
type table[Record any] struct {
	prefix  string
	records sync.Map
	// onChange, if set, receives nil for an absent record.
	onChange func(previous, current *Record)
}

func loadRecord[Record any](records *sync.Map, key any) *Record {
	value, _ := records.Load(key)
	record, _ := value.(*Record)
	return record
}

func (t *table[Record]) get(name string) *Record { return loadRecord[Record](&t.records, name) }

func (t *table[Record]) iterate() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		t.records.Range(func(_, record any) bool { return yield(record.(*Record)) })
	}
}

func (t *table[Record]) set(name string, record *Record) {
	previous := t.get(name)
	if record == nil {
		t.records.Delete(name)
	} else {
		t.records.Store(name, record)
	}
	if t.onChange != nil {
		t.onChange(previous, record)
	}
}

// apply never removes a record that the change retains, so lookups continue during a snapshot.
func (t *table[Record]) apply(change kv.Change, logger *slog.Logger) {
	present := map[string]bool{}
	for _, entry := range change.Entries {
		name, found := strings.CutPrefix(entry.Key, t.prefix)
		if !found {
			continue
		}
		present[name] = true
		var record *Record
		if entry.Revision != 0 {
			if err := json.Unmarshal(entry.Value, &record); err != nil {
				logger.Error("ignoring a malformed registry record", "prefix", t.prefix, "revision", entry.Revision, "error", err)
				continue
			}
		}
		t.set(name, record)
	}
	if change.IsSnapshot {
		for name := range t.records.Range {
			if !present[name.(string)] {
				t.set(name.(string), nil)
			}
		}
	}
}

// version identifies the last modification of a key.
type version struct {
	revision  int64
	appliedAt time.Time // When it reached the mirror, which is after its commit.
}

// mirror is the local copy of settingsPrefix. Single records can be read at any time; a reader that
// needs the state of one revision holds mutex.
type mirror struct {
	channels     table[channelRecord]
	channelsByID sync.Map      // Without tombstones.
	keyOwners    table[string] // Channel name by stream key hash.
	receipts     table[string] // ID of the last commit by server name.
	tokens       table[token]  // By hash.
	pools        table[Pool]
	logger       *slog.Logger

	channelFences, viewerFences, poolFences fenceTable

	mutex         sync.RWMutex
	versions      map[string]version // By key; nil until the first snapshot.
	changed       chan struct{}      // Closed and replaced after each change.
	accessChanged chan struct{}      // Likewise, but only if a token or pool changed.
}

func newMirror(logger *slog.Logger) *mirror {
	m := &mirror{logger: logger, changed: make(chan struct{}), accessChanged: make(chan struct{})}
	m.channels.prefix, m.channels.onChange = settingsPrefix+"channels/", m.indexChannel
	m.keyOwners.prefix, m.receipts.prefix = settingsPrefix+"keys/", settingsPrefix+"receipts/"
	m.tokens.prefix, m.tokens.onChange = settingsPrefix+"tokens/", func(_, _ *token) { broadcastSignal(&m.accessChanged) }
	m.pools.prefix, m.pools.onChange = settingsPrefix+"pools/", func(_, _ *Pool) { broadcastSignal(&m.accessChanged) }
	m.channelFences.initialize("channels")
	m.viewerFences.initialize("viewers")
	m.poolFences.initialize("pools")
	return m
}

func broadcastSignal(signal *chan struct{}) {
	close(*signal)
	*signal = make(chan struct{})
}

// setChangeTimes dates a record that has just replaced previous, which may be nil.
func (c *channelRecord) setChangeTimes(previous *channelRecord) {
	c.viewersChangedAt, c.settingsWrittenAt = time.Now(), time.Now()
	if !c.exists() || !previous.exists() || previous.ID != c.ID {
		return
	}
	settings := previous.ChannelSettings
	if settings.Viewers == c.Viewers {
		c.viewersChangedAt = previous.viewersChangedAt
	} else if settings.Viewers = c.Viewers; settings == c.ChannelSettings {
		c.settingsWrittenAt = previous.settingsWrittenAt
	}
}

func (m *mirror) indexChannel(previous, current *channelRecord) {
	if current != nil {
		current.setChangeTimes(previous)
	}
	if current.exists() {
		m.channelsByID.Store(current.ID, current)
	}
	if previous.exists() {
		m.channelsByID.CompareAndDelete(previous.ID, previous)
	}
}

func (m *mirror) apply(change kv.Change) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.channels.apply(change, m.logger)
	m.keyOwners.apply(change, m.logger)
	m.receipts.apply(change, m.logger)
	m.pools.apply(change, m.logger)
	m.tokens.apply(change, m.logger)
	for _, fences := range []*fenceTable{&m.channelFences, &m.viewerFences, &m.poolFences} {
		fences.applyChange(change, m.versions, m.logger)
	}
	previous, now := m.versions, time.Now()
	if change.IsSnapshot {
		m.versions = map[string]version{}
	}
	for _, entry := range change.Entries {
		switch known := previous[entry.Key]; entry.Revision {
		case 0:
			delete(m.versions, entry.Key)
		case known.revision:
			m.versions[entry.Key] = known
		default:
			m.versions[entry.Key] = version{entry.Revision, now}
		}
	}
	broadcastSignal(&m.changed)
}

// waitForHead returns once the mirror includes the write that set the head at revision.
func (m *mirror) waitForHead(ctx context.Context, revision int64) error {
	for {
		m.mutex.RLock()
		isCurrent, changed := m.versions != nil && m.versions[headKey].revision >= revision, m.changed
		m.mutex.RUnlock()
		if isCurrent {
			return nil
		}
		if err := waitForSignal(ctx, changed); err != nil {
			return err
		}
	}
}
