package ingest_test

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest"
)

// logBuffer may be read while the server writes to it.
type logBuffer struct {
	mutex sync.Mutex
	text  bytes.Buffer
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

// requireRefusal runs publish, whose refusal must be in the channel's status and in the default log.
func requireRefusal(t *testing.T, expected string, publish func(*testServer)) {
	var log logBuffer
	server := startServer(t, func(options *ingest.Options) { options.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	publish(server)
	require.Empty(t, server.waitForDisconnect(t, expected).saved)
	require.Contains(t, log.String(), expected)
}

func TestEnhancedRTMPCodecsAreRefusedAtTheFirstMessage(t *testing.T) {
	t.Parallel()
	for name, fourCC := range map[string]message.FourCC{"HEVC": message.FourCCHEVC, "AV1": message.FourCCAV1} {
		requireRefusal(t, "video codec "+name+" is not supported", func(server *testServer) {
			client, err := connectRTMP(t, server.rtmpAddress, streamKey)
			require.NoError(t, err)
			require.NoError(t, client.Write(&message.VideoExFramesX{ChunkStreamID: message.VideoChunkStreamID, FourCC: fourCC, Payload: []byte{1}}))
		})
	}
}

func TestNumberedSegmentsWithOtherCodecsAreRefused(t *testing.T) {
	t.Parallel()
	for options, expected := range map[string]string{"-c:v libx265 -x265-params log-level=none": "video codec HEVC", "-vn": "audio only (AAC)"} {
		requireRefusal(t, expected, func(server *testServer) {
			response := server.request(t, "PUT", "arena/a/0", streamKey, "", encodeClips(t, clip{seconds: 0.2, options: options}))
			require.Regexp(t, "^415 ", response)
			require.Contains(t, response, expected)
		})
	}
}
