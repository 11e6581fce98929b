package audience

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	transferTimeout = 10 * time.Second
	// reloadTimeout exceeds the three target durations after which a server answers a blocked request.
	reloadTimeout   = 15 * time.Second
	retryDelay      = 200 * time.Millisecond
	maxPlaylistSize = 1 << 20
)

// fetchText returns the body of a playlist response.
func fetchText(ctx context.Context, r request) (text []byte, status int) {
	status = r.send(ctx, func(body io.Reader) error {
		buffer := bytes.NewBuffer(make([]byte, 0, 2048))
		_, err := buffer.ReadFrom(io.LimitReader(body, maxPlaylistSize))
		text = buffer.Bytes()
		return err
	})
	return text, status
}

func getPlaylistDirectory(channel, rendition string) string {
	return "/hls/" + channel + "/" + rendition + "/"
}

// fetchPlaylist requests the media playlist that event describes, and records the response.
func (a *Audience) fetchPlaylist(ctx context.Context, r request, event history.PlaylistResponse) (mediaPlaylist, int) {
	fileName := "index.m3u8"
	if event.IsFilled {
		fileName = "filled.m3u8"
	}
	r.path = getPlaylistDirectory(event.Channel, event.Rendition) + r.window + fileName
	event.IsVariant = r.window != "" && event.Rendition == history.SourceName
	if event.IsBlocking {
		r.path += "?_HLS_msn=" + strconv.FormatInt(event.BlockingSequence, 10)
	} else {
		event.BlockingPartCount = 0
	}
	if event.BlockingPartCount > 0 {
		r.path += "&_HLS_part=" + strconv.Itoa(event.BlockingPartCount-1)
	}
	event.Server, event.Start = r.server.url, a.options.Clock.Now()
	event.Body, event.Status = fetchText(ctx, r)
	event.End = a.options.Clock.Now()
	a.options.Recorder.Record(event)
	if event.Status != http.StatusOK {
		return mediaPlaylist{}, event.Status
	}
	return parseMediaPlaylist(string(event.Body)), event.Status
}

// fetchObject downloads a segment from first, and from other servers until one answers with a
// status below 500 or transferTimeout has passed. It records each attempt and returns the last.
func (a *Audience) fetchObject(ctx context.Context, channel, path string, first *server) history.ObjectFetch {
	clock := a.options.Clock
	deadline := clock.Now() + transferTimeout
	for s, delay := first, time.Duration(0); ; s, delay = a.selectServer(s), retryDelay {
		event := history.ObjectFetch{Channel: channel, Path: path, Server: s.url, Start: clock.Now()}
		r := request{transport: a.transfers, server: s, path: path, timeout: transferTimeout}
		event.Status = r.send(ctx, func(body io.Reader) error { return digestObject(body, &event) })
		event.End = clock.Now()
		a.options.Recorder.Record(event)
		if (event.Status > 0 && event.Status < 500) || event.End > deadline || !a.sleep(ctx, delay) {
			return event
		}
	}
}

// digester hashes a body of any size in constant memory.
type digester struct {
	hasher xxh3.Hasher
	buffer [128 << 10]byte
}

var digesters = sync.Pool{New: func() any { return new(digester) }}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// digestObject sets the Hash, CRC, Size and Claim of event.
func digestObject(body io.Reader, event *history.ObjectFetch) error {
	d := digesters.Get().(*digester)
	defer digesters.Put(d)
	d.hasher.Reset()
	header := make([]byte, 0, claimSize)
	for {
		count, err := body.Read(d.buffer[:])
		header = append(header, d.buffer[:min(count, claimSize-len(header))]...)
		_, _ = d.hasher.Write(d.buffer[:count]) // It cannot fail.
		event.Size, event.CRC = event.Size+count, crc32.Update(event.CRC, castagnoli, d.buffer[:count])
		if err == io.EOF {
			event.Hash, event.Claim = d.hasher.Sum64(), parseClaim(header)
			return nil
		} else if err != nil {
			return err
		}
	}
}

const saltOffset, claimSize = 32, 40

// parseClaim reads the header of a synthetic result, independently of the encoder's own validator.
func parseClaim(header []byte) history.Claim {
	if len(header) < claimSize || string(header[:6]) != "SPSY\x01\x00" {
		return history.Claim{}
	}
	return history.Claim{
		SourceHash: binary.LittleEndian.Uint64(header[8:]),
		Width:      int(binary.LittleEndian.Uint32(header[16:])),
		Height:     int(binary.LittleEndian.Uint32(header[20:])),
		Salt:       binary.LittleEndian.Uint64(header[saltOffset:]),
		FirstIndex: int(header[6]),
	}
}
