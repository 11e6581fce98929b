package dispatch_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/worker"
)

const partCount, partSize = 3, 10_000

// partEncoder encodes without delay. alter may change the description from which a result is generated.
type partEncoder struct {
	encoder.Encoder
	alter func(*encoder.PartDescription)
}

func (e partEncoder) EncodeParts(ctx context.Context, request encoder.PartRequest) error {
	return synthetic.PartModel{
		Compute: func(context.Context, int64) error { return nil },
		Generate: func(description encoder.PartDescription) []byte {
			e.alter(&description)
			return synthetic.GeneratePart(description, 0)
		},
	}.EncodeParts(ctx, request)
}

func startStreamCluster(t *testing.T) *testCluster {
	return startCluster(t, func(o *dispatch.Options) { o.Results.OpenPart = synthetic.OpenPart })
}

func (c *testCluster) startStreamWorker(name string, alter func(*encoder.PartDescription)) {
	w := &testWorker{}
	c.startWorker(name, w, func(o *worker.Options) {
		o.NewEncoder = func(encoder.Settings) (encoder.Encoder, error) { return partEncoder{w, alter}, nil }
	})
}

// feedSegment offers a complete segment with the lowest rendition to the first server.
func (c *testCluster) feedSegment() job.Feed {
	feed := c.newFeed()
	c.servers[0].FeedSegment(feed)
	return feed
}

func (c *testCluster) newFeed() job.Feed {
	source := make([]byte, partCount*partSize)
	ref, err := c.servers[0].node.Write(c.t.Context(), replica.WriteRequest{Channel: 1, Body: bytes.NewReader(source), Size: len(source)})
	require.NoError(c.t, err)
	feed := job.Feed{
		SegmentID: job.SegmentID{Channel: 1}, Epoch: 1, Source: ref, Info: sourceInfo, IsComplete: true, Outputs: outputs[:1],
		Parts:     slices.Repeat([]media.Part{{Duration: 500 * time.Millisecond, Size: partSize}}, partCount),
		Deadlines: slices.Repeat([]time.Duration{monotonic.Now() + testTimeout}, partCount),
	}
	feed.Info.Duration, feed.Info.FrameCount = partCount*500*time.Millisecond, partCount*30
	return feed
}

// waitForLastPart returns the offered result that has the segment's last part.
func (c *testCluster) waitForLastPart(epoch int64) (last job.PartResult) {
	c.waitUntil("the last part is offered", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return slices.ContainsFunc(c.partResults, func(result job.PartResult) bool {
			last = result
			return result.Epoch == epoch && result.FirstIndex+len(result.Sizes) == partCount
		})
	})
	return last
}

func TestStreamedPartsAreStoredAndOfferedAgainToANewOwner(t *testing.T) {
	c := startStreamCluster(t)
	c.startStreamWorker("one", func(*encoder.PartDescription) {})
	feed := c.feedSegment()
	result := c.waitForLastPart(feed.Epoch)
	stored, err := c.servers[2].node.Read(t.Context(), result.Object)
	require.NoError(t, err)
	defer stored.Release()
	require.Len(t, stored.Bytes(), len(result.Sizes)*result.Sizes[0])

	result.Epoch, feed.Epoch = 2, 2
	c.servers[0].FeedSegment(feed)
	require.Equal(t, result, c.waitForLastPart(feed.Epoch))
}

func TestStreamedPartsAreOfferedAgainAtTheReleaseOfTheirChannel(t *testing.T) {
	c := startStreamCluster(t)
	c.startStreamWorker("one", func(*encoder.PartDescription) {})
	feed := c.feedSegment()
	result := c.waitForLastPart(feed.Epoch)
	c.mutex.Lock()
	c.partResults = nil
	c.mutex.Unlock()
	c.servers[0].ReleaseChannel(feed.Channel)
	require.Equal(t, result, c.waitForLastPart(feed.Epoch))
}

// The scheduler learns of a part at its next tick, and the worker at once. See journal/bugs/early-part-result-is-dropped.md.
func TestResultThatPrecedesTheSchedulersTickContinuesItsStream(t *testing.T) {
	c := startStreamCluster(t)
	c.startStreamWorker("one", func(*encoder.PartDescription) {})
	for sequence := range int64(5) {
		complete := c.newFeed()
		complete.Sequence, complete.Epoch = sequence, sequence+1
		open := complete
		open.Parts, open.Deadlines, open.IsComplete = open.Parts[:partCount-1], open.Deadlines[:partCount-1], false
		c.servers[0].FeedSegment(open)
		c.waitUntil("the first part is offered", func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return slices.ContainsFunc(c.partResults, func(result job.PartResult) bool { return result.Epoch == open.Epoch })
		})
		c.servers[0].FeedSegment(complete)
		c.servers[0].GetStatus() // Like any event, it applies the posted feed before the tick.
		require.Zero(t, c.waitForLastPart(complete.Epoch).FirstIndex, "another stream has delivered the last part")
	}
}

func TestWorkerThatSendsAnotherPartIsQuarantinedAndPublishesNothing(t *testing.T) {
	c := startStreamCluster(t)
	c.startStreamWorker("wrong", func(description *encoder.PartDescription) { description.Index = 1 })
	c.feedSegment()
	c.waitUntil("the worker is quarantined", func() bool { return len(c.servers[0].GetStatus().Quarantined) == 1 })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Empty(t, c.partResults)
}
