package shard

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// storedShard is shard 1 of testShardCount as a release stored it, and the playlists that it served: release 0.1.0
// (commit b138ea9) for version 1, and 0.3.1 (5d09251) for version 3. Its log has a snapshot and every kind of
// record of that version. Never regenerate it.
type storedShard struct {
	Values    map[string][]byte // By key.
	Playlists map[string]string // By channel name and ladder index.
}

var storedSettings = &timeline.Settings{Ladder: media.NewDefaultLadder(), GetReconnectWindow: func() time.Duration { return 30 * time.Second }}

// addedSinceVersion1 matches what the multivariant playlist has gained.
var addedSinceVersion1 = regexp.MustCompile(`#EXT-X-INDEPENDENT-SEGMENTS\n|,AVERAGE-BANDWIDTH=\d+|,NAME="\w+"`)

// estimatedBandwidth matches the bitrates of a rendition, which are computed and not stored.
var estimatedBandwidth = regexp.MustCompile(`BANDWIDTH=\d+(,.*,AVERAGE-BANDWIDTH=)\d+(.*\n\d+p\d+/)`)

func readStoredShard(t *testing.T, version int) (stored storedShard) {
	data, err := os.ReadFile(fmt.Sprintf("testdata/format-v%d.json", version))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &stored))
	return stored
}

func (stored storedShard) replay(t *testing.T) *shard {
	s := &shard{index: 1, channels: map[channel.ID]*channelState{}}
	require.NoError(t, wire.Decode(stored.Values[formatKey(headPrefix, 1)], wire.LatestVersion, &s.head))
	var entries []kv.Entry
	for index, key := range slices.Sorted(maps.Keys(stored.Values)) {
		if strings.HasPrefix(key, formatLogPrefix(1)) {
			entries = append(entries, kv.Entry{Key: key, Value: stored.Values[key], Revision: int64(2000 + index)})
		}
	}
	require.NoError(t, s.replayLog(entries, storedSettings))
	return s
}

func renderPlaylists(s *shard) map[string]string {
	playlists := map[string]string{}
	for _, state := range s.channels {
		playlists[state.name+"/master"] = string(hls.RenderMultivariant(state.log, timeline.ViewGaps))
		for rendition := timeline.SourceIndex; rendition < len(storedSettings.Ladder); rendition++ {
			playlists[fmt.Sprint(state.name, "/", rendition)] = string(hls.RenderMedia(state.log, rendition, timeline.ViewGaps))
		}
	}
	return playlists
}

func TestLogOfVersion1YieldsTheSamePlaylists(t *testing.T) {
	stored := readStoredShard(t, 1)
	s := stored.replay(t)
	require.Equal(t, headRecord{nextPosition: 508, floor: 1465}, s.head)
	playlists := renderPlaylists(s)
	for _, state := range s.channels {
		playlists[state.name+"/master"] = addedSinceVersion1.ReplaceAllString(playlists[state.name+"/master"], "")
	}
	// The only source that is not synthetic has 2 kbit/s, which counts as a still picture.
	stored.Playlists["channel-5/master"] = strings.Replace(stored.Playlists["channel-5/master"], "BANDWIDTH=2000,", "BANDWIDTH=6000000,", 1)
	require.Equal(t, stored.Playlists, playlists)

	_, _, err := s.channels[1].log.ProposeSource(timeline.Source{Broadcast: "broadcast"}, 0, nil)
	require.ErrorIs(t, err, timeline.ErrBroadcastClosed, "only the snapshot has this replaced broadcast")
}

func TestLogOfVersion3YieldsTheSamePlaylists(t *testing.T) {
	stored := readStoredShard(t, 3)
	s := stored.replay(t)
	playlists := renderPlaylists(s)
	require.Len(t, playlists, len(stored.Playlists))
	for name, expected := range stored.Playlists {
		require.Equal(t, estimatedBandwidth.ReplaceAllString(expected, "$1$2"), estimatedBandwidth.ReplaceAllString(playlists[name], "$1$2"), name)
	}

	// The format version rises, and a successor loads the next snapshot.
	snapshot, loaded := logBatch{channels: slices.Collect(maps.Values(s.channels))}, logBatch{settings: storedSettings}
	require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, &snapshot), wire.LatestVersion, &loaded))
	successor := &shard{channels: map[channel.ID]*channelState{}}
	for _, state := range loaded.channels {
		successor.channels[state.id] = state
	}
	require.Equal(t, playlists, renderPlaylists(successor))

	_, _, err := successor.channels[1].log.ProposeSource(timeline.Source{Broadcast: "broadcast"}, 0, nil)
	require.ErrorIs(t, err, timeline.ErrBroadcastClosed, "only the snapshot has this replaced broadcast")
}

// During a rolling upgrade, a server of the previous release takes shards from an upgraded one.
func TestValuesOfVersion3AreEncodedUnchanged(t *testing.T) {
	for key, value := range readStoredShard(t, 3).Values {
		var message wire.Message = &logBatch{settings: storedSettings}
		switch key {
		case formatKey(headPrefix, 1):
			message = new(headRecord)
		case formatKey(ownerPrefix, 1):
			message = new(ownerRecord)
		case historyKey:
			message = datedHistory{history: new(history)}
		}
		require.NoError(t, wire.Decode(value, wire.LatestVersion, message), key)
		require.Equal(t, value, wire.Append(nil, 3, message), key)
	}
}
