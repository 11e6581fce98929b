package replica

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

const copyCount = len(object.Ref{}.Holders)

// WriteRequest describes one object to store.
type WriteRequest struct {
	Channel channel.ID
	// Body is read to its end. The caller bounds the time that this may take.
	Body io.Reader
	// Size is the length of Body, or -1 if unknown.
	Size int
	// Content, if set, is a buffer from Receive or Allocate, and replaces Body and Size. The caller keeps its reference.
	Content *buffer.Buffer
	// Preferred, if not 0, gets the second copy when it is eligible, responsive and far enough from the first.
	// If only its requests have been late, it gets a third one.
	Preferred cluster.ServerID
	// Rendition is a result's ladder index, and 0 for a source. The lowest goes first, at every disk and peer.
	Rendition int
	IsResult  bool
	// SourceRevision, unless 0, becomes the Key.Revision of a result, which is thus hidden and expires with its source.
	SourceRevision int64
	// MinRevision is a committed revision that the caller knows, and that Options.GetRevision may not return yet.
	MinRevision int64
	// Validate, if set, can refuse the body before anything is stored. It must not retain data.
	Validate func(data []byte, checksum uint64) error
}

// Write stores an object under a new key, and returns once it is durable as package redundancy requires. Errors wrap
// ErrTruncated, ErrTooLarge, ErrInvalid or ErrUnavailable; only the last can leave unreferenced
// copies, which expire like any other.
func (r *Replica) Write(ctx context.Context, request WriteRequest) (object.Ref, error) {
	revision := cmp.Or(request.SourceRevision, max(request.MinRevision, r.options.GetRevision()))
	ref := object.Ref{Key: object.Key{Channel: request.Channel, Revision: revision, Nonce: rand.Uint64()}}
	content := request.Content
	if content == nil {
		var err error
		if content, err = r.Receive(request.Body, request.Size); err != nil {
			return object.Ref{}, err
		}
		defer content.Release()
	}
	ref.Size, ref.Checksum = len(content.Bytes()), object.ComputeChecksum(content.Bytes())
	if ref.Size > media.MaxSegmentSize {
		return object.Ref{}, fmt.Errorf("%w: size is %d bytes, expected at most %d", ErrTooLarge, ref.Size, media.MaxSegmentSize)
	}
	if request.Validate != nil {
		if err := request.Validate(content.Bytes(), ref.Checksum); err != nil {
			return object.Ref{}, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	w := replication{ref: ref, content: content, preferred: request.Preferred, level: priority.Level(min(request.Rendition, int(repairLevel)-1))}
	if request.IsResult && request.Rendition == 0 {
		w.class = classLowest
	}
	err := r.replicate(ctx, &w)
	durable := w.listTargets(putDurable)
	if err != nil {
		return object.Ref{}, fmt.Errorf("%w: %d copies are durable, expected %d on different hosts: %w", ErrUnavailable, len(durable), copyCount, err)
	}
	ref.Holders = selectHolders(durable)
	r.pool.AddToCache(ref, content)
	r.correctHolders(&w, ref)
	// A copy on a draining server is about to leave, and no change of the view may follow.
	if measureSpread(slices.DeleteFunc(durable, func(t *target) bool { return !t.IsEligible() })...).GetLevel() < redundancy.Full {
		r.repair.reportLoss(ref)
	}
	return ref, nil
}

// Receive reads a body of the given size, or -1, into the bounded memory, with the errors of Write.
func (r *Replica) Receive(body io.Reader, size int) (*buffer.Buffer, error) {
	return receiveBody(r.pool, body, size)
}

// Allocate returns a buffer of the bounded memory for the caller to fill. Errors wrap ErrUnavailable.
func (r *Replica) Allocate(size int) (*buffer.Buffer, error) {
	content, err := r.pool.Allocate(size, buffer.ForWrite)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return content, nil
}
