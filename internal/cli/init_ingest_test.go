package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// readIngestListeners returns only the publishers' addresses of a server that init has written.
func readIngestListeners(t *testing.T, serverName string) config.Listen {
	c, err := config.Load(filepath.Join("sparecast-cluster", serverName, "sparecast.yaml"), os.Getenv, nil)
	require.NoError(t, err)
	return config.Listen{RTMP: c.Listen.RTMP, RTMPS: c.Listen.RTMPS, SRT: c.Listen.SRT, EncryptedSRT: c.Listen.EncryptedSRT}
}

func TestInitOpensPlaintextIngestOnlyByAFlag(t *testing.T) {
	for flag, expected := range map[string]config.Listen{
		"":                         {RTMPS: "0.0.0.0:8107", EncryptedSRT: "0.0.0.0:8102"},
		"--allow-plaintext-ingest": {RTMPS: "0.0.0.0:8107", RTMP: "0.0.0.0:8101", SRT: "0.0.0.0:8102"},
		"--allow-plaintext":        {RTMP: "0.0.0.0:8101", SRT: "0.0.0.0:8102"},
	} {
		t.Chdir(t.TempDir())
		output := requireSuccess(t, "init --encoder ffmpeg --server a=192.0.2.1 "+flag)
		requireSuccess(t, "init --add --server b=192.0.2.2")
		require.Equal(t, expected, readIngestListeners(t, "a"), flag)
		require.Equal(t, expected, readIngestListeners(t, "b"), flag)
		if expected.RTMPS != "" {
			require.Contains(t, output, "-tls_verify 1 -ca_file ca.crt rtmps://192.0.2.1:8107/live/STREAM_KEY")
			require.NotContains(t, output, "rtmp://")
		}
	}
}
