package audience

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// maxRecordingPlaylistSize exceeds that of the longest recording.
const maxRecordingPlaylistSize = 16 << 20

// FetchRecording reads the source playlist beside multivariantPath, and every segment whose sequence number is a multiple of sampleInterval.
func (a *Audience) FetchRecording(ctx context.Context, multivariantPath string, sampleInterval int) (history.Recording, error) {
	directory := path.Join(path.Dir(multivariantPath), history.SourceName)
	var text []byte
	status := a.fetchFromAnyServer(ctx, directory+"/index.m3u8", func(body io.Reader) (err error) {
		text, err = io.ReadAll(io.LimitReader(body, maxRecordingPlaylistSize))
		return err
	})
	if status != http.StatusOK {
		return history.Recording{}, fmt.Errorf("playlist in %s has status %d", directory, status)
	}
	playlist := parseMediaPlaylist(string(text))
	recording := history.Recording{FirstSequence: playlist.firstSequence}
	for _, listed := range playlist.entries {
		entry := history.RecordedEntry{Duration: listed.duration, IsGap: listed.isGap, IsFetched: !listed.isGap && listed.sequence%int64(sampleInterval) == 0}
		if entry.IsFetched {
			entry.Status = a.fetchFromAnyServer(ctx, path.Join(directory, listed.uri), func(body io.Reader) error {
				var fetched history.ObjectFetch
				err := digestObject(body, &fetched)
				entry.Hash = fetched.Hash
				return err
			})
		}
		recording.Entries = append(recording.Entries, entry)
	}
	return recording, ctx.Err()
}

// fetchFromAnyServer returns the first status below 500, or the last after three timeouts. It needs no probes.
func (a *Audience) fetchFromAnyServer(ctx context.Context, urlPath string, readBody func(io.Reader) error) (status int) {
	deadline := a.options.Clock.Now() + 3*transferTimeout
	for s := a.selectServer(nil); ; s = a.selectAnyServer(s) {
		status = request{transport: a.transfers, server: s, path: urlPath, timeout: transferTimeout, isPinned: true}.send(ctx, readBody)
		if status > 0 && status < http.StatusInternalServerError || a.options.Clock.Now() > deadline || !a.sleep(ctx, retryDelay) {
			return status
		}
	}
}
