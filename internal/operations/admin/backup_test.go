package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupInVersion4MarksOnlyTheSignedItemsOfPublicChannels(t *testing.T) {
	var file backupFile
	require.NoError(t, json.Unmarshal([]byte(`{"channels": [{"name": "members", "playback_policy": "signed"}, {"name": "news"}], "recordings": [
		{"kind": "recording", "channel": "members", "signed": true}, {"kind": "recording", "channel": "news", "signed": true},
		{"kind": "clip", "channel": "news", "signed": true}, {"kind": "clip", "channel": "news"}, {"kind": "evidence", "channel": "news", "signed": true}]}`), &file))
	file.removeImpliedSignedMarks()
	var marks []bool
	for _, item := range file.Recordings {
		marks = append(marks, item.IsSigned)
	}
	require.Equal(t, []bool{false, true, true, false, false}, marks)
}
