package bucket

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// selectNames sorts names as S3 does, for which a directory's name ends with a slash.
func selectNames(names []string, after string, limit int) []string {
	names = slices.DeleteFunc(names, func(name string) bool { return after != "" && name+"/" <= after+"/" })
	slices.SortFunc(names, func(a, b string) int { return strings.Compare(a+"/", b+"/") })
	return names[:min(len(names), cmp.Or(limit, len(names)))]
}

func (b *directoryBucket) ListDirectories(ctx context.Context, directory, after string, limit int) ([]string, error) {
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
	return selectNames(names, after, limit), nil
}

func (b *s3Bucket) ListDirectories(ctx context.Context, directory, after string, limit int) (names []string, _ error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(b.getObjectName(directory)+"/", "/")}
	if after != "" {
		options.StartAfter = options.Prefix + after + "/"
	}
	for info := range b.client.ListObjectsIter(ctx, b.location.Bucket, options) {
		if info.Err != nil {
			return nil, b.convertError("LIST", directory, info.Err)
		}
		// The keys below after follow StartAfter too.
		if name, isDirectory := strings.CutSuffix(strings.TrimPrefix(info.Key, options.Prefix), "/"); isDirectory && name != after {
			if names = append(names, name); len(names) == limit {
				break
			}
		}
	}
	return names, ctx.Err()
}
