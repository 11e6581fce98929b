package spool

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// A file is its content, padding, and a trailer with the content's size and checksum.
const (
	trailerSize     = 16
	temporaryPrefix = ".incomplete-"
	// keySeparator stands for the slashes of a key in a file name. No name of a channel or a rendition has it.
	keySeparator = "~"
	// classSeparator follows the class, with which a file's name starts.
	classSeparator = "+"
	// writeChunkSize is the memory that one write holds.
	writeChunkSize = 1 << 20
)

// putHeader describes a body.
type putHeader struct {
	contentSize int64
	checksum    uint64
	class       Class
	isForDrain  bool // The copy replaces that of a draining server.
	// writer is the server that sends the body, or 0. writerServers is the result of describeServers with which it chose the holders.
	writer        cluster.ServerID
	writerServers string
}

// localFile is one copy. A key that is removed and written again gets another localFile.
type localFile struct {
	key           string
	size          int64 // On the disk.
	class         Class
	storedAt      time.Time
	writer        cluster.ServerID
	writerServers string

	// disk.mutex guards the other fields.
	isDurable  bool
	damage     error // Of the latest read.
	verifiedAt time.Time
	survey     survey
	// isBeingDropped is set while dropSurplusCopy has the other copies verified. retainFile clears it.
	isBeingDropped bool
}

// CountObjects implements scrub.Unit.
func (*localFile) CountObjects() int { return 1 }

func (f *localFile) formatName() string {
	return strings.ReplaceAll(string(f.class)+classSeparator+f.key, "/", keySeparator)
}

// disk holds this server's copies.
type disk struct {
	directory      vfs.Directory
	getQuota       func() Quota
	writeMemory    *semaphore.Weighted
	directorySyncs *batch.Group[struct{}, struct{}]
	verifications  singleflight.Group
	// reportDamage is called when an intact copy turns out to be corrupt or unreadable.
	reportDamage    func(key string, err error)
	corruptionCount atomic.Int64
	// hasHadDamage makes each write read its file back, so that repair does not trust a disk that can only write.
	hasHadDamage atomic.Bool

	// namesMutex keeps the directory equal to files: opening a removed file would create it again. It precedes mutex.
	namesMutex sync.RWMutex
	// mutex is never held during an access to the disk.
	mutex sync.Mutex
	files map[string]*localFile // By key.
	usage usage                 // Includes the writes in progress.
}

func openDisk(options Options) (*disk, error) {
	d := &disk{
		directory: options.Directory, getQuota: options.GetQuota, files: map[string]*localFile{},
		writeMemory: semaphore.NewWeighted(max(options.MaxMemoryBytes, writeChunkSize)),
	}
	d.directorySyncs = batch.NewGroup(timing.Tick, timing.Failure, func([]struct{}) ([]struct{}, error) { return make([]struct{}, 1), d.directory.Sync() })
	names, err := d.directory.ListNames()
	for _, name := range names {
		if strings.HasPrefix(name, temporaryPrefix) {
			err = errors.Join(err, d.directory.Remove(name))
			continue
		}
		var size int64
		err = errors.Join(err, d.useFile(name, func(file vfs.File) (err error) {
			size, err = file.GetSize()
			return err
		}))
		class, key, _ := strings.Cut(strings.ReplaceAll(name, keySeparator, "/"), classSeparator)
		d.files[key] = &localFile{key: key, size: size, class: Class(class), isDurable: true}
		d.usage.addBytes(size, Class(class))
	}
	return d, err
}

func computeFileSize(contentSize int64) int64 {
	return int64(buffer.AlignUp(int(contentSize) + trailerSize))
}

