package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/transfer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// maxSystemCalls bounds the threads that a hung filesystem can block.
const maxSystemCalls = 128

// directoryBucket never creates its root after openDirectory, and is unavailable without it.
type directoryBucket struct {
	root        string
	creationErr error         // Of openDirectory.
	slots       chan struct{} // Semaphore.
}

// openDirectory does not fail, since live channels need no archive. The operations report a root that it could not create.
func openDirectory(location Location) Bucket {
	b := &directoryBucket{root: location.Directory, slots: make(chan struct{}, maxSystemCalls)}
	if location.IsShared {
		return b
	}
	result := make(chan error, 1)
	go func() { result <- os.MkdirAll(b.root, 0o700) }()
	select {
	case b.creationErr = <-result:
	case <-time.After(timing.Failover): // The filesystem hangs.
	}
	return b
}

// runOperation returns when ctx ends, even if operation still waits for the filesystem.
func (b *directoryBucket) runOperation(ctx context.Context, operation func() error) error {
	select {
	case b.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	result := make(chan error, 1)
	go func() {
		defer func() { <-b.slots }()
		err := operation()
		if errors.Is(err, fs.ErrNotExist) {
			if _, err = os.Stat(b.root); err == nil {
				err = ErrNotFound
			} else if b.creationErr != nil {
				err = fmt.Errorf("%w; creating it at the server's start failed: %w", err, b.creationErr)
			}
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *directoryBucket) getPath(key string) string { return filepath.Join(b.root, key) }

func syncDirectory(name string) error {
	directory, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// createDirectory creates the directory with a key durably, with its parents below the root.
func (b *directoryBucket) createDirectory(key string) error {
	if _, err := os.Stat(b.getPath(key)); !errors.Is(err, fs.ErrNotExist) || key == "." {
		return err
	}
	if err := b.createDirectory(path.Dir(key)); err != nil {
		return err
	}
	if err := os.Mkdir(b.getPath(key), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(b.getPath(path.Dir(key)))
}

func (b *directoryBucket) Put(ctx context.Context, key string, pieces ...[]byte) error {
	return b.Upload(ctx, key, transfer.NewMemory(pieces...).NewReader())
}

func (b *directoryBucket) Upload(ctx context.Context, key string, content *io.SectionReader) error {
	return transfer.Send(ctx, content, silenceTimeout, func(ctx context.Context, body io.Reader) error { return b.writeFile(ctx, key, body) })
}

func (b *directoryBucket) writeFile(ctx context.Context, key string, body io.Reader) error {
	return b.runOperation(ctx, func() error {
		if err := b.createDirectory(path.Dir(key)); err != nil {
			return err
		}
		temporaryPath := b.getPath(key + "." + rand.Text())
		file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(struct{ io.Writer }{file}, body, make([]byte, 128<<10))
		if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
			err = os.Rename(temporaryPath, b.getPath(key))
		}
		if err != nil {
			_ = os.Remove(temporaryPath) // Otherwise it goes with its directory.
			return err
		}
		return syncDirectory(b.getPath(path.Dir(key)))
	})
}

func (b *directoryBucket) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	var file *os.File // If ctx ends first, the garbage collector closes it.
	var size int64
	err := b.runOperation(ctx, func() (err error) {
		if file, err = os.Open(b.getPath(key)); err == nil {
			size, err = file.Seek(0, io.SeekEnd)
		}
		if err == nil {
			_, err = file.Seek(offset, io.SeekStart)
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	return file, size - offset, nil
}

func (b *directoryBucket) Check(ctx context.Context, key string) error {
	return b.runOperation(ctx, func() error {
		_, err := os.Stat(b.getPath(key))
		return err
	})
}

func (b *directoryBucket) DeleteDirectory(ctx context.Context, directory string) error {
	return b.runOperation(ctx, func() error {
		_, err := os.Stat(b.root)
		return errors.Join(err, os.RemoveAll(b.getPath(directory)))
	})
}

func (b *directoryBucket) IsDirectory() bool { return true }

func (b *directoryBucket) KeepsDeletedFiles(context.Context) (bool, error) { return false, nil }
