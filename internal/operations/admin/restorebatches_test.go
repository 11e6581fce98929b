package admin

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchesOfABackupAreBoundedAndComplete(t *testing.T) {
	const recordingCount, dayCount = 2000, 3000
	pages := strings.Repeat(`{"count": 900, "duration_ns": 3600000000000, "checksum": "1234567890123456789"},`, 47) + `{"count": 1, "duration_ns": 1}`
	var recordings, days []string
	for index := range recordingCount {
		recordings = append(recordings, fmt.Sprintf(`{"id": "%016x", "kind": "recording", "channel": "c%d", "written_at_ns": "1", "pages": [%s], "later_field": 1}`, index+1, index%2, pages))
	}
	for index := range dayCount {
		days = append(days, fmt.Sprintf(`{"pool": "p%d", "source": "A", "spans": [{"start": 0, "end": 5}]}`, index))
	}
	text := fmt.Sprintf("\ufeff"+`{"version": 2, "channels": [{"name": "c0"}, {"name": "c1"}], "pools": [], "recordings": [%s], "usage": [%s]}`, strings.Join(recordings, ","), strings.Join(days, ","))
	bodies, err := splitBackup([]byte(text))
	require.NoError(t, err)
	counts := map[string]int{}
	for _, body := range bodies {
		require.Less(t, len(body), maxBatchSize+len(recordings[0]))
		var batch backupFile
		require.NoError(t, json.Unmarshal(body, &batch))
		require.Equal(t, 2, batch.Version)
		for _, item := range batch.Recordings {
			require.Contains(t, fmt.Sprint(batch.Channels), item.ChannelName)
			counts[item.ID.String()]++
		}
		for _, day := range batch.Usage {
			counts[day.Pool]++
		}
		counts["later_field"] += strings.Count(string(body), "later_field")
	}
	require.Len(t, counts, recordingCount+dayCount+1)
	require.Equal(t, recordingCount, counts["later_field"])

	_, err = splitBackup([]byte(strings.Replace(text, `"0000000000000001"`, `"00000000000007d0"`, 1)))
	require.ErrorContains(t, err, "needs a unique id", "no batch is sent if any is invalid")
}

func TestEachBatchIdentifiesItsChannels(t *testing.T) {
	recordings := make([]string, maxBatchLength+1)
	for index := range recordings {
		recordings[index] = fmt.Sprintf(`{"id": "%016x", "kind": "clip", "channel": "news", "written_at_ns": "1", "pages": [{"count": 1, "duration_ns": 1}]}`, index+1)
	}
	bodies, err := splitBackup(fmt.Appendf(nil, `{"version": 2, "channels": [{"name": "news"}], "channel_origins": {"news": "1"}, "playback_ids": {"news": ["2"]}, "recordings": [%s]}`,
		strings.Join(recordings, ",")))
	require.NoError(t, err)
	require.Len(t, bodies, 2)
	for _, body := range bodies {
		var batch backupFile
		require.NoError(t, json.Unmarshal(body, &batch))
		require.Equal(t, map[string]string{"news": "1"}, batch.ChannelOrigins)
		require.Equal(t, map[string][]string{"news": {"2"}}, batch.PlaybackIDs)
	}
}
