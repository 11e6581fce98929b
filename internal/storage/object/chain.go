package object

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// A segment that is saved while it grows is a chain of chunks. A chunk is an ordinary stored object: the next bytes of
// the segment, then an index with the Refs of the earlier chunks, then the size of that index. So every chunk completes a
// chained Ref of all bytes so far, and no further write is needed if its writer fails. Repair and expiry see only the chunks.
//
// The renditions of one part share a write: a chunk has the next bytes of each track, and each track has its own Ref.

const (
	chunkVersion       = 1
	chunkIndexSizeSize = 2
	maxChunkCount      = 64
)

// Tail is what a chained Ref needs, besides its Key and Holders, to name its last chunk. It is zero in any other Ref.
// The Size and Checksum of a chained Ref are those of the joined bytes, and its Revision is the lowest of its chunks.
type Tail struct {
	Checksum       uint64
	Size           int32
	RevisionOffset int32
	Track          uint8
}

// CodeFields implements wire.Message.
func (t *Tail) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &t.Checksum)
	wire.Int(c, &t.Size)
	wire.Int(c, &t.RevisionOffset)
	wire.Int(c, &t.Track)
}

// IsChained reports whether the object consists of chunks.
func (r *Ref) IsChained() bool { return r.Tail.Size != 0 }

// GetLastChunk returns the last chunk of a chained Ref. The inverted nonce keeps the keys of the chunk and of each track apart.
func (r *Ref) GetLastChunk() Ref {
	return Ref{
		Key:  Key{Channel: r.Channel, Revision: r.Revision + int64(r.Tail.RevisionOffset), Nonce: ^r.Nonce ^ uint64(r.Tail.Track)},
		Size: int(r.Tail.Size), Checksum: r.Tail.Checksum, Holders: r.Holders,
	}
}

// Chunk locates some of the bytes of a chained Ref. They are DataSize bytes of Object from Offset.
type Chunk struct {
	Object           Ref
	Offset, DataSize int
}

// NarrowChunk returns the range of one of chunks that holds size bytes from offset of their concatenation, if there is one.
func NarrowChunk(chunks []Chunk, offset, size int) (narrowed Chunk, isFound bool) {
	for _, chunk := range chunks {
		if offset >= 0 && offset+size <= chunk.DataSize {
			return Chunk{Object: chunk.Object, Offset: chunk.Offset + offset, DataSize: size}, true
		}
		offset -= chunk.DataSize
	}
	return narrowed, false
}

// storedChunk is a chunk with the size of each of its tracks.
type storedChunk struct {
	object Ref
	sizes  []int
}

// chunkIndex ends with the chunk that holds it, whose Ref it lacks.
type chunkIndex []storedChunk

func (i *chunkIndex) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]storedChunk)(i), func(chunk *storedChunk, c *wire.Codec) {
		if wire.Slice(c, &chunk.sizes, func(size *int, c *wire.Codec) { wire.Int(c, size) }); chunk != &(*i)[len(*i)-1] {
			chunk.object.CodeFields(c)
		}
	})
}

func (r *Ref) readIndex(lastContent []byte) (index chunkIndex, err error) {
	indexEnd := len(lastContent) - chunkIndexSizeSize
	if indexEnd < 0 || int(binary.LittleEndian.Uint16(lastContent[indexEnd:])) > indexEnd {
		return nil, fmt.Errorf("%w: chunk of %d bytes has no index", wire.ErrMalformed, len(lastContent))
	}
	if err := wire.Decode(lastContent[indexEnd-int(binary.LittleEndian.Uint16(lastContent[indexEnd:])):indexEnd], chunkVersion, &index); err != nil {
		return nil, fmt.Errorf("index of a chunk: %w", err)
	}
	if len(index) == 0 || len(index) > maxChunkCount {
		return nil, fmt.Errorf("%w: index has %d chunks, expected 1 to %d", wire.ErrMalformed, len(index), maxChunkCount)
	}
	index[len(index)-1].object = r.GetLastChunk()
	return index, nil
}

