package bucket

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
)

func (b *directoryBucket) ListDirectories(ctx context.Context, directory string) ([]string, error) {
	var entries []os.DirEntry
	if err := b.runOperation(ctx, func() (err error) {
		entries, err = os.ReadDir(b.getPath(directory))
		return err
	}); errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

func (b *s3Bucket) ListDirectories(ctx context.Context, directory string) (names []string, _ error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(b.getObjectName(directory)+"/", "/")}
	for info := range b.client.ListObjectsIter(ctx, b.location.Bucket, options) {
		if info.Err != nil {
			return nil, b.convertError("LIST", directory, info.Err)
		}
		if name, isDirectory := strings.CutSuffix(strings.TrimPrefix(info.Key, options.Prefix), "/"); isDirectory && name != "" {
			names = append(names, name)
		}
	}
	return names, ctx.Err()
}
