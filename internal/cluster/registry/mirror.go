package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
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

func (t *table[Record]) containsRecord(isMatch func(*Record) bool) bool {
	for record := range t.iterate() {
		if isMatch(record) {
			return true
		}
	}
	return false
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

// apply takes no snapshot.
func (t *table[Record]) apply(change kv.Change, logger *slog.Logger) {
	for _, entry := range change.Entries {
		name, found := strings.CutPrefix(entry.Key, t.prefix)
		if !found {
			continue
		}
		var record *Record
		if entry.Revision != 0 {
			if err := json.Unmarshal(entry.Value, &record); err != nil {
				logger.Error("ignoring a malformed registry record", "prefix", t.prefix, "revision", entry.Revision, "error", err)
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
}

// mirror is the local copy of settingsPrefix. Single records can be read at any time; a reader that
// needs the state of one revision holds mutex.
type mirror struct {
	getTime func() time.Time

	channels         table[channelRecord]
	channelsByID     sync.Map // Without tombstones.
	index            *channelIndex
	liveStates       sync.Map             // The channel.LiveState of each live channel, by its ID. It has a watch of its own, so mutex does not cover it.
	marks            table[channelMarks]  // By channel name.
	policies         table[policyHistory] // By channel name.
	viewerPages      table[viewerPage]
	keyOwners        table[string] // Channel name by stream key hash.
	receipts         table[string] // ID of the last commit by server name.
	tokens           table[token]  // By hash.
	adminTokens      table[token]  // A subset of tokens, of which most may be read tokens.
	tokensByID       table[token]
	staleTokens      table[struct{}]   // By hash; see SeedTrust.
	revocations      table[Revocation] // By token ID, of tokens that were unknown; see AddRevocations.
	seeding          table[seedState]  // Only operatorSeedName.
	settings         collection[Settings]
	withheldSettings table[string] // By key.
	signingKeys      table[signingKeyRecord]
	ladders          collection[Ladder]
	pools            table[poolRecord]
	drains           table[Drains]
	logger           *slog.Logger

	mutex         sync.RWMutex
	revisions     map[string]int64 // By key; nil until the first snapshot.
	changed       chan struct{}    // Closed and replaced after each change.
	accessChanged chan struct{}    // Likewise, but only if a pool, a revocation or an admin or join token changed.
}

func newMirror(logger *slog.Logger) *mirror {
	m := &mirror{getTime: time.Now, logger: logger, changed: make(chan struct{}), accessChanged: make(chan struct{})}
	m.channels.prefix, m.channels.onChange = settingsPrefix+"channels/", m.indexChannel
	m.index = newChannelIndex(m.isLive)
	m.viewerPages.onChange = func(previous, current *viewerPage) { previous.visitChanges(current, m.index.setPagedViewers) }
	m.marks.prefix, m.policies.prefix = settingsPrefix+"marks/", settingsPrefix+"policies/"
	m.channels.complete = func(record *channelRecord) {
		m.attachMarks(record)
		m.attachPolicyHistory(record)
	}
	m.keyOwners.prefix, m.receipts.prefix = settingsPrefix+"keys/", settingsPrefix+"receipts/"
	m.tokens.prefix, m.tokens.onChange = settingsPrefix+"tokens/", m.indexToken
	m.pools.prefix, m.pools.onChange = settingsPrefix+"pools/", func(_, _ *poolRecord) { broadcastSignal(&m.accessChanged) }
	m.settings.prefix, m.settings.kind = settingsPrefix+"overrides/", "settings"
	m.withheldSettings.prefix = settingsPrefix + "withheld/"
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

func (m *mirror) indexToken(previous, current *token) {
	record := cmp.Or(current, previous)
	if record == nil {
		return
	}
	if m.tokensByID.set(record.ID, current); record.Role == RoleAdmin {
		m.adminTokens.set(record.Hash, current)
	}
	if record.Role != RoleRead {
		broadcastSignal(&m.accessChanged)
	}
}

// listDifferences returns the change that leads to a snapshot. It needs no mutex, because only its caller writes
// revisions. Lookups would otherwise wait for the seconds that 300,000 channels take.
func (m *mirror) listDifferences(snapshot []kv.Entry) (entries []kv.Entry) {
	if m.revisions == nil {
		return snapshot
	}
	var throttle monotonic.Throttle
	removed := maps.Clone(m.revisions)
	for _, entry := range snapshot {
		if throttle.CountStep(); removed[entry.Key] != entry.Revision {
			entries = append(entries, entry)
		}
		delete(removed, entry.Key)
	}
	for key := range removed {
		entries = append(entries, kv.Entry{Key: key})
	}
	return entries
}

func (m *mirror) apply(change kv.Change) {
	if change.IsSnapshot {
		change.Entries = m.listDifferences(change.Entries)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ladders.apply(change, m.logger)  // Before the channels that name them.
	m.marks.apply(change, m.logger)    // Before the channels that attach them.
	m.policies.apply(change, m.logger) // Likewise.
	m.channels.apply(change, m.logger)
	m.viewerPages.apply(change, m.logger)
	m.keyOwners.apply(change, m.logger)
	m.receipts.apply(change, m.logger)
	m.pools.apply(change, m.logger)
	m.tokens.apply(change, m.logger)
	m.settings.apply(change, m.logger)
	m.withheldSettings.apply(change, m.logger)
	m.signingKeys.apply(change, m.logger)
	m.staleTokens.apply(change, m.logger)
	m.revocations.apply(change, m.logger)
	m.seeding.apply(change, m.logger)
	m.drains.apply(change, m.logger)
	if m.revisions == nil {
		m.revisions = make(map[string]int64, len(change.Entries))
	}
	for _, entry := range change.Entries {
		if m.revisions[entry.Key] = entry.Revision; entry.Revision == 0 {
			delete(m.revisions, entry.Key)
		}
	}
	broadcastSignal(&m.changed)
}

// countReadStep lets a long loop that holds the read lock yield to changes, for which every lookup soon waits.
func (m *mirror) countReadStep(throttle *monotonic.Throttle) {
	throttle.CountStepWith(func(sleep func()) {
		m.mutex.RUnlock()
		defer m.mutex.RLock()
		sleep()
	})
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
