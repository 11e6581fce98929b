package shard

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// ownerPrefix + index holds an ownerRecord. The key's revision is the shard's epoch.
	ownerPrefix = "v1/shards/owner/"
	// ownerVersionKey is rewritten with every owner key, so one read tells whether any has changed.
	ownerVersionKey = "v1/shards/owner-version"
	// headPrefix + index holds a headRecord. Every append compares and rewrites it.
	headPrefix = "v1/shards/head/"
	// historyKey holds a datedHistory, from format version 3.
	historyKey = "v1/shards/history"
	// revisionKey has no value. It is written to get a new revision.
	revisionKey = "v1/shards/revision"
	// logPrefix + index + "/" + position holds a logBatch.
	logPrefix = "v1/shards/log/"
)

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s%04d", prefix, index) }

func formatLogPrefix(index int) string { return formatKey(logPrefix, index) + "/" }

func formatLogKey(index int, position int64) string {
	return fmt.Sprintf("%s%016x", formatLogPrefix(index), position)
}

// decodeEntry decodes the value of a key made by formatKey, and returns the shard's index.
func decodeEntry(entry kv.Entry, prefix string, message wire.Message) (int, error) {
	index, err := strconv.Atoi(strings.TrimPrefix(entry.Key, prefix))
	if err != nil || index < 0 || index >= MaxCount {
		return 0, fmt.Errorf("key %q names no shard below %d", entry.Key, MaxCount)
	}
	if err := wire.Decode(entry.Value, wire.LatestVersion, message); err != nil {
		return 0, fmt.Errorf("key %q: %w", entry.Key, err)
	}
	return index, nil
}

// GetFormatVersion returns the version in which this server writes values and sends messages to other servers.
func (m *Manager) GetFormatVersion() byte { return m.options.Settings.Format.GetVersion() }

// ownerRecord names one run of one server.
type ownerRecord struct {
	server        cluster.ServerID
	startRevision int64
}

func (o *ownerRecord) CodeFields(c *wire.Codec) {
	wire.Int(c, &o.server)
	wire.Int(c, &o.startRevision)
}

// isRunning reports whether that run of the server is live in view.
func (o *ownerRecord) isRunning(view *cluster.View) bool {
	server, _ := view.FindServer(o.server)
	return server.IsLive() && server.StartRevision == o.startRevision
}

// canHandOver reports whether that run still serves its shards in time. Otherwise it has failed.
func (o *ownerRecord) canHandOver(view *cluster.View) bool {
	server, _ := view.FindServer(o.server)
	return o.isRunning(view) && !server.IsSlow()
}

type headRecord struct {
	nextPosition int64
	// floor never decreases. The shard lists no object with a lower Key.Revision, and never will.
	floor int64
	// splitCount selects the shard's channels; see partition. It is 0 before format version 4.
	splitCount int
	// hasEvicted is set once a channel has left the log of this shard or of its parent; see eviction.go.
	hasEvicted bool
}

func (h *headRecord) CodeFields(c *wire.Codec) {
	wire.Int(c, &h.nextPosition)
	wire.Int(c, &h.floor)
	if c.Version() >= 4 {
		wire.Int(c, &h.splitCount)
	}
	if c.Version() >= evictionVersion {
		wire.Bool(c, &h.hasEvicted)
	}
}

// logBatch is one position of a shard's log.
type logBatch struct {
	// channels are added before the records are applied: the new ones, and a part of
	// a snapshot.
	channels []*channelState
	records  []timeline.Record

	settings *timeline.Settings // For decoding.
}

func (b *logBatch) CodeFields(c *wire.Codec) {
	wire.Slice(c, &b.channels, func(state **channelState, c *wire.Codec) {
		var id channel.ID
		var name string
		if !c.IsDecoding() {
			id, name = (*state).id, (*state).name
		}
		wire.Fixed(c, &id)
		wire.Bytes(c, &name)
		if c.IsDecoding() {
			*state = newChannelState(b.settings, id, name)
		}
		if (*state).log.CodeFields(c); c.Version() >= 4 {
			(*state).recordings.CodeFields(c)
		}
	})
	wire.Slice(c, &b.records, (*timeline.Record).CodeFields)
}
