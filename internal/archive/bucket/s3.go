package bucket

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// maxAttemptCount lets the library repeat a request that found its idle connection closed. The caller spools the rest.
const maxAttemptCount = 2

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type s3Bucket struct {
	client   minio.Core
	location Location
	redactor *strings.Replacer
}

func openS3(location Location, options Options) (Bucket, error) {
	provider := credentials.NewEnvAWS()
	if options.CredentialsFile != "" {
		provider = credentials.NewFileAWSCredentials(options.CredentialsFile, "default")
	}
	keys, err := provider.GetWithContext(nil)
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return nil, err
	} else if err != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "" { // A syntax error would quote the file.
		return nil, errors.New("s3:// needs secrets.archive_credentials_file with aws_access_key_id and aws_secret_access_key under [default], " +
			"or else the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	isSecure := location.Endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.Proxy, transport.MaxIdleConnsPerHost = nil, transport.MaxIdleConns // A proxy for webhooks would not carry the video.
	transport.DialContext = options.DialContext
	client, err := minio.NewCore(location.Endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken), Secure: isSecure, Region: location.Region,
		Transport: transport, MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, err
	}
	const mask = "[credential]"
	redactor := strings.NewReplacer(keys.SecretAccessKey, mask, keys.AccessKeyID, mask, cmp.Or(keys.SessionToken, mask), mask)
	return &s3Bucket{*client, location, redactor}, nil
}

func (b *s3Bucket) getObjectName(key string) string { return path.Join(b.location.Prefix, key) }

// convertError removes the credentials, which some servers quote in a refusal.
func (b *s3Bucket) convertError(operation, key string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.StatusCode == http.StatusNotFound && response.Code == minio.NoSuchKey:
		return ErrNotFound
	}
	return fmt.Errorf("S3 %s %s: %s", operation, key, b.redactor.Replace(err.Error()))
}

// Put signs a CRC-32C of the content. SHA-256 or MD5 would cost more CPU time than the rest of the upload.
func (b *s3Bucket) Put(ctx context.Context, key string, pieces ...[]byte) error {
	body := httpapi.NewLentBody(pieces...)
	defer body.Revoke()
	var crc uint32
	for _, piece := range pieces {
		crc = crc32.Update(crc, castagnoli, piece)
	}
	checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc))
	_, err := b.client.PutObject(ctx, b.location.Bucket, b.getObjectName(key), body, SumSizes(pieces), "", "", minio.PutObjectOptions{
		DisableContentSha256: true, UserMetadata: map[string]string{minio.ChecksumCRC32C.Key(): checksum},
	})
	return b.convertError("PUT", key, err)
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
