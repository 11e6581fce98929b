package registry

import (
	"cmp"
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
	// complete, if set, may change a decoded record before it is stored.
	complete func(*Record)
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
func (t *table[Record]) apply(change kv.Change, m *mirror) {
	present := map[string]bool{}
	for _, entry := range change.Entries {
		name, found := strings.CutPrefix(entry.Key, t.prefix)
		if !found {
			continue
		}
		if present[name] = true; change.IsSnapshot && m.revisions[entry.Key] == entry.Revision {
			continue // Lookups wait for the mutex, and 300,000 channels take seconds to decode.
		}
		var record *Record
		if entry.Revision != 0 {
			if err := json.Unmarshal(entry.Value, &record); err != nil {
				m.logger.Error("ignoring a malformed registry record", "prefix", t.prefix, "revision", entry.Revision, "error", err)
				continue
			}
			if revised, hasRevision := any(record).(interface{ setRevision(int64) }); hasRevision && record != nil {
				revised.setRevision(entry.Revision)
			}
			if t.complete != nil && record != nil {
				t.complete(record)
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

// mirror is the local copy of settingsPrefix. Single records can be read at any time; a reader that
// needs the state of one revision holds mutex.
type mirror struct {
	getTime func() time.Time

	channels     table[channelRecord]
	channelsByID sync.Map // Without tombstones.
	index        *channelIndex
	liveStates   sync.Map             // The channel.LiveState of each live channel, by its ID. It has a watch of its own, so mutex does not cover it.
	marks        table[channelMarks]  // By channel name.
	policies     table[policyHistory] // By channel name.
	viewerPages  table[viewerPage]
	keyOwners    table[string]     // Channel name by stream key hash.
	receipts     table[string]     // ID of the last commit by server name.
	tokens       table[token]      // By hash.
	adminTokens  table[token]      // A subset of tokens, of which most may be read tokens.
	staleTokens  table[struct{}]   // By hash; see SeedTrust.
	revocations  table[Revocation] // By token ID, of tokens that were unknown; see AddRevocations.
	seeding      table[seedState]  // Only operatorSeedName.
	settings     collection[Settings]
	signingKeys  table[signingKeyRecord]
	ladders      collection[Ladder]
	pools        table[poolRecord]
	drains       table[Drains]
	logger       *slog.Logger

	mutex         sync.RWMutex
	revisions     map[string]int64 // By key; nil until the first snapshot.
	changed       chan struct{}    // Closed and replaced after each change.
	accessChanged chan struct{}    // Likewise, but only if a pool, a revocation or an admin or join token changed.
}

func newMirror(logger *slog.Logger) *mirror {
	m := &mirror{getTime: time.Now, logger: logger, changed: make(chan struct{}), accessChanged: make(chan struct{})}
	m.channels.prefix, m.channels.onChange = settingsPrefix+"channels/", m.indexChannel
	m.index, m.viewerPages.onChange = newChannelIndex(m.isLive), m.indexViewerPage
	m.marks.prefix, m.policies.prefix = settingsPrefix+"marks/", settingsPrefix+"policies/"
	m.channels.complete = func(record *channelRecord) {
		m.attachMarks(record)
		m.attachPolicyHistory(record)
	}
	m.keyOwners.prefix, m.receipts.prefix = settingsPrefix+"keys/", settingsPrefix+"receipts/"
	m.tokens.prefix, m.tokens.onChange = settingsPrefix+"tokens/", m.indexToken
	m.pools.prefix, m.pools.onChange = settingsPrefix+"pools/", func(_, _ *poolRecord) { broadcastSignal(&m.accessChanged) }
	m.settings.prefix, m.settings.kind = settingsPrefix+"overrides/", "settings"
	m.ladders.prefix, m.ladders.kind = settingsPrefix+"ladders/", "ladder"
	m.signingKeys.prefix, m.signingKeys.complete = settingsPrefix+"signing-keys/", decodeSigningKey
	m.signingKeys.onChange = func(_, current *signingKeyRecord) {
		if current != nil && !current.RevokedAt.IsZero() {
			broadcastSignal(&m.accessChanged)
		}
	}
	m.drains.prefix, m.staleTokens.prefix = drainsPrefix, settingsPrefix+"stale-tokens/"
	m.revocations.prefix, m.revocations.onChange = settingsPrefix+"revocations/", func(_, _ *Revocation) { broadcastSignal(&m.accessChanged) }
	m.seeding.prefix, m.viewerPages.prefix = settingsPrefix+"seeding/", settingsPrefix+"viewers/"
	return m
}

func broadcastSignal(signal *chan struct{}) {
	close(*signal)
	*signal = make(chan struct{})
}

func (m *mirror) indexChannel(previous, current *channelRecord) {
	if current.exists() {
		m.channelsByID.Store(current.ID, current)
	}
	if previous.exists() && m.channelsByID.CompareAndDelete(previous.ID, previous) {
		m.index.setChannel(previous.ID, nil, 0)
	}
	if current.exists() {
		m.index.setChannel(current.ID, current, m.getViewerCount(current))
	}
}

func (m *mirror) indexViewerPage(previous, current *viewerPage) {
	for _, pages := range [][2]*viewerPage{{previous, current}, {current, previous}} {
		for id, count := range pages[0].iterate() {
			if otherCount, isFound := pages[1].findCount(id); isFound && otherCount == count {
				continue
			}
			if record := loadRecord[channelRecord](&m.channelsByID, id); record != nil {
				m.index.setChannel(id, record, m.getViewerCount(record))
			}
		}
	}
}

func (m *mirror) indexToken(previous, current *token) {
	record := cmp.Or(current, previous)
	if record == nil {
		return
	}
	if record.Role == RoleAdmin {
		m.adminTokens.set(record.Hash, current)
	}
	if record.Role != RoleRead {
		broadcastSignal(&m.accessChanged)
	}
}

func (m *mirror) apply(change kv.Change) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ladders.apply(change, m)  // Before the channels that name them.
	m.marks.apply(change, m)    // Before the channels that attach them.
	m.policies.apply(change, m) // Likewise.
	m.channels.apply(change, m)
	m.viewerPages.apply(change, m)
	m.keyOwners.apply(change, m)
	m.receipts.apply(change, m)
	m.pools.apply(change, m)
	m.tokens.apply(change, m)
	m.settings.apply(change, m)
	m.signingKeys.apply(change, m)
	m.staleTokens.apply(change, m)
	m.revocations.apply(change, m)
	m.seeding.apply(change, m)
	m.drains.apply(change, m)
	if change.IsSnapshot {
		m.revisions = map[string]int64{}
	}
	for _, entry := range change.Entries {
		if m.revisions[entry.Key] = entry.Revision; entry.Revision == 0 {
			delete(m.revisions, entry.Key)
		}
	}
	broadcastSignal(&m.changed)
}

// waitForHead returns once the mirror includes the write that set the head at revision.
func (m *mirror) waitForHead(ctx context.Context, revision int64) error {
	for {
		m.mutex.RLock()
		isCurrent, changed := m.revisions != nil && m.revisions[headKey] >= revision, m.changed
		m.mutex.RUnlock()
		if isCurrent {
			return nil
		}
		if err := waitForSignal(ctx, changed); err != nil {
			return err
		}
	}
}