func (d *disk) useFile(name string, use func(vfs.File) error) error {
	file, err := d.directory.OpenFile(name)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// findFile returns ErrNotFound, or a durable copy with its damage, which wraps ErrNotFound if it is corrupt.
func (d *disk) findFile(key string) (*localFile, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file := d.files[key]; file != nil && file.isDurable {
		return file, file.damage
	}
	return nil, ErrNotFound
}

// retainFile is findFile for a request whose sender may count on the copy. It cancels a drop in progress.
func (d *disk) retainFile(key string) (*localFile, error) {
	d.mutex.Lock()
	if file := d.files[key]; file != nil {
		file.isBeingDropped = false
	}
	d.mutex.Unlock()
	return d.findFile(key)
}

// reserveSpace adds size to the used bytes if the quota allows it. A negative size always succeeds.
func (d *disk) reserveSpace(size int64, header putHeader) error {
	quota := d.getQuota()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	limit := quota.computeLimit(d.usage, header.class)
	if header.isForDrain {
		limit = limit / 100 * drainPercent
	}
	if size > 0 && d.usage.totalBytes+size > limit {
		return fmt.Errorf("%w: %d of its %d bytes are used", ErrFull, d.usage.totalBytes, limit)
	}
	d.usage.addBytes(size, header.class)
	return nil
}

// writeFile stores body. A file gets its name only once its content is durable.
func (d *disk) writeFile(ctx context.Context, key string, body io.Reader, header putHeader) error {
	if existing, err := d.retainFile(key); existing != nil && err != nil {
		return fmt.Errorf("a damaged copy of %s waits for its removal", key)
	} else if existing != nil { // Any content that a key has had is valid.
		_, err := io.Copy(io.Discard, body)
		return err
	}
	file := &localFile{key: key, size: computeFileSize(header.contentSize), class: header.class, writer: header.writer, writerServers: header.writerServers}
	if err := d.reserveSpace(file.size, header); err != nil {
		return err
	}
	temporaryName := temporaryPrefix + rand.Text()
	var named *localFile
	err := d.writeContent(ctx, temporaryName, body, header)
	if err == nil {
		named, err = d.nameFile(temporaryName, file)
	}
	if named != file {
		_ = d.directory.Remove(temporaryName) // Otherwise the next start removes it.
		err = errors.Join(err, d.reserveSpace(-file.size, header))
	}
	if err != nil {
		return err
	}
	if _, err := d.directorySyncs.Do(context.WithoutCancel(ctx), struct{}{}); err != nil {
		return errors.Join(err, d.removeFile(named, func() bool { return !named.isDurable }))
	}
	if d.hasHadDamage.Load() {
		if err := d.verifyFile(ctx, named); err != nil {
			return errors.Join(fmt.Errorf("read %s back: %s", key, err.Error()), d.removeFile(named, func() bool { return !named.isDurable }))
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if named.isDurable = true; d.files[key] != named {
		return fmt.Errorf("%s was removed during its write", key)
	}
	return nil
}

// writeContent holds one chunk at a time, so a large file or a slow sender delays no other write.
func (d *disk) writeContent(ctx context.Context, name string, body io.Reader, header putHeader) error {
	size := computeFileSize(header.contentSize)
	chunkSize := min(size, writeChunkSize)
	if err := d.writeMemory.Acquire(ctx, chunkSize); err != nil {
		return err
	}
	defer d.writeMemory.Release(chunkSize)
	memory, err := buffer.MapMemory(int(chunkSize))
	if err != nil {
		return err
	}
	defer buffer.UnmapMemory(memory)
	return d.useFile(name, func(file vfs.File) error {
		hasher := xxh3.New()
		for offset := int64(0); offset < size; offset += chunkSize {
			chunk := memory[:min(chunkSize, size-offset)]
			content := chunk[:min(int64(len(chunk)), max(0, header.contentSize-offset))]
			if _, err := io.ReadFull(body, content); err != nil {
				return err
			}
			_, _ = hasher.Write(content) // It never fails.
			if clear(chunk[len(content):]); offset+chunkSize >= size {
				binary.LittleEndian.PutUint64(chunk[len(chunk)-trailerSize:], uint64(header.contentSize))
				binary.LittleEndian.PutUint64(chunk[len(chunk)-trailerSize/2:], header.checksum)
			}
			if err := file.WriteVectorAt([][]byte{chunk}, offset); err != nil {
				return err
			}
		}
		if hasher.Sum64() != header.checksum {
			return fmt.Errorf("body does not have checksum %x", header.checksum)
		}
		return file.Sync()
	})
}

// nameFile returns the copy that has the key, which is another one if a concurrent write was first.
func (d *disk) nameFile(temporaryName string, file *localFile) (*localFile, error) {
	d.namesMutex.Lock()
	defer d.namesMutex.Unlock()
	if existing := d.files[file.key]; existing != nil {
		_, _ = d.retainFile(file.key) // It may not be durable yet.
		return existing, nil
	}
	if err := d.directory.Rename(temporaryName, file.formatName()); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file.storedAt, file.verifiedAt, d.files[file.key] = time.Now(), time.Now(), file
	return file, nil
}

// removeFile removes file if it still exists and isDue, which runs under the mutex, holds. It needs no
// sync: a file that returns after a power loss is only uploaded again.
func (d *disk) removeFile(file *localFile, isDue func() bool) error {
	d.namesMutex.Lock()
	defer d.namesMutex.Unlock()
	d.mutex.Lock()
	isRemoved := d.files[file.key] == file && isDue()
	if isRemoved {
		d.usage.addBytes(-file.size, file.class)
		delete(d.files, file.key)
	}
	d.mutex.Unlock()
	if !isRemoved {
		return nil
	}
	return d.directory.Remove(file.formatName())
}

// listFiles returns the durable copies that isSelected, which runs under the mutex, accepts. Their order differs between calls and servers.
func (d *disk) listFiles(isSelected func(*localFile) bool) (files []*localFile) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, file := range d.files {
		if file.isDurable && isSelected(file) {
			files = append(files, file)
		}
	}
	return files
}
