package archive

import (
	"container/heap"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// maxParallelUploads bounds a queue's uploads of small segments.
const maxParallelUploads = 256

// uploadQueues keeps evidence from waiting for recordings, whose uploads a slow archive delays.
type uploadQueues struct {
	recordings, evidence *uploadQueue
}

// uploadQueue starts uploads in the order in which their segments expire, whatever their channel.
type uploadQueue struct {
	maxBytes int64 // Of the sources in progress.
	added    chan struct{}

	mutex   sync.Mutex
	waiting uploadHeap
}

func newUploadQueue(maxBytes int64) *uploadQueue {
	return &uploadQueue{maxBytes: maxBytes, added: make(chan struct{}, 1)}
}

func (q *uploadQueue) addUploads(uploads []*upload) {
	if len(uploads) == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, u := range uploads {
		heap.Push(&q.waiting, u)
	}
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// takeOldest returns nil if no upload waits.
func (q *uploadQueue) takeOldest() *upload {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		return nil
	}
	return heap.Pop(&q.waiting).(*upload)
}

// runUploads returns when ctx has ended, and with it the uploads in progress.
func (q *uploadQueue) runUploads(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for budget := semaphore.NewWeighted(q.maxBytes); ctx.Err() == nil; {
		u := q.takeOldest()
		if u == nil {
			select {
			case <-q.added:
			case <-ctx.Done():
			}
			continue
		}
		if weight := min(max(int64(u.segment.SourceSize), q.maxBytes/maxParallelUploads), q.maxBytes); budget.Acquire(ctx, weight) == nil {
			group.Go(func() {
				defer budget.Release(weight)
				u.recorder.attemptUpload(u)
			})
		}
	}
}

type uploadHeap []*upload

func (h uploadHeap) Len() int           { return len(h) }
func (h uploadHeap) Less(i, j int) bool { return h[i].segment.Revision < h[j].segment.Revision }
func (h uploadHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *uploadHeap) Push(value any)    { *h = append(*h, value.(*upload)) }

func (h *uploadHeap) Pop() any {
	last := len(*h) - 1
	u := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return u
}
