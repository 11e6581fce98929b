package origin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// partBackend has one object for each nonce, and one segment whose parts are pieces.
type partBackend struct {
	*backend
	contents [][]byte
	pieces   []timeline.Piece
}

func (b *partBackend) FindPart(_ context.Context, query shard.PartQuery) (timeline.Piece, error) {
	return b.pieces[query.Index], nil
}

func (b *partBackend) Read(_ context.Context, ref object.Ref) (*buffer.Buffer, error) {
	return buffer.Wrap(b.contents[ref.Nonce]), nil
}

// addEncoding cuts 2 s of video into parts, and returns a piece for each.
func (b *partBackend) addEncoding(t *testing.T, size string) (pieces []timeline.Piece) {
	var segment segmenter.Segment
	cutter, err := segmenter.New(segmenter.Options{OnPart: func(segmenter.Segment) {}, OnSegment: func(cut segmenter.Segment) error {
		segment = cut
		return nil
	}})
	require.NoError(t, err)
	input := mpegtstest.ReadFrames(t, mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:d=2:s="+size+" -c:v libx264 -threads 1 -preset ultrafast -g 60 -f mpegts -"))
	for _, frame := range input.Video {
		require.NoError(t, cutter.WriteVideo(frame))
	}
	require.NoError(t, cutter.Flush())
	ref := object.Ref{Key: object.Key{Channel: 1, Nonce: uint64(len(b.contents))}, Size: len(segment.Data)}
	b.contents = append(b.contents, segment.Data)
	for index, part := range segment.Parts {
		pieces = append(pieces, timeline.Piece{Object: ref, Offset: media.SumParts(segment.Parts[:index]).Size, Size: part.Size})
	}
	return pieces
}

func (b *partBackend) startOrigin(t *testing.T) (fetchPath func(path string, expectedStatus int) []byte) {
	o, err := New(Options{
		Ladder: media.NewDefaultLadder(), MaxConnections: 1, MaxRequests: 1, MaxSegmentBytes: 1, MaxHeapBytes: 1 << 30,
		Registry: b, Playlists: b, Objects: b, Pacer: admission.NewPacer(1), Membership: b,
	})
	require.NoError(t, err)
	mux := http.NewServeMux()
	o.RegisterRoutes(mux)
	return func(path string, expectedStatus int) []byte {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/hls/live/"+path, nil))
		require.Equal(t, expectedStatus, response.Code, path)
		return response.Body.Bytes()
	}
}

func TestSegmentWithAGapInsideAGOPIsItsPartsAndDecodes(t *testing.T) {
	b := &partBackend{backend: &backend{view: cluster.View{HasQuorum: true}}}
	own, fallback := b.addEncoding(t, "320x180"), b.addEncoding(t, "160x90")
	fallback[2].JoinSize = fallback[2].Size
	b.pieces = slices.Concat(own[:2], fallback[2:])
	fetchPath := b.startOrigin(t)
	var parts [][]byte
	for index := range b.pieces {
		parts = append(parts, fetchPath(fmt.Sprintf("360p30/b5-0.%d.ts", index), http.StatusOK))
	}
	formatPath := func(offset, size, joinSize int) string {
		return fmt.Sprintf("segments/pieces.%s.0.%d.0.%s.%d.%d.%d.ts", own[0].Object.AppendToken(nil), own[0].Size+own[1].Size, fallback[0].Object.AppendToken(nil), offset, size, joinSize)
	}
	offset, size := fallback[2].Offset, fallback[2].Size+fallback[3].Size
	segment := fetchPath(formatPath(offset, size, fallback[2].Size), http.StatusOK)
	require.Equal(t, bytes.Join(parts, nil), segment)
	mpegtstest.RequireContinuousCounters(t, parts...)
	joined, err := mpegts.Demux(parts[2])
	require.NoError(t, err)
	require.True(t, joined.Video[0].IsKeyframe)
	require.Equal(t, 60+30, mpegtstest.CountDecodedFrames(t, segment), "the frames, and the preroll of the third part")

	for _, path := range []string{formatPath(offset, size+1, 0), formatPath(offset, size, size+1), formatPath(offset, 0, 0), formatPath(-1, 1, 0), formatPath(offset+1, 100, 100)} {
		fetchPath(path, http.StatusNotFound)
	}
}

// A rendition with half the source's frame rate omits the only frame of some parts.
func TestFallbackThatStartsAtAPartWithoutVideoDecodes(t *testing.T) {
	b := &partBackend{backend: &backend{view: cluster.View{HasQuorum: true}}}
	parts := b.addEncoding(t, "160x90")
	fetchPath, encoding := b.startOrigin(t), b.contents[0]
	stream, err := mpegts.Demux(encoding)
	require.NoError(t, err)
	emptyPart := mpegts.Mux(nil, mpegts.Stream{Layout: stream.Layout, Audio: stream.Audio[:1]})
	for _, offset := range []int{parts[2].Offset, 0} {
		// The run has two empty parts at offset, and the fallback starts at the second.
		b.contents[0] = slices.Concat(encoding[:offset], emptyPart, emptyPart, encoding[offset:])
		piece := timeline.Piece{Object: parts[0].Object, Offset: offset + len(emptyPart), Size: len(emptyPart), JoinSize: len(emptyPart)}
		piece.Object.Size = len(b.contents[0])
		b.pieces = []timeline.Piece{piece}
		path := fmt.Sprintf("segments/pieces.%s.%d.%d.%d.ts", piece.Object.AppendToken(nil), piece.Offset, piece.Object.Size-piece.Offset, piece.JoinSize)
		segment := fetchPath(path, http.StatusOK)
		require.Equal(t, slices.Concat(fetchPath("360p30/b5-0.0.ts", http.StatusOK), encoding[offset:]), segment)
		require.Equal(t, 60, mpegtstest.CountDecodedFrames(t, segment))
		joined, err := mpegts.Demux(segment)
		require.NoError(t, err)
		rest, err := mpegts.Demux(encoding[offset:])
		require.NoError(t, err)
		require.Equal(t, 1+len(rest.Audio), len(joined.Audio), "audio frames")
		require.True(t, slices.IsSortedFunc(joined.Video, func(a, b media.Sample) int { return cmp.Compare(a.DTS, b.DTS) }))
	}
}

func TestFallbackInADependentSegmentDecodesWithEarlierSegments(t *testing.T) {
	b := &partBackend{backend: &backend{view: cluster.View{HasQuorum: true}}}
	parts := b.addEncoding(t, "160x90")
	var refs []object.Ref // Two segments of two parts each.
	for _, content := range [][]byte{b.contents[0][:parts[2].Offset], b.contents[0][parts[2].Offset:]} {
		refs = append(refs, object.Ref{Key: object.Key{Channel: 1, Nonce: uint64(len(b.contents))}, Size: len(content)})
		b.contents = append(b.contents, content)
	}
	fetchPath := b.startOrigin(t)
	for index, part := range parts[2:] {
		offset := part.Offset - parts[2].Offset
		b.pieces = append(b.pieces, timeline.Piece{Object: refs[1], Offset: offset, Size: part.Size, JoinSize: part.Size, Preroll: refs[:1]})
		joined := fetchPath(fmt.Sprintf("360p30/b5-0.%d.ts", index), http.StatusOK)
		require.Equal(t, 45+15*index, mpegtstest.CountDecodedFrames(t, joined))
		path := fmt.Sprintf("segments/pieces.%s~%s.%d.%d.", refs[0].AppendToken(nil), refs[1].AppendToken(nil), offset, part.Size)
		require.Equal(t, joined, fetchPath(fmt.Sprint(path, part.Size, ".ts"), http.StatusOK))
		fetchPath(path+"0.ts", http.StatusNotFound)
	}
	refs[0].Channel = 2
	fetchPath(fmt.Sprintf("segments/pieces.%s~%s.0.%d.%[3]d.ts", refs[0].AppendToken(nil), refs[1].AppendToken(nil), parts[2].Size), http.StatusNotFound)
}

func TestFallbackInsideAGOPShowsNoEarlierPicture(t *testing.T) {
	b := &partBackend{}
	piece := b.addEncoding(t, "160x90")[2]
	knownbug.ExpectFailure(t, "the decoder outputs 45 pictures", func(t *testing.T) {
		piece.JoinSize = piece.Size
		part, err := appendPiece(nil, b.contents, piece)
		require.NoError(t, err)
		count := mpegtstest.CountDecodedFrames(t, part)
		require.Equal(t, 15, count, "the decoder outputs %d pictures", count)
	})
}
