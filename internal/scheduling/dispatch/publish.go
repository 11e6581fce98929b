package dispatch

import (
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// storeResult stores the segment that a complete job's slices make, and releases them.
func (d *Dispatcher) storeResult(ctx context.Context, u *upload, complete result) (object.Ref, error) {
	defer releaseAll(complete.slices)
	request := replica.WriteRequest{
		Channel: complete.id.Channel, Rendition: complete.id.Rendition, IsResult: true, SourceRevision: u.grant.Source.Revision, Content: complete.slices[0],
	}
	if len(complete.slices) > 1 || d.options.Results.OpenSource != nil {
		u.joinerOnce.Do(func() { u.joiner, u.joinerErr = d.openJoiner(ctx, u.grant) })
		if u.joinerErr != nil {
			return object.Ref{}, fmt.Errorf("open the source of job %v: %s", complete.id, u.joinerErr.Error()) // Not wrapped: it is no fault of the worker.
		}
		joined, err := d.joinSlices(u.joiner, u.grant.Describe(complete.index), complete.slices)
		if err != nil {
			return object.Ref{}, fmt.Errorf("join the slices of job %v: %w", complete.id, err)
		}
		defer joined.Release()
		request.Content = joined
	}
	return d.options.Objects.Write(ctx, request)
}

// openJoiner usually finds the source in memory, because this server has sent it to the worker.
func (d *Dispatcher) openJoiner(ctx context.Context, grant *workerproto.Grant) (encoder.Joiner, error) {
	if d.options.Results.OpenSource == nil {
		return d.options.Results.Join, nil
	}
	source, err := d.options.Objects.ReadInput(ctx, grant.Source)
	if err != nil {
		return nil, err
	}
	defer source.Release()
	return d.options.Results.OpenSource(grant.Info, source.Bytes())
}

// joinSlices builds the result in the buffer from which it is stored and served.
func (d *Dispatcher) joinSlices(join encoder.Joiner, description encoder.Description, contents []*buffer.Buffer) (*buffer.Buffer, error) {
	var parts [][]byte
	capacity := encoder.JoinMargin
	for _, content := range contents {
		parts, capacity = append(parts, content.Bytes()), capacity+len(content.Bytes())
	}
	content, err := d.options.Objects.Allocate(capacity)
	if err != nil {
		return nil, err
	}
	joined, err := join(content.Bytes(), description, parts)
	if err != nil {
		content.Release()
		return nil, err
	}
	if len(joined) > capacity { // It is on the heap.
		content.Release()
		if content, err = d.options.Objects.Allocate(len(joined)); err != nil {
			return nil, err
		}
	}
	content.Truncate(copy(content.Bytes(), joined)) // The copy is free if the bytes are in place.
	return content, nil
}
