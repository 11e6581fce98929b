package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
)

// maxUnpacedPlaylistSize is the size above which a playlist waits for the link like a segment.
const maxUnpacedPlaylistSize = 64 << 10

// Archive has the recordings and clips.
type Archive interface {
	// OpenFile takes the path below the channel's directory. omitsAudio leaves the audio-only variant out of a multivariant playlist.
	OpenFile(ctx context.Context, target channel.Channel, path string, omitsAudio bool) (ArchivedFile, error)
	// CheckAccess returns the error that OpenFile would return for every file of a recording or clip.
	CheckAccess(ctx context.Context, target channel.Channel, id string) error
}

// ArchivedFile has one of Playlist, Generator, Content and LiveName.
type ArchivedFile struct {
	Playlist []byte // Only for one of a few hundred bytes.
	// Generator makes a playlist, or a segment if Tag is set.
	Generator *Generator

	Content     io.ReadSeekCloser
	Size        int64
	ContentType string
	Tag         string // Also for LiveName.

	// LiveName names a segment of the live store. OpenExpired replaces it once that has expired.
	LiveName    string
	OpenExpired func() (ArchivedFile, error)
}

// NewNotFoundError returns an error of Archive that is answered with 404.
func NewNotFoundError(message string) error { return fmt.Errorf("%w: %s", errNotFound, message) }

// SetArchive must precede the first request. The archive reads through the origin, so it is built later.
func (o *Origin) SetArchive(archive Archive) { o.archive = archive }

// isArchiveRequest reports whether r is for a file of a recording or a clip.
func isArchiveRequest(r *http.Request) bool {
	return strings.HasPrefix(r.PathValue("recording"), hls.RecordingPrefix) || strings.HasPrefix(r.PathValue("rendition"), hls.RecordingPrefix)
}

func (o *Origin) serveArchive(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
	path := strings.TrimPrefix(r.URL.Path, "/hls/"+target.Name+"/")
	if o.archive == nil || path != hls.RewindFileName && !strings.HasPrefix(path, hls.RecordingPrefix) {
		return fmt.Errorf("%w: channel %q has no file %.120q", errNotFound, target.Name, path)
	}
	omitsAudio, playlistRule := false, shortLivedRule
	if (path == hls.RewindFileName || strings.HasSuffix(path, "/"+hls.MultivariantFileName)) && isForChromium(r, timeline.ViewFilled) {
		omitsAudio, playlistRule = true, privateRule
	}
	// The reads that find a file take as much memory as its download.
	download, ctx := o.newDownload(w, r)
	defer download.end()
	if err := download.reserveMemory(o.archiveTransfers, DownloadBytes); err != nil {
		return err
	}
	file, err := o.archive.OpenFile(ctx, target, path, omitsAudio)
	if err == nil && file.LiveName != "" {
		download.releaseMemory()
		response, _ := parseSegmentName(file.LiveName, target.ID) // The owner has written it.
		response.tag = file.Tag
		if err = o.sendMedia(w, r, response); !errors.Is(err, errNotFound) {
			return err
		} else if err = download.reserveMemory(o.archiveTransfers, DownloadBytes); err == nil {
			file, err = file.OpenExpired()
		}
	}
	if err == nil && file.Generator != nil {
		err = o.generateFile(ctx, download, &file)
	}
	if err != nil {
		return err
	} else if file.Content == nil {
		o.writePlaylist(download, file.Playlist, playlistRule)
		return nil
	}
	defer file.Content.Close()
	if err := download.waitToStart(file.Size); err != nil {
		return err
	}
	w.Header()["Cache-Control"], w.Header()["Access-Control-Expose-Headers"] = immutableRule, exposedHeaders
	file.Send(download, r)
	o.segmentCount.Inc()
	o.segmentBytes.Add(float64(file.Size))
	return nil
}

// generateFile sets the Playlist or the Content of a file with a Generator.
func (o *Origin) generateFile(ctx context.Context, download *download, file *ArchivedFile) error {
	data, err := download.holdGenerated(ctx, o.archiveTransfers, o.paceGenerator(*file.Generator, true))
	if err != nil {
		return err
	} else if file.Tag != "" {
		file.Content, file.Size = memoryFile{bytes.NewReader(data)}, int64(len(data))
		return nil
	}
	if file.Playlist = data; len(data) > maxUnpacedPlaylistSize {
		return download.waitToStart(int64(len(data)))
	}
	return nil
}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Close() error { return nil }

// Send answers with Content, or with the range of it that r asks for. A slow client may take long.
func (f *ArchivedFile) Send(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(segmentWriteTimeout + time.Duration(f.Size/minTransferRate)*time.Second))
	w.Header().Set("Content-Type", f.ContentType)
	w.Header().Set("Etag", `"`+f.Tag+`"`)
	http.ServeContent(&errorRewriter{ResponseWriter: w}, r, "", time.Time{}, f.Content)
}
