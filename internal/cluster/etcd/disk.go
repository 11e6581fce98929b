package etcd

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// ErrForeignData is wrapped if Options.Directory holds the data of another cluster or server.
var ErrForeignData = errors.New("directory holds foreign data")

const (
	dataDirectoryPrefix    = "etcd-"
	currentDirectoryPrefix = dataDirectoryPrefix + "v2-" // Format version 1 has only the shorter prefix.
)

func isCurrentFormat(directory string) bool {
	return strings.HasPrefix(filepath.Base(directory), currentDirectoryPrefix)
}

// getLogDirectory returns the directory of the write-ahead log. In the current format it is one level below
// etcd's usual one, so that an earlier release finds the log unreadable, and neither runs on it nor takes it for empty.
func getLogDirectory(directory string) string {
	if isCurrentFormat(directory) {
		return filepath.Join(datadir.ToWALDir(directory), "v2")
	}
	return datadir.ToWALDir(directory)
}

// disk manages a member's directory, which holds one etcd data directory per identity. An older one
// remains until its successor has caught up and been verified, so a failure during a rejoin loses nothing.
type disk struct {
	root      string
	name      string
	clusterID uint64
	logger    *slog.Logger
}

func (d *disk) listDirectories() ([]string, error) {
	entries, err := os.ReadDir(d.root)
	var directories []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), dataDirectoryPrefix) {
			directories = append(directories, filepath.Join(d.root, entry.Name()))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return directories, err
}

// findNewestLog returns the log with the highest position, and the highest term of all logs. It removes the
// readable ones that contribute neither. The error describes the unreadable ones; the result is valid regardless.
func (d *disk) findNewestLog() (newest raftLog, unreadable error) {
	directories, unreadable := d.listDirectories()
	var readable []string
	var highest raftLog
	for _, directory := range directories {
		log, err := d.readDirectory(directory)
		if err != nil {
			unreadable = errors.Join(unreadable, err)
			continue
		}
		readable = append(readable, directory)
		if log.last.compare(newest.last) > 0 {
			newest = log
		}
		if log.term > highest.term {
			highest = log
		}
	}
	d.removeExcept(readable, newest.directory, highest.directory)
	newest.term = highest.term
	return newest, unreadable
}

func (d *disk) readDirectory(directory string) (raftLog, error) {
	if _, err := os.Stat(getLogDirectory(directory)); errors.Is(err, fs.ErrNotExist) {
		return raftLog{}, nil // Its creation or removal was interrupted.
	}
	var log raftLog
	if err := recoverPanic(func() (err error) { log, err = readLog(directory); return err }); err != nil {
		return raftLog{}, err
	}
	if log.clusterID != d.clusterID || !log.id.belongsTo(d.name) {
		return raftLog{}, fmt.Errorf("%w: %s was written with another cluster ID, or a name other than %q", ErrForeignData, directory, d.name)
	}
	return log, nil
}

// removeOthers removes every data directory except current, which must be complete and verified.
func (d *disk) removeOthers(current string) {
	directories, _ := d.listDirectories() // The next call removes what this one misses.
	d.removeExcept(directories, current)
}

func (d *disk) removeExcept(directories []string, retained ...string) {
	for _, directory := range directories {
		if slices.Contains(retained, directory) {
			continue
		}
		// The rename removes the log atomically, so an interrupted removal is not read as corruption.
		walDirectory := datadir.ToWALDir(directory)
		_ = os.Rename(walDirectory, walDirectory+".removed")
		if err := os.RemoveAll(directory); err != nil {
			d.logger.Warn("cannot remove a superseded metadata directory", "error", err)
		}
	}
}

func (d *disk) createDirectory() (string, error) {
	if err := os.MkdirAll(d.root, 0o700); err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(d.root, currentDirectoryPrefix)
	if err != nil {
		return "", err
	}
	if err := errors.Join(os.MkdirAll(datadir.ToSnapDir(directory), 0o700), os.Mkdir(datadir.ToWALDir(directory), 0o700)); err != nil {
		return "", err
	}
	return directory, syncPaths(datadir.ToMemberDir(directory), directory, d.root, filepath.Dir(d.root))
}

func syncPaths(paths ...string) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
