package origin

import (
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
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
)

// Archive has the recordings and clips.
type Archive interface {
	// OpenFile takes the path below the channel's directory. omitsAudio leaves the audio-only variant out of a multivariant playlist.
	OpenFile(ctx context.Context, target channel.Channel, path string, omitsAudio bool) (ArchivedFile, error)
	// CheckAccess returns the error that OpenFile would return for every file of a recording or clip.
	CheckAccess(ctx context.Context, target channel.Channel, id string) error
}

// ArchivedFile has one of Playlist, Content and LiveName.
type ArchivedFile struct {
	Playlist []byte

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
	file, err := o.archive.OpenFile(r.Context(), target, path, omitsAudio)
	if err == nil && file.LiveName != "" {
		response, _ := parseSegmentName(file.LiveName, target.ID) // The owner has written it.
		response.tag = file.Tag
		if err = o.sendMedia(w, r, response); !errors.Is(err, errNotFound) {
			return err
		}
		file, err = file.OpenExpired()
	}
	if err != nil {
		return err
	} else if file.Content == nil {
		o.writePlaylist(w, file.Playlist, playlistRule)
		return nil
	}
	defer file.Content.Close()
	if err := o.options.Pacer.Wait(r.Context(), int(min(file.Size, media.MaxSegmentSize))); err != nil {
		return err
	}
	w.Header()["Cache-Control"], w.Header()["Access-Control-Expose-Headers"] = immutableRule, exposedHeaders
	file.Send(w, r)
	o.segmentCount.Inc()
	o.segmentBytes.Add(float64(file.Size))
	return nil
}

// Send answers with Content, or with the range of it that r asks for. It holds no memory, so a slow client may take long.
func (f *ArchivedFile) Send(w http.ResponseWriter, r *http.Request) {
	const minTransferRate = 64 << 10 // Bytes per second.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(segmentWriteTimeout + time.Duration(f.Size/minTransferRate)*time.Second))
	w.Header().Set("Content-Type", f.ContentType)
	w.Header().Set("Etag", `"`+f.Tag+`"`)
	http.ServeContent(&errorRewriter{ResponseWriter: w}, r, "", time.Time{}, f.Content)
}

// ReadSegment returns what a viewer gets for the last path element of a segment's URI. isFound is false if that is 404.
func (o *Origin) ReadSegment(ctx context.Context, id channel.ID, name string) (content *buffer.Buffer, isFound bool, err error) {
	switch response, isValid := parseSegmentName(name, id); {
	case !isValid:
		return nil, false, fmt.Errorf("channel %s has no segment %.80q", id, name)
	case response.pieces != nil:
		content, err = o.joinPieces(ctx, response.pieces)
	default:
		content, err = o.readSegment(ctx, response.refs, response.needsIDR)
	}
	if errors.Is(err, errNotFound) {
		return nil, false, nil
	}
	return content, err == nil, err
}
