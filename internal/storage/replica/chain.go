package replica

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// joinChunks returns the verified content of a chained ref. Each chunk is read like any other object.
func (r *Replica) joinChunks(ref object.Ref, class streamClass) (*buffer.Buffer, error) {
	last, err := r.readObject(r.ctx, ref.GetLastChunk(), class)
	if err != nil {
		return nil, err
	}
	defer last.Release()
	chunks, err := ref.ListChunks(last.Bytes())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	joined, err := r.pool.Allocate(ref.Size, buffer.ForRead)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	var group errgroup.Group
	rest := joined.Bytes()
	for _, chunk := range chunks[:len(chunks)-1] {
		destination := rest[:chunk.DataSize]
		rest = rest[chunk.DataSize:]
		group.Go(func() error {
			content, err := r.readObject(r.ctx, chunk.Object, class)
			if err == nil {
				copy(destination, content.Bytes()[chunk.Offset:])
				content.Release()
			}
			return err
		})
	}
	copy(rest, last.Bytes()[chunks[len(chunks)-1].Offset:])
	if err = group.Wait(); err == nil && object.ComputeChecksum(joined.Bytes()) != ref.Checksum {
		err = fmt.Errorf("%w: chunks do not have checksum %x", ErrNotFound, ref.Checksum)
	}
	if err != nil {
		joined.Release()
		return nil, err
	}
	return joined, nil
}
