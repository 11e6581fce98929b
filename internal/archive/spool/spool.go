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
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

const (
	routePath      = "/peer/v1/spool/"
	checksumHeader = "Sparecast-Checksum"
	serversHeader  = "Sparecast-Servers"
	classHeader    = "Sparecast-Class"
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
	// MaxMemoryBytes bounds the files that are being written, and again those that are being read.
	MaxMemoryBytes int64
	Membership     cluster.Membership
	Client         *http.Client // Reaches the peer routes of every server, this one too.
	Logger         *slog.Logger
}

// Spool is one server's part of the spool, and its client of the others.
type Spool struct {
	options Options
	disk    *disk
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
	return &Spool{options, local}, nil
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

// ListLocalKeys returns the files of which this server has a copy, in random order.
func (s *Spool) ListLocalKeys() []string {
	return s.disk.listKeys(func(fileState) bool { return true })
}

// ReadLocal passes the content of this server's copy to use, which must not retain it.
func (s *Spool) ReadLocal(ctx context.Context, key string, use func(content []byte) error) error {
	return s.disk.readFile(ctx, key, use)
}

// RemoveLocal removes this server's copy.
func (s *Spool) RemoveLocal(key string) error {
	state, _ := s.disk.findFile(key)
	return s.disk.removeFile(key, state.class)
}

// RegisterPeerRoutes registers the routes that other servers call.
func (s *Spool) RegisterPeerRoutes(router httpapi.Router) {
	router.HandleFunc("PUT "+routePath+"{server}/{key...}", s.newHandler(s.servePut))
	router.HandleFunc("GET "+routePath+"{server}/{key...}", s.newHandler(s.serveGet))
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

func (s *Spool) servePut(_ http.ResponseWriter, r *http.Request, key string) error {
	checksum, err := strconv.ParseUint(r.Header.Get(checksumHeader), 16, 64)
	if err != nil || r.ContentLength < 0 || r.ContentLength > MaxFileSize {
		return cmp.Or(err, fmt.Errorf("size is %d bytes, expected 0 to %d", r.ContentLength, MaxFileSize))
	}
	return s.disk.writeFile(r.Context(), key, r.Body, putHeader{r.ContentLength, checksum, Class(r.Header.Get(classHeader)), r.Header.Get(serversHeader)})
}

func (s *Spool) serveGet(w http.ResponseWriter, r *http.Request, key string) error {
	if _, exists := s.disk.findFile(key); !exists {
		return ErrNotFound
	} else if r.Method == http.MethodHead {
		return nil
	}
	return s.disk.streamFile(r.Context(), key, func(content *io.SectionReader) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(computeTimeout(int(content.Size())))) // Fails only without a connection.
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, content)
	})
}
