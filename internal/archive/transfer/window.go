package transfer

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// A window has 16 small files, which hides the latency of a request, or 4 large ones, which share a narrow link.
const (
	// WindowSize bounds the sum of the weights of one server's background transfers of one kind.
	WindowSize           = 16 << 20
	minWeight, maxWeight = WindowSize / 16, WindowSize / 4
)

// ComputeWeight returns the part of a window that a file of size bytes takes.
func ComputeWeight(size int64) int64 { return min(max(size, minWeight), maxWeight) }

// Window bounds concurrent transfers.
type Window struct{ weights *semaphore.Weighted }

// NewWindow returns an empty window.
func NewWindow() Window { return Window{semaphore.NewWeighted(WindowSize)} }

// Acquire waits until a file of size bytes fits. It fails only if ctx ends.
func (w Window) Acquire(ctx context.Context, size int64) (release func(), err error) {
	weight := ComputeWeight(size)
	if err := w.weights.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { w.weights.Release(weight) }, nil
}
