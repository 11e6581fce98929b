// Package spool keeps the files that the archive cannot take on the disks of two hosts, within a quota.
//
// It is apart from the live store, whose log files expire in order: a file that stayed there for
// an outage would keep the live segments around it, and fill the disk.
package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/storage/bytelimit"
	"github.com/pocket-arena/sparecast/internal/storage/scrub"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

const (
	routePath       = "/peer/v1/spool/"
	uploadRoutePath = "/peer/v1/spool-upload/"
	verifyRoutePath = "/peer/v1/spool-verify/"
	drainHeader     = "Sparecast-Drain"
	checksumHeader  = "Sparecast-Checksum"
	serversHeader   = "Sparecast-Servers"
	classHeader     = "Sparecast-Class"
	senderHeader    = "Sparecast-Sender"
	damageHeader    = "Sparecast-Damage"
	// MaxFileSize is the size of the largest file.
	MaxFileSize = 288 << 20
)

// Errors that callers distinguish with errors.Is.
var (
	ErrNotFound = errors.New("file is not in the spool")
	ErrFull     = errors.New("spool is full")
)

// Options configure a Spool.
type Options struct {
	// Directory is closed by Spool.Close.
	Directory vfs.Directory
	GetQuota  func() Quota
	// MaxMemoryBytes bounds the chunks of the files that are being written. A read takes streamChunkSize.
	MaxMemoryBytes int64
	// IsDiskFailing, if set, reports whether the local copies must be replaced elsewhere.
	IsDiskFailing func() bool
	Membership    cluster.Membership
	Client        *http.Client // Reaches the peer routes of every server, this one too.
	Logger        *slog.Logger
}

// Spool is one server's part of the spool, and its client of the others.
type Spool struct {
	options  Options
	disk     *disk
	scrubber *scrub.Scrubber[*localFile]
	uploads  sync.Map // This server's *uploadClaim by key.
}

// Open finds the files in options.Directory.
func Open(options Options) (*Spool, error) {
	if options.MaxMemoryBytes <= 0 {
		return nil, fmt.Errorf("option MaxMemoryBytes is %d, expected a positive value", options.MaxMemoryBytes)
	}
	local, err := openDisk(options)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the spool: %w", err), options.Directory.Close())
	}
	s := &Spool{options: options, disk: local}
	s.scrubber = scrub.New(scrub.Options[*localFile]{
		ListUnits: s.listIntactFiles, VerifyUnit: s.scrubFile, BytesPerSecond: bytelimit.DefaultRepairRate, Interval: timing.Housekeeping,
	})
	local.reportDamage = s.reportDamage
	return s, nil
}

// Close releases the directory.
func (s *Spool) Close() error { return s.options.Directory.Close() }

// GetUsedBytes returns what this server's copies take.
func (s *Spool) GetUsedBytes() int64 {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	return s.disk.usage.totalBytes
}

// GetQuota returns what this server's copies of media may take.
func (s *Spool) GetQuota() int64 { return s.options.GetQuota().Bytes }

// LocalCopy is a file on this server's disk.
type LocalCopy struct {
	Key  string
	Size int64
}

// ListLocalCopies returns the files of which this server has a copy, in random order.
func (s *Spool) ListLocalCopies() (copies []LocalCopy) {
	for _, file := range s.disk.listFiles(func(*localFile) bool { return true }) {
		copies = append(copies, LocalCopy{file.key, file.size})
	}
	return copies
}

// ReadLocal passes a reader of this server's verified copy to use, which must not retain it. It reads the disk in chunks.
func (s *Spool) ReadLocal(ctx context.Context, key string, use func(content *io.SectionReader) error) error {
	return s.disk.streamFile(ctx, key, func(content *io.SectionReader, _ uint64) error { return use(content) })
}

// RemoveLocal removes this server's copy, if it has one.
func (s *Spool) RemoveLocal(key string) error {
	if file, _ := s.disk.findFile(key); file != nil {
		return s.disk.removeFile(file, func() bool { return true })
	}
	return nil
}

// RegisterPeerRoutes registers the routes that other servers call.
func (s *Spool) RegisterPeerRoutes(router httpapi.Router) {
	router.HandleFunc("PUT "+routePath+"{server}/{key...}", s.newHandler(s.servePut))
	router.HandleFunc("GET "+routePath+"{server}/{key...}", s.newHandler(s.serveGet))
	router.HandleFunc("GET "+uploadRoutePath+"{server}/{key...}", s.newHandler(s.serveUploadQuery))
	router.HandleFunc("GET "+verifyRoutePath+"{server}/{key...}", s.newHandler(s.serveVerification))
}

func (s *Spool) newHandler(serve func(w http.ResponseWriter, r *http.Request, key string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Without this check, a reused address could count as two servers.
		if view, _ := s.options.Membership.GetView(); r.PathValue("server") != view.Self.String() {
			httpapi.WriteError(w, http.StatusMisdirectedRequest, fmt.Errorf("server ID is %.16q, expected %s", r.PathValue("server"), view.Self))
			return
		}
		switch err := serve(w, r, r.PathValue("key")); {
		case errors.Is(err, ErrNotFound):
			httpapi.WriteError(w, http.StatusNotFound, err)
		case errors.Is(err, ErrFull):
			httpapi.WriteError(w, http.StatusInsufficientStorage, err)
		case err != nil:
			httpapi.WriteError(w, http.StatusServiceUnavailable, err)
		}
	}
}

// parseSender returns 0 for a server of release 0.4.
func parseSender(r *http.Request) cluster.ServerID {
	id, _ := strconv.ParseUint(r.Header.Get(senderHeader), 16, 32)
	return cluster.ServerID(id)
}

func (s *Spool) servePut(w http.ResponseWriter, r *http.Request, key string) error {
	checksum, err := strconv.ParseUint(r.Header.Get(checksumHeader), 16, 64)
	if err != nil || r.ContentLength < 0 || r.ContentLength > MaxFileSize {
		return cmp.Or(err, fmt.Errorf("size is %d bytes, expected 0 to %d", r.ContentLength, MaxFileSize))
	}
	body := deadlineReader{r.Body, http.NewResponseController(w).SetReadDeadline}
	return s.disk.writeFile(r.Context(), key, body, putHeader{
		contentSize: r.ContentLength, checksum: checksum, class: Class(r.Header.Get(classHeader)),
		writer: parseSender(r), writerServers: r.Header.Get(serversHeader), isForDrain: r.Header.Get(drainHeader) != "",
	})
}

func (s *Spool) serveGet(w http.ResponseWriter, r *http.Request, key string) error {
	switch file, err := s.disk.retainFile(key); {
	case err != nil:
		return err
	case r.Header.Get(damageHeader) != "":
		return s.acceptDamageReport(r.Context(), file)
	case r.Method == http.MethodHead:
		return nil
	}
	return s.ReadLocal(r.Context(), key, func(content *io.SectionReader) error {
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, struct {
			io.Reader
			io.Seeker
		}{deadlineReader{content, http.NewResponseController(w).SetWriteDeadline}, content})
		return nil
	})
}

// deadlineReader extends a connection's deadline with each read, so only a silent peer reaches it.
type deadlineReader struct {
	io.Reader
	setDeadline func(time.Time) error
}

func (r deadlineReader) Read(buffer []byte) (int, error) {
	_ = r.setDeadline(time.Now().Add(timing.Session)) // Fails only without a connection.
	return r.Reader.Read(buffer)
}