// ListChunks returns the chunks of a chained Ref in order, given the content of its last one. Anyone can write a Ref,
// and a publisher can choose an object's content, so it accepts only chunks that r's Key and Size cover.
func (r *Ref) ListChunks(lastContent []byte) ([]Chunk, error) {
	index, err := r.readIndex(lastContent)
	if err != nil {
		return nil, err
	}
	chunks, totalSize := make([]Chunk, len(index)), 0
	for position, stored := range index {
		chunk := Chunk{Object: stored.object}
		isValid := int(r.Tail.Track) < len(stored.sizes) && !chunk.Object.IsChained() && chunk.Object.Channel == r.Channel && chunk.Object.Revision >= r.Revision
		for track := 0; isValid && track <= int(r.Tail.Track); track++ {
			chunk.Offset, chunk.DataSize = chunk.Offset+chunk.DataSize, stored.sizes[track]
			isValid = chunk.DataSize >= 0 && chunk.DataSize <= chunk.Object.Size-chunk.Offset
		}
		if !isValid || chunk.DataSize == 0 || chunk.DataSize > r.Size {
			return nil, fmt.Errorf("%w: chunk %d does not belong to the object", wire.ErrMalformed, position)
		}
		chunks[position], totalSize = chunk, totalSize+chunk.DataSize
	}
	if totalSize != r.Size {
		return nil, fmt.Errorf("%w: chunks have %d bytes, expected %d", wire.ErrMalformed, totalSize, r.Size)
	}
	return chunks, nil
}

// Chain builds the chained Refs of one or more tracks. The zero value is empty.
type Chain struct {
	chunks chunkIndex
	tracks []chainTrack
}

type chainTrack struct {
	hasher *xxh3.Hasher
	ref    Ref
}

// GetRef returns the Ref of the first track's bytes so far. It is zero for an empty chain.
func (c *Chain) GetRef() Ref { return c.GetTrackRef(0) }

// GetTrackRef is GetRef for any track.
func (c *Chain) GetTrackRef(track int) Ref {
	if track >= len(c.tracks) {
		return Ref{}
	}
	return c.tracks[track].ref
}

// Extend stores data as the next chunk of a single track.
func (c *Chain) Extend(data []byte, write func(content []byte) (Ref, error)) error {
	return c.ExtendTracks(data, []int{len(data)}, write)
}

// ExtendTracks stores data, which is sizes[track] bytes of each track in turn, as the next chunk. A size of 0 ends its
// track for good. The index may be written to the spare capacity of data. An error leaves the chain unchanged.
func (c *Chain) ExtendTracks(data []byte, sizes []int, write func(content []byte) (Ref, error)) error {
	chunks := append(slices.Clip(c.chunks), storedChunk{sizes: sizes})
	content := wire.Append(data, chunkVersion, &chunks)
	stored, err := write(binary.LittleEndian.AppendUint16(content, uint16(len(content)-len(data))))
	if err != nil {
		return err
	}
	c.chunks, chunks[len(chunks)-1].object = chunks, stored
	revision := slices.MinFunc(chunks, func(a, b storedChunk) int { return int(a.object.Revision - b.object.Revision) }).object.Revision
	for track, size := range sizes {
		if track == len(c.tracks) {
			c.tracks = append(c.tracks, chainTrack{hasher: xxh3.New()})
		}
		if t := &c.tracks[track]; size > 0 {
			_, _ = t.hasher.Write(data[:size]) // It cannot fail.
			data, t.ref = data[size:], Ref{
				Key:  Key{Channel: stored.Channel, Revision: revision, Nonce: ^stored.Nonce ^ uint64(track)},
				Size: t.ref.Size + size, Checksum: t.hasher.Sum64(), Holders: stored.Holders,
				Tail: Tail{Checksum: stored.Checksum, Size: int32(stored.Size), RevisionOffset: int32(stored.Revision - revision), Track: uint8(track)},
			}
		}
	}
	return nil
}

// ResumeChain continues the chained Ref of a single track, given its content and that of its last chunk.
func ResumeChain(ref Ref, content, lastContent []byte) (Chain, error) {
	chunks, err := ref.readIndex(lastContent)
	track := chainTrack{hasher: xxh3.New(), ref: ref}
	_, _ = track.hasher.Write(content) // It cannot fail.
	return Chain{chunks: chunks, tracks: []chainTrack{track}}, err
}
