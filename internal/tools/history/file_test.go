package history

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type eventList []Event

func (l *eventList) Record(event Event) { *l = append(*l, event) }

func TestReplay(t *testing.T) {
	events := eventList{
		Upload{Channel: "a", Hash: 1 << 63, Pixels: []int64{1, 2}, Status: 201},
		BroadcastEnd{Channel: "a", Time: 1},
		PlaylistResponse{Channel: "a", Body: []byte("#EXTM3U\n")},
		ObjectFetch{Path: "/hls/a/0.ts", Claim: Claim{Width: 2}},
		JobStart{Sequence: 3},
		Watermark{Time: 4},
		ResultUpload{Status: 410},
		ViewerStall{Weight: 2.5},
		ServerFault{Server: "b", IsRecovery: true},
	}
	var file bytes.Buffer
	writer := NewWriter(&file)
	for _, event := range events {
		writer.Record(event)
	}
	require.NoError(t, writer.Flush())

	var replayed eventList
	require.NoError(t, Replay(bytes.NewReader(file.Bytes()), &replayed))
	require.Equal(t, events, replayed)
	require.ErrorContains(t, Replay(bytes.NewReader(file.Bytes()[:file.Len()-1]), &replayed), "event 8")
	require.ErrorContains(t, Replay(strings.NewReader("sparecast history 2\n"), &replayed), "expected")
}
