package etcd

// etcd's database has no checksums, and etcd trusts whatever it reads from it: to answer, to evaluate a
// condition, and to fill a new member. It therefore runs on a file in memory, and reads nothing from the
// disk while it runs. etcd opens its database only by path, so a symbolic link leads it to that file.
// See journal/metadata-integrity.md.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// getRuntimeDirectory returns etcd's own data directory. Nothing in it is read after a restart.
func getRuntimeDirectory(directory string) string { return filepath.Join(directory, "run") }

// linkedDatabase is a database in memory that etcd can open until close. It lasts as long as etcd has it open.
type linkedDatabase struct {
	*os.File
	link, etcdPath string
}

// createDatabase returns an empty database, which etcd finds under name in its snapshot directory.
func createDatabase(directory, name string) (*linkedDatabase, error) {
	descriptor, err := unix.MemfdCreate("sparecast-metadata", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the database in memory: %w", err)
	}
	runtime := getRuntimeDirectory(directory)
	d := &linkedDatabase{os.NewFile(uintptr(descriptor), name), filepath.Join(datadir.ToSnapDir(runtime), name), datadir.ToBackendFileName(runtime)}
	if err := errors.Join(os.MkdirAll(filepath.Dir(d.link), 0o700), os.Symlink(fmt.Sprintf("/proc/self/fd/%d", descriptor), d.link)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// close removes the link first, under either of its names, because the descriptor's number will be reused.
func (d *linkedDatabase) close() {
	_ = os.Remove(d.link)
	_ = os.Remove(d.etcdPath)
	_ = d.Close()
}

// serveSnapshot replaces etcd's handler, which would store the leader's database as a file and run on it.
func (i *instance) serveSnapshot(w http.ResponseWriter, r *http.Request) {
	i.installCount.Add(1)
	defer i.installCount.Add(-1)
	i.checkpointMutex.Lock()
	defer i.checkpointMutex.Unlock()
	message, err := i.readSnapshotMessage(r)
	index := message.GetSnapshot().GetMetadata().GetIndex()
	var database *linkedDatabase
	if err == nil {
		database, err = createDatabase(i.directory, fmt.Sprintf("%016x.snap.db", index))
	}
	if err == nil {
		defer database.close()
		err = i.storeSnapshot(database, index, r.Body)
	}
	previous := i.server.Backend()
	if err == nil {
		err = i.server.Process(i.ctx, message)
	}
	w.Header().Set("X-Etcd-Cluster-ID", i.server.Cluster().ID().String())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.WriteHeader(http.StatusNoContent)
	_ = http.NewResponseController(w).Flush()
	i.waitForSnapshot(database, index, previous)
}

func (i *instance) readSnapshotMessage(r *http.Request) (*raftpb.Message, error) {
	var size int64
	if err := binary.Read(r.Body, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	message := &raftpb.Message{}
	data, err := io.ReadAll(io.LimitReader(r.Body, min(size, maxRequestSize)))
	if err := errors.Join(err, proto.Unmarshal(data, message)); err != nil {
		return nil, err
	}
	if message.GetType() != raftpb.MsgSnap || memberID(message.GetTo()) != i.id || r.Header.Get("X-Etcd-Cluster-ID") != i.server.Cluster().ID().String() {
		return nil, fmt.Errorf("message is a %v to %x, expected a snapshot of this cluster to %x", message.GetType(), message.GetTo(), i.id)
	}
	return message, nil
}

// storeSnapshot makes the snapshot durable, as Raft requires before it acknowledges one.
func (i *instance) storeSnapshot(database io.Writer, index uint64, body io.Reader) error {
	if index <= i.checkpointIndex {
		_, err := io.Copy(database, body)
		return err
	}
	err := writeCheckpoint(i.directory, func(file io.Writer) (int64, error) { return io.Copy(io.MultiWriter(file, database), body) })
	if err == nil {
		i.checkpointIndex = index
	}
	return err
}

// waitForSnapshot returns once etcd has opened database or no longer can. Raft silently ignores a snapshot
// of a deposed leader. If etcd still looks for one whose link is gone, it fails, and the member rejoins.
func (i *instance) waitForSnapshot(database *linkedDatabase, index uint64, previous backend.Backend) {
	for start := time.Now(); i.server.AppliedIndex() < index && monotonic.Sleep(i.ctx, decisionInterval); {
		if time.Since(start) > closeTimeout && (os.Remove(database.link) == nil || i.server.Backend() != previous) {
			return
		}
	}
}
