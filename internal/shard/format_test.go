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

// storedShard is shard 1 of testShardCount as release 0.1.0 (commit b138ea9) stored it, and the
// playlists that it served. Its log has a snapshot and every kind of record. Never regenerate it.
type storedShard struct {
	Values    map[string][]byte // By key.
	Playlists map[string]string // By channel name and ladder index.
}

var storedSettings = &timeline.Settings{Ladder: media.NewDefaultLadder(), ReconnectWindow: 30 * time.Second}

// addedSinceVersion1 matches what the multivariant playlist has gained.
var addedSinceVersion1 = regexp.MustCompile(`#EXT-X-INDEPENDENT-SEGMENTS\n|,AVERAGE-BANDWIDTH=\d+|,NAME="\w+"`)

func readStoredShard(t *testing.T) (stored storedShard) {
	data, err := os.ReadFile("testdata/format-v1.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &stored))
	return stored
}

func TestLogOfVersion1YieldsTheSamePlaylists(t *testing.T) {
	stored := readStoredShard(t)
	s := &shard{index: 1, channels: map[channel.ID]*channelState{}}
	require.NoError(t, wire.Decode(stored.Values[formatKey(headPrefix, 1)], wire.LatestVersion, &s.head))
	require.Equal(t, headRecord{nextPosition: 508, floor: 1465}, s.head)
	var entries []kv.Entry
	for index, key := range slices.Sorted(maps.Keys(stored.Values)) {
		if strings.HasPrefix(key, formatLogPrefix(1)) {
			entries = append(entries, kv.Entry{Key: key, Value: stored.Values[key], Revision: int64(2000 + index)})
		}
	}
	require.NoError(t, s.replayLog(entries, storedSettings))

	playlists := map[string]string{}
	for _, state := range s.channels {
		playlists[state.name+"/master"] = addedSinceVersion1.ReplaceAllString(string(hls.RenderMultivariant(state.log, timeline.ViewGaps)), "")
		for rendition := timeline.SourceIndex; rendition < len(storedSettings.Ladder); rendition++ {
			playlists[fmt.Sprint(state.name, "/", rendition)] = string(hls.RenderMedia(state.log, rendition, timeline.ViewGaps))
		}
	}
	// The only source that is not synthetic has 2 kbit/s, which counts as a still picture.
	stored.Playlists["channel-5/master"] = strings.Replace(stored.Playlists["channel-5/master"], "BANDWIDTH=2000,", "BANDWIDTH=6000000,", 1)
	require.Equal(t, stored.Playlists, playlists)

	_, _, err := s.channels[1].log.ProposeSource(timeline.Source{Broadcast: "broadcast"}, 0, nil)
	require.ErrorIs(t, err, timeline.ErrBroadcastClosed, "only the snapshot has this replaced broadcast")
}

// During a rolling upgrade, a server of the previous release takes shards from an upgraded one.
func TestValuesOfVersion1AreEncodedUnchanged(t *testing.T) {
	for key, value := range readStoredShard(t).Values {
		var message wire.Message = &logBatch{settings: storedSettings}
		switch key {
		case formatKey(headPrefix, 1):
			message = new(headRecord)
		case formatKey(ownerPrefix, 1):
			message = new(ownerRecord)
		}
		require.NoError(t, wire.Decode(value, wire.LatestVersion, message), key)
		require.Equal(t, value, wire.Append(nil, 1, message), key)
	}
}
