package dispatch_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/worker"
)

// The joiner appends the whole source, so its result also exceeds the buffer that it is given.
func TestWholeResultIsPublishedWithTheSourcesContent(t *testing.T) {
	c := startCluster(t, func(options *dispatch.Options) {
		options.Results.OpenSource = func(_ media.SegmentInfo, source []byte) (encoder.Joiner, error) {
			source = bytes.Clone(source)
			return func(buffer []byte, _ encoder.Description, parts [][]byte) ([]byte, error) {
				return append(append(buffer[:0], parts[0]...), source...), nil
			}, nil
		}
	})
	c.startWorker("worker", &testWorker{})
	added := c.addJob(c.servers[0])
	var result job.Result
	c.waitUntil("the job has a result", func() (found bool) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		result, found = c.results[added.ID]
		return found
	})
	source, err := c.servers[2].node.Read(t.Context(), added.Source)
	require.NoError(t, err)
	defer source.Release()
	stored, err := c.servers[2].node.Read(t.Context(), result.Object)
	require.NoError(t, err)
	defer stored.Release()
	require.True(t, bytes.Equal(slices.Concat(synthetic.Generate(describeJob(added), 0), source.Bytes()), stored.Bytes()))
}

func TestOversizedResultIsRefusedWithoutQuarantine(t *testing.T) {
	var hasRefused atomic.Bool
	c := startCluster(t, func(options *dispatch.Options) {
		options.Results.Validate = func(description encoder.Description, result []byte) error {
			if !hasRefused.Swap(true) {
				return fmt.Errorf("%w: %d bytes", encoder.ErrOversized, len(result))
			}
			return synthetic.Validate(description, result)
		}
	})
	first := c.startWorker("first", &testWorker{})
	added := c.addJob(c.servers[0])
	c.waitUntil("the result is refused", func() bool {
		first.mutex.Lock()
		defer first.mutex.Unlock()
		return slices.ContainsFunc(first.uploads, func(upload worker.Upload) bool { return upload.Status == http.StatusRequestEntityTooLarge })
	})
	c.requireResult(added, "first")
	require.Empty(t, c.servers[0].GetStatus().Quarantined)
	require.EqualValues(t, 1, c.servers[0].writeCount.Load())
}
