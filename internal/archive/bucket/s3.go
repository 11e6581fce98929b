package bucket

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/lifecycle"

	"github.com/pocket-arena/sparecast/internal/archive/transfer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// maxAttemptCount covers a closed idle connection, and a server's occasional error. The caller spools the rest.
const maxAttemptCount = 2

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type s3Bucket struct {
	client   minio.Core
	location Location
	provider *credentialsProvider
	// hasVersionIDs tells of versioning without the right to read it. It is from the latest upload.
	hasVersionIDs atomic.Bool
}

func openS3(location Location, options Options) (Bucket, error) {
	provider, err := newCredentialsProvider(options.CredentialsFile)
	if err != nil {
		return nil, err
	}
	isSecure := location.Endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.Proxy, transport.MaxIdleConnsPerHost = nil, transport.MaxIdleConns    // A proxy for webhooks would not carry the video.
	transport.DialContext, transport.ResponseHeaderTimeout = options.DialContext, 0 // A large file may take longer to be confirmed.
	client, err := minio.NewCore(location.Endpoint.Host, &minio.Options{
		Creds: credentials.New(provider), Secure: isSecure, Region: location.Region,
		Transport: transport, MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, err
	}
	return &s3Bucket{client: *client, location: location, provider: provider}, nil
}

func (b *s3Bucket) getObjectName(key string) string { return path.Join(b.location.Prefix, key) }

func (b *s3Bucket) convertError(operation, key string, err error) error {
	response := minio.ToErrorResponse(err)
	switch {
	case err == nil:
		return nil
	case response.StatusCode == http.StatusNotFound && response.Code == minio.NoSuchKey:
		return ErrNotFound
	}
	err = fmt.Errorf("S3 %s %s: %s", operation, key, b.provider.redactText(err.Error()))
	if response.StatusCode == http.StatusForbidden {
		return deniedError{err}
	}
	return err
}

func (b *s3Bucket) Put(ctx context.Context, key string, pieces ...[]byte) error {
	return b.Upload(ctx, key, transfer.NewMemory(pieces...).NewReader())
}

// Upload signs a CRC-32C of the content. SHA-256 or MD5 would cost more CPU time than the rest of the upload.
func (b *s3Bucket) Upload(ctx context.Context, key string, content *io.SectionReader) error {
	crc := crc32.New(castagnoli)
	if _, err := io.Copy(crc, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	options := minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: map[string]string{minio.ChecksumCRC32C.Key(): base64.StdEncoding.EncodeToString(crc.Sum(nil))}}
	for attemptCount := 1; ; attemptCount++ { // The library repeats only the requests without a body.
		err := transfer.Send(ctx, content, silenceTimeout, func(ctx context.Context, body io.Reader) error {
			info, err := b.client.PutObject(ctx, b.location.Bucket, b.getObjectName(key), body, content.Size(), "", "", options)
			if err == nil {
				b.hasVersionIDs.Store(info.VersionID != "" && info.VersionID != "null")
			}
			return err
		})
		if attemptCount == maxAttemptCount || !isRetryable(err) || !monotonic.Sleep(ctx, timing.Tick) {
			return b.convertError("PUT", key, err)
		}
	}
}

// isRetryable accepts a broken connection, which has no status, and a server's temporary error.
func isRetryable(err error) bool {
	response := minio.ToErrorResponse(err)
	isTemporary := response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests || response.Code == "RequestTimeout"
	return isTemporary || err != nil && response.StatusCode == 0 && !errors.Is(err, transfer.ErrSilent)
}

func (b *s3Bucket) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		_ = options.SetRange(offset, 0) // It fails only for a negative offset.
	}
	body, info, _, err := b.client.GetObject(ctx, b.location.Bucket, b.getObjectName(key), options)
	return body, info.Size, b.convertError("GET", key, err)
}

func (b *s3Bucket) Check(ctx context.Context, key string) error {
	_, err := b.client.StatObject(ctx, b.location.Bucket, b.getObjectName(key), minio.StatObjectOptions{})
	return b.convertError("HEAD", key, err)
}

func (b *s3Bucket) DeleteDirectory(ctx context.Context, directory string) error {
	var listErr error
	listObjects := func(yield func(minio.ObjectInfo) bool) {
		for info := range b.client.ListObjectsIter(ctx, b.location.Bucket, minio.ListObjectsOptions{Prefix: b.getObjectName(directory) + "/", Recursive: true}) {
			if listErr = info.Err; listErr != nil || !yield(info) {
				return
			}
		}
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.location.Bucket, listObjects, minio.RemoveObjectsOptions{})
	if err == nil {
		for result := range results {
			err = cmp.Or(err, result.Err)
		}
	}
	return b.convertError("DELETE", directory, cmp.Or(err, listErr, ctx.Err()))
}

func (b *s3Bucket) IsDirectory() bool { return false }

func (b *s3Bucket) KeepsDeletedFiles(ctx context.Context) (bool, error) {
	versioning, err := b.client.GetBucketVersioning(ctx, b.location.Bucket)
	if versioning.Status == "" && !b.hasVersionIDs.Load() { // Suspended versioning keeps the earlier files' versions.
		return false, b.convertError("GET", "?versioning", err)
	}
	configuration, err := b.client.GetBucketLifecycle(ctx, b.location.Bucket)
	if err != nil { // It has none, or the credentials may not read it.
		return true, ctx.Err()
	}
	return !slices.ContainsFunc(configuration.Rules, func(rule lifecycle.Rule) bool {
		filter, expiration := rule.RuleFilter, rule.NoncurrentVersionExpiration
		isUnconditional := filter.And.IsEmpty() && filter.Tag.IsEmpty() && filter.ObjectSizeLessThan+filter.ObjectSizeGreaterThan == 0 && expiration.NewerNoncurrentVersions == 0
		return rule.Status == "Enabled" && isUnconditional && !expiration.IsDaysNull() && strings.HasPrefix(b.location.Prefix+"/", cmp.Or(filter.Prefix, rule.Prefix))
	}), nil
}
