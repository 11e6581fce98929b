package object

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// A segment that is saved while it grows is a chain of chunks. A chunk is an ordinary stored object: the next bytes of
// the segment, then the Refs of the earlier chunks, then the size of that list. So every chunk completes a chained Ref
// of all bytes so far, and no further write is needed if its writer fails. Repair and expiry see only the chunks.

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
}

// CodeFields implements wire.Message.
func (t *Tail) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &t.Checksum)
	wire.Int(c, &t.Size)
	wire.Int(c, &t.RevisionOffset)
}

// IsChained reports whether the object consists of chunks.
func (r *Ref) IsChained() bool { return r.Tail.Size != 0 }

// GetLastChunk returns the last chunk of a chained Ref. The inverted nonce keeps the keys of the two apart.
func (r *Ref) GetLastChunk() Ref {
	return Ref{
		Key:  Key{Channel: r.Channel, Revision: r.Revision + int64(r.Tail.RevisionOffset), Nonce: ^r.Nonce},
		Size: int(r.Tail.Size), Checksum: r.Tail.Checksum, Holders: r.Holders,
	}
}

// Chunk locates some of the bytes of a chained Ref. They are the first DataSize bytes of Object.
type Chunk struct {
	Object   Ref
	DataSize int
}

type chunkIndex []Chunk

func (i *chunkIndex) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]Chunk)(i), func(chunk *Chunk, c *wire.Codec) {
		chunk.Object.CodeFields(c)
		wire.Int(c, &chunk.DataSize)
	})
}

// ListChunks returns the chunks of a chained Ref in order, given the content of its last one. Anyone can write a Ref,
// and a publisher can choose an object's content, so it accepts only chunks that r's Key and Size cover.
func (r *Ref) ListChunks(lastContent []byte) ([]Chunk, error) {
	indexEnd := len(lastContent) - chunkIndexSizeSize
	if indexEnd < 0 || int(binary.LittleEndian.Uint16(lastContent[indexEnd:])) > indexEnd {
		return nil, fmt.Errorf("%w: chunk of %d bytes has no index", wire.ErrMalformed, len(lastContent))
	}
	dataSize := indexEnd - int(binary.LittleEndian.Uint16(lastContent[indexEnd:]))
	var chunks chunkIndex
	if err := wire.Decode(lastContent[dataSize:indexEnd], chunkVersion, &chunks); err != nil {
		return nil, fmt.Errorf("index of a chunk: %w", err)
	}
	chunks = append(chunks, Chunk{Object: r.GetLastChunk(), DataSize: dataSize})
	totalSize := 0
	for index, chunk := range chunks {
		if stored := &chunk.Object; stored.IsChained() || stored.Channel != r.Channel || stored.Revision < r.Revision ||
			chunk.DataSize <= 0 || chunk.DataSize > min(stored.Size, r.Size) || index >= maxChunkCount {
			return nil, fmt.Errorf("%w: chunk %d does not belong to the object", wire.ErrMalformed, index)
		}
		totalSize += chunk.DataSize
	}
	if totalSize != r.Size {
		return nil, fmt.Errorf("%w: chunks have %d bytes, expected %d", wire.ErrMalformed, totalSize, r.Size)
	}
	return chunks, nil
}

// Chain builds a chained Ref. The zero value is empty.
type Chain struct {
	chunks chunkIndex
	hasher *xxh3.Hasher
	ref    Ref
}

// GetRef returns the Ref of the bytes so far. It is zero for an empty chain.
func (c *Chain) GetRef() Ref { return c.ref }

// Extend stores data as the next chunk, whose index may be written to the spare capacity of data. An error leaves the chain unchanged.
func (c *Chain) Extend(data []byte, write func(content []byte) (Ref, error)) error {
	content := wire.Append(data, chunkVersion, &c.chunks)
	stored, err := write(binary.LittleEndian.AppendUint16(content, uint16(len(content)-len(data))))
	if err != nil {
		return err
	}
	if c.hasher == nil {
		c.hasher = xxh3.New()
	}
	_, _ = c.hasher.Write(data) // It cannot fail.
	c.chunks = append(c.chunks, Chunk{Object: stored, DataSize: len(data)})
	revision := slices.MinFunc(c.chunks, func(a, b Chunk) int { return int(a.Object.Revision - b.Object.Revision) }).Object.Revision
	c.ref = Ref{
		Key:  Key{Channel: stored.Channel, Revision: revision, Nonce: ^stored.Nonce},
		Size: c.ref.Size + len(data), Checksum: c.hasher.Sum64(), Holders: stored.Holders,
		Tail: Tail{Checksum: stored.Checksum, Size: int32(stored.Size), RevisionOffset: int32(stored.Revision - revision)},
	}
	return nil
}

// ResumeChain continues a chained Ref, given its content and that of its last chunk.
func ResumeChain(ref Ref, content, lastContent []byte) (Chain, error) {
	chunks, err := ref.ListChunks(lastContent)
	chain := Chain{chunks: chunks, hasher: xxh3.New(), ref: ref}
	_, _ = chain.hasher.Write(content) // It cannot fail.
	return chain, err
}
