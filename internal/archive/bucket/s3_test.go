package bucket

import (
	"fmt"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func startMemory(t *testing.T, credentialsFile string) (*s3test.Memory, Bucket) {
	memory := new(s3test.Memory)
	server := httptest.NewServer(memory)
	t.Cleanup(server.Close)
	return memory, openURL(t, s3test.FormatURL(server.URL), credentialsFile)
}

func TestUploadIsRepeatedAfterAServerError(t *testing.T) {
	memory, b := startMemory(t, s3test.WriteCredentials(t))
	memory.FailingPutCount.Store(1)
	require.NoError(t, b.Put(t.Context(), "a/1/0.ts", []byte("header"), []byte("content")))
	memory.IsRefusing.Store(true)
	require.Error(t, b.Put(t.Context(), "a/1/1.ts", []byte("content")))
	require.EqualValues(t, 3, memory.SegmentPutCount.Load(), "a refusal is final")
}

func TestRenewedCredentialsApply(t *testing.T) {
	t.Parallel()
	credentialsFile := s3test.WriteCredentials(t)
	memory, b := startMemory(t, credentialsFile)
	require.NoError(t, os.WriteFile(credentialsFile, []byte("[default]\naws_access_key_id = RENEWED\n"), 0o600))
	require.NoError(t, b.Put(t.Context(), "a/1/x", []byte("x")), "a half-written file changes nothing")
	require.NoError(t, os.WriteFile(credentialsFile, []byte("[default]\naws_access_key_id = RENEWED\naws_secret_access_key = renewed-secret\n"), 0o600))
	memory.AccessKey.Store(new("RENEWED"))
	testenv.WaitUntil(t, time.Minute, "the bucket accepts a request", func() bool { return b.Check(t.Context(), "a/1/x") == nil })
	memory.IsRefusing.Store(true)
	require.ErrorContains(t, b.Put(t.Context(), "a/1/x", []byte("x")), "refused [credential] with [credential]")
}

func TestVersioningKeepsDeletedFilesUnlessARuleExpiresThem(t *testing.T) {
	memory, b := startMemory(t, s3test.WriteCredentials(t))
	requireVerdict := func(expected bool) {
		t.Helper()
		keepsFiles, err := b.KeepsDeletedFiles(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, keepsFiles)
	}
	requireVerdict(false)
	memory.IsVersioned.Store(true)
	requireVerdict(true)
	memory.DeniedKey.Store(new("?versioning"))
	require.NoError(t, b.Put(t.Context(), "a/1/x", []byte("x")))
	requireVerdict(true)
	for prefix, expected := range map[string]bool{"": false, "site/": false, "other/": true, "site/news/": true} {
		memory.Lifecycle.Store(new(fmt.Sprintf("<Rule><Status>Enabled</Status><Filter><Prefix>%s</Prefix></Filter>"+
			"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration></Rule>", prefix)))
		requireVerdict(expected)
	}
}
