package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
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
)

type fileState struct {
	size                 int64 // On the disk.
	class                Class
	storedAt, verifiedAt time.Time
	// These are results of describeServers: the one with which the file's writer chose its holders, and the one
	// with which another copy was last found.
	writerServers, verifiedServers string
}

// putHeader describes a body.
type putHeader struct {
	contentSize   int64
	checksum      uint64
	class         Class
	writerServers string
}

// disk holds this server's copies.
type disk struct {
	directory vfs.Directory
	getQuota  func() Quota
	// Reads have their own memory, which a slow upload to the archive may hold.
	readMemory, writeMemory *semaphore.Weighted
	maxMemoryBytes          int64
	directorySyncs          *batch.Group[struct{}, struct{}]

	mutex sync.Mutex
	files map[string]fileState // By key.
	usage usage                // Includes the writes in progress.
}

func openDisk(options Options) (*disk, error) {
	d := &disk{
		directory: options.Directory, getQuota: options.GetQuota, files: map[string]fileState{},
		readMemory: semaphore.NewWeighted(options.MaxMemoryBytes), writeMemory: semaphore.NewWeighted(options.MaxMemoryBytes), maxMemoryBytes: options.MaxMemoryBytes,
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
		d.files[key] = fileState{size: size, class: Class(class)}
		d.usage.addBytes(size, Class(class))
	}
	return d, err
}

func formatFileName(key string, class Class) string {
	return strings.ReplaceAll(string(class)+classSeparator+key, "/", keySeparator)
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

// useMemory lends aligned memory. A file that exceeds the limit takes all of it.
func (d *disk) useMemory(ctx context.Context, limit *semaphore.Weighted, size int64, use func(memory []byte) error) error {
	if err := limit.Acquire(ctx, min(size, d.maxMemoryBytes)); err != nil {
		return err
	}
	defer limit.Release(min(size, d.maxMemoryBytes))
	memory, err := buffer.MapMemory(int(size))
	if err != nil {
		return err
	}
	defer buffer.UnmapMemory(memory)
	return use(memory)
}

func (d *disk) findFile(key string) (fileState, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state, exists := d.files[key]
	return state, exists
}

// reserveSpace adds size to the used bytes if the quota allows it. A negative size always succeeds.
func (d *disk) reserveSpace(size int64, class Class) error {
	quota := d.getQuota()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if limit := quota.computeLimit(d.usage, class); size > 0 && d.usage.totalBytes+size > limit {
		return fmt.Errorf("%w: %d of its %d bytes are used", ErrFull, d.usage.totalBytes, limit)
	}
	d.usage.addBytes(size, class)
	return nil
}

// writeFile stores body. A file gets its name only once its content is durable.
func (d *disk) writeFile(ctx context.Context, key string, body io.Reader, header putHeader) error {
	contentSize, checksum := header.contentSize, header.checksum
	size := computeFileSize(contentSize)
	if _, exists := d.findFile(key); exists { // Any content that a key has had is valid.
		_, err := io.Copy(io.Discard, body)
		return err
	}
	if err := d.reserveSpace(size, header.class); err != nil {
		return err
	}
	temporaryName := temporaryPrefix + rand.Text()
	err := d.useMemory(ctx, d.writeMemory, size, func(memory []byte) error {
		if _, err := io.ReadFull(body, memory[:contentSize]); err != nil || object.ComputeChecksum(memory[:contentSize]) != checksum {
			return cmp.Or(err, fmt.Errorf("body does not have checksum %x", checksum))
		}
		binary.LittleEndian.PutUint64(memory[size-trailerSize:], uint64(contentSize))
		binary.LittleEndian.PutUint64(memory[size-trailerSize/2:], checksum)
		return d.useFile(temporaryName, func(file vfs.File) error { return errors.Join(file.WriteVectorAt([][]byte{memory}, 0), file.Sync()) })
	})
	if err == nil {
		err = d.directory.Rename(temporaryName, formatFileName(key, header.class))
	}
	if err != nil {
		_ = d.directory.Remove(temporaryName) // Otherwise the next start removes it.
		return errors.Join(err, d.reserveSpace(-size, header.class))
	}
	if _, err := d.directorySyncs.Do(context.WithoutCancel(ctx), struct{}{}); err != nil {
		return errors.Join(err, d.reserveSpace(-size, header.class)) // The next start counts the file, if it has survived.
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usage.addBytes(-d.files[key].size, header.class)
	d.files[key] = fileState{size: size, class: header.class, storedAt: time.Now(), writerServers: header.writerServers}
	return nil
}

// readFile passes the verified content to use, which must not retain it. It drops a corrupt copy.
func (d *disk) readFile(ctx context.Context, key string, use func(content []byte) error) error {
	state, exists := d.findFile(key)
	if !exists {
		return ErrNotFound
	}
	return d.useMemory(ctx, d.readMemory, max(state.size, buffer.Alignment), func(memory []byte) error {
		err := d.useFile(formatFileName(key, state.class), func(file vfs.File) error {
			_, err := file.ReadAt(memory, 0)
			return err
		})
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		trailer := memory[len(memory)-trailerSize:]
		contentSize := binary.LittleEndian.Uint64(trailer)
		if err != nil || contentSize > uint64(len(memory)) || object.ComputeChecksum(memory[:contentSize]) != binary.LittleEndian.Uint64(trailer[trailerSize/2:]) {
			return errors.Join(fmt.Errorf("%w: its copy is corrupt, or was just removed", ErrNotFound), d.removeFile(key, state.class))
		}
		return use(memory[:contentSize])
	})
}

// removeFile needs no sync: a file that returns after a power loss is only uploaded again. The class
// is a parameter because a read can create the file again, empty, after another call has removed its state.
func (d *disk) removeFile(key string, class Class) error {
	d.mutex.Lock()
	state := d.files[key]
	d.usage.addBytes(-state.size, state.class)
	delete(d.files, key)
	d.mutex.Unlock()
	return d.directory.Remove(formatFileName(key, class))
}

// listKeys returns the keys that isSelected accepts, in an order that differs between calls and servers.
func (d *disk) listKeys(isSelected func(fileState) bool) (keys []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, state := range d.files {
		if isSelected(state) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (d *disk) markVerified(key, servers string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state, exists := d.files[key]; exists {
		state.verifiedServers, state.verifiedAt = servers, time.Now()
		d.files[key] = state
	}
}
