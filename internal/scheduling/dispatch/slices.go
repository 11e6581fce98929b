package dispatch

import (
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// heldSlices keeps the valid slices of open jobs in memory until the rest arrive. They are not worth
// storing: if this server fails, their workers send them again.
type heldSlices struct {
	jobs      map[job.ID]map[media.Slice]heldSlice
	byteCount int
}

type heldSlice struct {
	content *buffer.Buffer
	author  *workerproto.Identity // As in contribution.
}

// addSlice keeps the first of two results for the same slice.
func (h *heldSlices) addSlice(id job.ID, slice media.Slice, content *buffer.Buffer, author *workerproto.Identity) {
	if h.jobs[id] == nil {
		h.jobs[id] = map[media.Slice]heldSlice{}
	}
	if h.jobs[id][slice].content == nil {
		h.jobs[id][slice] = heldSlice{content: content.Retain(), author: author}
		h.byteCount += len(content.Bytes())
	}
}

// retainSlices returns the given slices of a job, or nil if one is not held.
func (h *heldSlices) retainSlices(id job.ID, slices []media.Slice) (contents []*buffer.Buffer, contributions []contribution) {
	for _, slice := range slices {
		held := h.jobs[id][slice]
		if held.content == nil {
			releaseAll(contents)
			return nil, nil
		}
		contents, contributions = append(contents, held.content.Retain()), append(contributions, contribution{author: held.author, slice: slice})
	}
	return contents, contributions
}

func (h *heldSlices) removeJob(id job.ID) {
	for _, held := range h.jobs[id] {
		h.byteCount -= len(held.content.Bytes())
		held.content.Release()
	}
	delete(h.jobs, id)
}
