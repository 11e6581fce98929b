package etcd

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sys/unix"
)

// A checkpoint is a copy of etcd's database, followed by its checksum. It is replaced as a whole and never
// modified. With the log entries that follow it, it is all that a member stores. In a directory of format
// version 1, the same path holds the database itself, without a checksum.

const (
	checksumSize = 8
	// checkpointChunkSize bounds the unwritten data for which a sync of the log may have to wait.
	checkpointChunkSize = 4 << 20
)

// writeCheckpoint atomically replaces the checkpoint of directory by the database that write produces.
func writeCheckpoint(directory string, write func(io.Writer) (int64, error)) error {
	path := datadir.ToBackendFileName(directory)
	file, err := os.OpenFile(path+".tmp", os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	digest := xxhash.New()
	if _, err := write(io.MultiWriter(&syncingWriter{file: file}, digest)); err != nil {
		return err
	}
	if err := errors.Join(binary.Write(file, binary.BigEndian, digest.Sum64()), file.Sync()); err != nil {
		return err
	}
	evictFromCache(file)
	return errors.Join(os.Rename(file.Name(), path), syncPaths(filepath.Dir(path)))
}

// syncingWriter syncs its file after every checkpointChunkSize bytes.
type syncingWriter struct {
	file         *os.File
	unsyncedSize int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	size, err := w.file.Write(data)
	if w.unsyncedSize += size; err == nil && w.unsyncedSize >= checkpointChunkSize {
		w.unsyncedSize, err = 0, w.file.Sync()
	}
	return size, err
}

// evictFromCache makes the next verification read the disk, instead of the page cache.
func evictFromCache(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

// copyCheckpoint verifies the checkpoint of directory while it copies the database to destination.
// Without a checkpoint it copies nothing; the log must then begin at index 1.
func copyCheckpoint(destination io.Writer, directory string) (size int64, err error) {
	file, err := os.Open(datadir.ToBackendFileName(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	if !isCurrentFormat(directory) {
		return io.Copy(destination, file)
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	digest, expected := xxhash.New(), uint64(0)
	size, err = io.CopyN(io.MultiWriter(destination, digest), file, max(info.Size()-checksumSize, 0))
	if err := errors.Join(err, binary.Read(file, binary.BigEndian, &expected)); err != nil {
		return 0, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	if digest.Sum64() != expected {
		return 0, fmt.Errorf("%s has checksum %016x, expected %016x", file.Name(), digest.Sum64(), expected)
	}
	return size, nil
}

// describeCheckpoint verifies the checkpoint of directory, and returns the last entry that it includes and the members at that entry.
// removed has an identity, which never ran, for each server that was a member only before.
func describeCheckpoint(directory string) (applied position, members, removed configuration, err error) {
	members, removed = configuration{}, configuration{}
	if size, err := copyCheckpoint(io.Discard, directory); err != nil || size == 0 {
		return applied, members, removed, err
	}
	database, err := bbolt.Open(datadir.ToBackendFileName(directory), 0, &bbolt.Options{ReadOnly: true, Timeout: closeTimeout})
	if err != nil {
		return applied, members, removed, err
	}
	defer database.Close()
	err = database.View(func(tx *bbolt.Tx) error {
		meta, memberBucket := tx.Bucket(schema.Meta.Name()), tx.Bucket(schema.Members.Name())
		if meta == nil || memberBucket == nil || meta.Get(schema.MetaTermKeyName) == nil {
			return nil // It has applied no entry.
		}
		applied.Term = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
		applied.Index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		err := memberBucket.ForEach(func(_, value []byte) error {
			var member membership.Member
			err := json.Unmarshal(value, &member)
			members[memberID(member.ID)] = !member.IsLearner
			return err
		})
		return errors.Join(err, tx.Bucket(schema.MembersRemoved.Name()).ForEach(func(key, _ []byte) error {
			id, err := types.IDFromString(string(key))
			if server := memberID(id).getServerID(); !members.hasServer(server) {
				removed[memberID(server)<<32] = true
			}
			return err
		}))
	})
	return applied, members, removed, err
}
