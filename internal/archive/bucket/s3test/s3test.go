// Package s3test has S3 servers for tests: one in memory with faults, and SeaweedFS.
package s3test

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

// The credentials that both servers accept, and their bucket.
const (
	AccessKey = "TESTACCESSKEY0123456"
	SecretKey = "test-secret-key-0123456789"
	Bucket    = "recordings"
)

// WriteCredentials returns the path of a credentials file.
func WriteCredentials(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", AccessKey, SecretKey), 0o600))
	return path
}

// FormatURL returns the archive URL for a server's base URL.
func FormatURL(endpoint string) string {
	return "s3://" + Bucket + "/site?region=us-east-1&endpoint=" + endpoint
}

// Memory serves the requests of package bucket, and checks no signature. The zero value is empty.
type Memory struct {
	// IsRefusing makes every request fail, with a message that quotes the credentials.
	IsRefusing atomic.Bool
	// DeniedKey, if set, is part of the keys or queries whose reads are refused.
	DeniedKey atomic.Pointer[string]
	// DeniesAbsentKeys replaces status 404 with 403, as S3 does for credentials that may not list the bucket.
	DeniesAbsentKeys atomic.Bool
	// AccessKey, if set, must be in each request's signature.
	AccessKey atomic.Pointer[string]
	// FailingPutCount further uploads get status 500. SegmentPutCount counts the uploads of segments that have begun.
	FailingPutCount, SegmentPutCount atomic.Int64
	// ReceivedBytes sums the bodies, also incomplete ones.
	ReceivedBytes atomic.Int64
	// IsVersioned and Lifecycle, the XML of its rules, only change what the bucket says about itself.
	IsVersioned atomic.Bool
	Lifecycle   atomic.Pointer[string]
	// Latency delays each response, in nanoseconds.
	Latency atomic.Int64

	mutex sync.Mutex
	files map[string][]byte
}

// ListKeys returns the sorted keys that contain text.
func (m *Memory) ListKeys(text string) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.files)), func(key string) bool { return !strings.Contains(key, text) })
}

// Copy gives a file a further key.
func (m *Memory) Copy(key, newKey string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[newKey] = m.files[key]
}

// Corrupt inverts the last byte of the files whose keys contain text.
func (m *Memory) Corrupt(text string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, content := range m.files {
		if strings.Contains(key, text) {
			m.files[key] = append(slices.Clone(content[:len(content)-1]), ^content[len(content)-1])
		}
	}
}

func formatChecksum(body []byte) string { return minio.ChecksumCRC32C.ChecksumBytes(body).Encoded() }

func (m *Memory) isRefused(r *http.Request) bool {
	deniedKey, accessKey := m.DeniedKey.Load(), m.AccessKey.Load()
	return m.IsRefusing.Load() || deniedKey != nil && r.Method != http.MethodPut && strings.Contains(r.URL.RequestURI(), *deniedKey) ||
		accessKey != nil && !strings.Contains(r.Header.Get("Authorization"), *accessKey)
}

func (m *Memory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".ts") {
		m.SegmentPutCount.Add(1)
	}
	body, err := io.ReadAll(r.Body)
	m.ReceivedBytes.Add(int64(len(body)))
	select {
	case <-time.After(time.Duration(m.Latency.Load())):
	case <-r.Context().Done():
		return
	}
	switch key := strings.TrimPrefix(r.URL.Path, "/"+Bucket+"/"); {
	case err != nil || m.isRefused(r):
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(w, "<Error><Code>AccessDenied</Code><Message>refused %s with %s</Message></Error>", AccessKey, SecretKey)
	case r.Method == http.MethodPut && m.FailingPutCount.Load() > 0:
		m.FailingPutCount.Add(-1)
		w.WriteHeader(http.StatusInternalServerError)
	case r.URL.Query().Has("versioning"):
		fmt.Fprintf(w, "<VersioningConfiguration>%s</VersioningConfiguration>", map[bool]string{true: "<Status>Enabled</Status>"}[m.IsVersioned.Load()])
	case r.URL.Query().Has("lifecycle"):
		fmt.Fprintf(w, "<LifecycleConfiguration>%s</LifecycleConfiguration>", *cmp.Or(m.Lifecycle.Load(), new("")))
	case r.Method == http.MethodPut && r.Header.Get("X-Amz-Checksum-Crc32c") != formatChecksum(body):
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(w, "<Error><Code>BadDigest</Code></Error>")
	case r.Method == http.MethodPut:
		if m.IsVersioned.Load() {
			w.Header().Set("X-Amz-Version-Id", "1")
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.files == nil {
			m.files = map[string][]byte{}
		}
		m.files[key] = body
	case r.Method == http.MethodPost:
		var request struct{ Object []struct{ Key string } }
		_ = xml.Unmarshal(body, &request) // Package minio has written it.
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for _, object := range request.Object {
			delete(m.files, object.Key)
		}
		fmt.Fprint(w, "<DeleteResult></DeleteResult>")
	case key == "":
		fmt.Fprint(w, "<ListBucketResult>")
		query, lastDirectory := r.URL.Query(), ""
		for _, key := range m.ListKeys(query.Get("prefix")) {
			switch name, _, isNested := strings.Cut(strings.TrimPrefix(key, query.Get("prefix")), "/"); {
			case !isNested || query.Get("delimiter") == "":
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
			case name != lastDirectory:
				fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s%s/</Prefix></CommonPrefixes>", query.Get("prefix"), name)
				lastDirectory = name
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	default:
		m.mutex.Lock()
		content, exists := m.files[key]
		m.mutex.Unlock()
		if !exists && m.DeniesAbsentKeys.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		} else if !exists {
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, "<Error><Code>NoSuchKey</Code></Error>")
			return
		}
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
	}
}
