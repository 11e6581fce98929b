package etcd

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// ErrForeignData is wrapped if Options.Directory holds the data of another cluster or server.
var ErrForeignData = errors.New("directory holds foreign data")

const dataDirectoryPrefix = "etcd-"

// disk manages a member's directory, which holds one etcd data directory per identity. An older one
// remains until its successor has caught up, so a failure during a rejoin loses nothing.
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

// findNewestLog returns the log with the highest position, and removes the readable ones that it
// supersedes. The error describes the logs that are unreadable; the result is valid regardless.
func (d *disk) findNewestLog() (newest raftLog, unreadable error) {
	directories, unreadable := d.listDirectories()
	var readable []string
	for _, directory := range directories {
		log, err := d.readDirectory(directory)
		if err != nil {
			unreadable = errors.Join(unreadable, fmt.Errorf("read the log in %s: %w", directory, err))
			continue
		}
		readable = append(readable, directory)
		if log.last.compare(newest.last) > 0 {
			newest = log
		}
	}
	d.removeExcept(readable, newest.directory)
	return newest, unreadable
}

func (d *disk) readDirectory(directory string) (raftLog, error) {
	if _, err := os.Stat(datadir.ToWALDir(directory)); errors.Is(err, fs.ErrNotExist) {
		return raftLog{}, nil // Its creation or removal was interrupted.
	}
	var log raftLog
	g := newGuard(d.logger)
	if err := g.run(func() (err error) { log, err = readLog(g.logger, directory); return err }); err != nil {
		return raftLog{}, err
	}
	if log.clusterID != d.clusterID || !log.id.belongsTo(d.name) {
		return raftLog{}, fmt.Errorf("%w: it was written with another cluster ID, or a name other than %q", ErrForeignData, d.name)
	}
	return log, nil
}

// removeOthers removes every data directory except current, which must have caught up.
func (d *disk) removeOthers(current string) {
	directories, _ := d.listDirectories() // The next call removes what this one misses.
	d.removeExcept(directories, current)
}

func (d *disk) removeExcept(directories []string, retained string) {
	for _, directory := range directories {
		if directory == retained {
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
	directory, err := os.MkdirTemp(d.root, dataDirectoryPrefix)
	if err != nil {
		return "", err
	}
	if err := os.Mkdir(datadir.ToMemberDir(directory), 0o700); err != nil {
		return "", err
	}
	return directory, syncPaths(directory, d.root, filepath.Dir(d.root))
}

// replaceByCopy moves a data directory to new files. A failed etcd cannot be closed, so it holds
// the locks on its files until the process exits.
func (d *disk) replaceByCopy(source string) (string, error) {
	directory, err := d.createDirectory()
	if err != nil {
		return "", err
	}
	staging := filepath.Join(directory, "staging")
	if err := os.CopyFS(staging, os.DirFS(datadir.ToMemberDir(source))); err != nil {
		return "", err
	}
	if err := filepath.WalkDir(staging, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, syncPaths(path))
	}); err != nil {
		return "", err
	}
	target := datadir.ToMemberDir(directory)
	if err := errors.Join(os.Remove(target), os.Rename(staging, target), syncPaths(directory)); err != nil {
		return "", err
	}
	d.removeExcept([]string{source}, "")
	return directory, nil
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
