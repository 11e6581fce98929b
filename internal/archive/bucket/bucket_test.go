package bucket

import (
	"bytes"
	"encoding/pem"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
)

func openURL(t *testing.T, text, credentialsFile string) Bucket {
	location, err := ParseURL(text)
	require.NoError(t, err)
	opened, err := Open(location, Options{CredentialsFile: credentialsFile, DialContext: new(net.Dialer).DialContext})
	require.NoError(t, err)
	return opened
}

func requireContract(t *testing.T, b Bucket) {
	ctx, content := t.Context(), bytes.Repeat([]byte("0123456789"), 300_000)
	requireContent := func(key string, offset int64, expected []byte) {
		body, size, err := b.Open(ctx, key, offset)
		require.NoError(t, err)
		defer body.Close()
		data, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, size == int64(len(expected)) && bytes.Equal(expected, data), "%s from offset %d has %d bytes, or others", key, offset, size)
	}
	for _, key := range []string{"a.b/1/0-source.ts", "a.b/1/0-source.ts", "a.b/1/1-source.ts", "a.b/10/0-source.ts"} {
		require.NoError(t, b.Put(ctx, key, content[:1], content[1:]))
	}
	require.NoError(t, b.Check(ctx, "a.b/1/0-source.ts"))
	requireContent("a.b/1/0-source.ts", 0, content)
	requireContent("a.b/1/1-source.ts", 1234, content[1234:])
	for directory, expected := range map[string][]string{"": {"a.b"}, "a.b": {"1", "10"}, "absent": nil} {
		names, err := b.ListDirectories(ctx, directory)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, names)
	}
	for range 2 {
		require.NoError(t, b.DeleteDirectory(ctx, "a.b/1"))
	}
	_, _, err := b.Open(ctx, "a.b/1/0-source.ts", 0)
	require.ErrorIs(t, err, ErrNotFound)
	require.ErrorIs(t, b.Check(ctx, "a.b/1/1-source.ts"), ErrNotFound)
	requireContent("a.b/10/0-source.ts", 0, content)
}

func TestDirectory(t *testing.T) {
	requireContract(t, openURL(t, "file://"+t.TempDir()+"/new%20directory", ""))
}

func TestSharedDirectoryIsUnavailableUntilItIsMounted(t *testing.T) {
	root := filepath.Join(t.TempDir(), "archive")
	b := openURL(t, "file://"+root+"?shared=true", "")
	for _, err := range []error{b.Put(t.Context(), "a/1/x", []byte("x")), b.Check(t.Context(), "a/1/x"), b.DeleteDirectory(t.Context(), "a/1")} {
		require.ErrorIs(t, err, os.ErrNotExist)
		require.NotErrorIs(t, err, ErrNotFound)
	}
	require.NoDirExists(t, root)
	require.NoError(t, os.Mkdir(root, 0o700))
	requireContract(t, b)
}

func TestDirectoryBehindADanglingLinkOpensAndIsUnavailable(t *testing.T) {
	for _, suffix := range []string{"", "/archive"} {
		link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "unmounted")
		require.NoError(t, os.Symlink(target, link))
		b := openURL(t, "file://"+link+suffix, "")
		for _, err := range []error{b.Put(t.Context(), "a/1/x", []byte("x")), b.Check(t.Context(), "a/1/x")} {
			require.ErrorContains(t, err, "creating it at the server's start failed")
			require.NotErrorIs(t, err, ErrNotFound)
		}
		require.NoDirExists(t, target)
		require.NoError(t, os.MkdirAll(target+suffix, 0o700))
		requireContract(t, b)
	}
}

func TestTLSAndRedaction(t *testing.T) {
	memory := new(s3test.Memory)
	server := httptest.NewTLSServer(memory)
	defer server.Close()
	require.ErrorContains(t, openURL(t, s3test.FormatURL(server.URL), s3test.WriteCredentials(t)).Check(t.Context(), "a/1/x"), "certificate")
	authorityFile := filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, os.WriteFile(authorityFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", authorityFile)
	b := openURL(t, s3test.FormatURL(server.URL), s3test.WriteCredentials(t))
	requireContract(t, b)
	require.Equal(t, []string{"site/a.b/10/0-source.ts"}, memory.ListKeys(""))
	memory.IsRefusing.Store(true)
	require.EqualError(t, b.Put(t.Context(), "a/1/x", []byte("x")), "S3 PUT a/1/x: refused [credential] with [credential]")
}

func TestSeaweedFS(t *testing.T) {
	endpoint, credentialsFile := s3test.StartSeaweed(t).Endpoint, s3test.WriteCredentials(t)
	requireContract(t, openURL(t, s3test.FormatURL(endpoint), credentialsFile))

	t.Setenv("AWS_ACCESS_KEY_ID", s3test.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "another-secret")
	err := openURL(t, s3test.FormatURL(endpoint), "").Put(t.Context(), "a/1/x", []byte("x"))
	require.ErrorIs(t, err, ErrDenied)
	require.ErrorContains(t, err, "signature")
}

func TestErrorsQuoteNoCredential(t *testing.T) {
	for text, expected := range map[string]string{
		"s3://key:SECRET@bucket":                       "secrets.archive_credentials_file",
		"s3://bucket?secret=SECRET":                    `parameters of s3:// are ["endpoint" "region"]`,
		"s3://bucket?endpoint=https://key:SECRET@host": "endpoint",
		"s3://bucket?endpoint=host":                    "endpoint",
		"s3://host:9000/bucket":                        "bucket's name",
		"s3://key:SECRET/x@bucket":                     "expected s3://",
		"https://SECRET":                               "expected s3://",
		"file://relative/path":                         "absolute path",
		"file:///srv?shared=false":                     "absolute path",
	} {
		_, err := ParseURL(text)
		require.ErrorContains(t, err, expected, text)
		require.NotContains(t, err.Error(), "SECRET")
	}
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte("SECRET-VALUE\n"), 0o600))
	location, err := ParseURL("s3://bucket")
	require.NoError(t, err)
	_, err = Open(location, Options{CredentialsFile: path})
	require.ErrorContains(t, err, "aws_access_key_id")
	require.NotContains(t, err.Error(), "SECRET-VALUE")
}
