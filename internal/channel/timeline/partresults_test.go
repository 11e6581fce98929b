package timeline

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

const resultPartSize = 100

func newOwnerWithPartJobs(t *testing.T) *owner {
	o := newOwner(t)
	o.obstacle = job.NoObstacle
	o.openStream("a", channel.LatencyLow)
	return o
}

// offerParts delivers the parts from firstIndex to endIndex of the attempt that starts at firstIndex.
func (o *owner) offerParts(sequence int64, rendition, firstIndex, endIndex int) error {
	result := job.PartResult{
		ID: job.ID{Channel: 1, Sequence: sequence, Rendition: rendition}, AttemptID: uint64(firstIndex), FirstIndex: firstIndex,
		Sizes: slices.Repeat([]int{resultPartSize}, endIndex-firstIndex), Object: o.newRef(uint64(1000 + 10*rendition + firstIndex)),
	}
	result.Object.Size = resultPartSize * len(result.Sizes)
	return o.AcceptPartResult(result)
}

// describePiece names the attempt or the source whose bytes a piece has, and its range.
func describePiece(piece Piece) string {
	supplier, partSize := "source", testPart.Size
	if checksum := piece.Object.Checksum; checksum >= 1000 {
		supplier, partSize = fmt.Sprintf("r%d@%d", checksum%1000/10, checksum%10), resultPartSize
	}
	text := fmt.Sprintf("%s[%d:%d]", supplier, piece.Offset/partSize, (piece.Offset+piece.Size)/partSize)
	if piece.JoinSize > 0 {
		return "preroll+" + text
	}
	return text
}

func (o *owner) describeEntry(sequence int64, rendition int) string {
	entry := o.follower.GetListedEntry(sequence, rendition)
	words := []string{entry.Gap.String()}
	if entry.Pieces == nil {
		entry.Pieces = []Piece{{Object: *entry.Object, Size: entry.Object.Size}}
	}
	for _, piece := range entry.Pieces {
		words = append(words, describePiece(piece))
	}
	return strings.TrimSpace(strings.Join(words, " "))
}

func (o *owner) requireVariantsAt(expected PartPosition) {
	for rendition := SourceIndex; rendition < len(o.settings.Ladder); rendition++ {
		require.Equal(o.t, expected, o.GetPartPlaylist(rendition, o.windowID).GetNextPart(), "rendition %d", rendition)
	}
}

func TestVariantsAdvanceTogetherAtTheLastResultOrTheDeadline(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 2)
	require.Empty(t, o.GetJobs(0))
	for rendition := range 2 {
		o.advance(commitInterval)
		o.requireVariantsAt(PartPosition{})
		require.NoError(t, o.offerParts(0, rendition, 0, 8))
	}
	o.advance(commitInterval)
	o.requireVariantsAt(PartPosition{Index: 7})
	o.advance(minPartDelay - 3*commitInterval)
	o.requireVariantsAt(PartPosition{Sequence: 1})
	require.Equal(t, "ok ok shed>360p30 shed>360p30", o.summarize(0))
	require.Equal(t, "shed r1@0[0:8]", o.describeEntry(0, 3))
	require.True(t, o.IsReady(MultivariantIndex, ViewFilled))

	o.save(o.newPartSource("a", 1, 1), 3)
	feed, _ := o.GetFeed(1)
	require.Equal(t, []any{3, false, []time.Duration{o.now + job.PartResultTimeout}}, []any{len(feed.Outputs), feed.IsComplete, feed.Deadlines})
	require.Equal(t, PartPosition{Sequence: 1, Index: 1}, o.GetPartPlaylist(SourceIndex, 0).GetNextPart(), "the source's own playlist does not wait")
	require.NoError(t, o.offerParts(1, 0, 0, 1))
	o.advance(job.PartResultTimeout + job.MaxSourceStall - commitInterval) // The encoders hold back the newest part.
	o.requireVariantsAt(PartPosition{Sequence: 1})
	o.advance(commitInterval)
	o.requireVariantsAt(PartPosition{Sequence: 1, Index: 1})
	require.Contains(t, string(RenderParts(o.GetPartPlaylist(2, o.windowID), ViewFilled)),
		"#EXT-X-RENDITION-REPORT:URI=\"../source/b2-filled.m3u8\",LAST-MSN=1,LAST-PART=0\n")

	o.save(o.newPartSource("a", 1, 8), 1)
	require.ErrorIs(t, o.offerParts(1, 1, 0, 8), job.ErrClosed, "its pictures refer to a part that is a gap")
	require.NoError(t, o.offerParts(1, 0, 0, 8))
	o.advance(job.PartResultTimeout - commitInterval)
	o.requireVariantsAt(PartPosition{Sequence: 1, Index: 1}) // A new attempt may still bring the other renditions.
	o.advance(media.TargetDuration)
	o.requireVariantsAt(PartPosition{Sequence: 2})
	require.Equal(t, "ok deadline>160p30 deadline>160p30 shed>160p30", o.summarize(1), "the first part has decided on the jobs")
}

func TestWholeFirstSegmentListsNoPartThatItsSuccessorCannotFollowInRealTime(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 1)
	feed, _ := o.GetFeed(0)
	require.NoError(t, o.offerParts(0, 0, 0, 2))
	for index := range 2 {
		for o.now+commitInterval < feed.Deadlines[index+1]-testPart.Duration {
			o.advance(commitInterval)
			o.requireVariantsAt(PartPosition{Index: index})
		}
		o.advance(commitInterval)
		o.requireVariantsAt(PartPosition{Index: index + 1})
	}
	require.NoError(t, o.offerParts(0, 0, 0, 8))
	o.advance(commitInterval)
	o.requireVariantsAt(PartPosition{Sequence: 1})
}

func TestGapLastsToTheEndOfTheGOPUnlessAnAttemptResumes(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 4)
	for _, attempt := range []struct{ rendition, firstIndex, endIndex int }{
		{rendition: 0, endIndex: 6}, {rendition: 1, endIndex: 3}, {rendition: 1, firstIndex: 3, endIndex: 6},
		{rendition: 2, endIndex: 2}, {rendition: 3, endIndex: 1}, {rendition: 3, firstIndex: 4, endIndex: 6},
	} {
		require.NoError(t, o.offerParts(0, attempt.rendition, attempt.firstIndex, attempt.endIndex))
	}
	o.advance(testTiming.ResultTimeout)
	for rendition, expected := range []string{
		"deadline r0@0[0:6] preroll+source[6:8]",
		"deadline r1@0[0:3] r1@3[0:3] preroll+source[6:8]",
		"deadline r2@0[0:2] preroll+r1@0[2:3] r1@3[0:3] preroll+source[6:8]",
		"deadline r3@0[0:1] preroll+r2@0[1:2] preroll+r1@0[2:3] r1@3[0:1] r3@4[0:2] preroll+source[6:8]",
	} {
		require.Equal(t, expected, o.describeEntry(0, rendition))
	}
}

func TestPeakBitrateCountsThePartsOfEveryAttempt(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 2)
	require.NoError(t, o.offerParts(0, 0, 0, 8))
	require.NoError(t, o.offerParts(0, 1, 0, 6))
	require.NoError(t, o.offerParts(0, 1, 6, 8))
	o.advance(testTiming.ResultTimeout)
	require.Equal(t, "r1@0[0:6] r1@6[0:2]", o.describeEntry(0, 1))
	const bitrate = 8 * resultPartSize * 8 / 4 // 8 parts in 4 s.
	require.Equal(t, []int{bitrate, bitrate}, o.follower.broadcast.peakBitrates[1:3])
}

func TestPartGoesToTheFirstAttemptThatOffersIt(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 1)
	require.NoError(t, o.offerParts(0, 0, 3, 5))
	require.ErrorIs(t, o.offerParts(0, 0, 4, 8), job.ErrClosed)
	require.ErrorIs(t, o.offerParts(0, 0, 1, 8), job.ErrClosed)
	require.Equal(t, job.NewPartMask(1, 5), o.ListTakenParts(0)[0], "the last attempt keeps the parts before the first one's")
	require.NoError(t, o.offerParts(0, 0, 3, 8))
	require.NoError(t, o.offerParts(0, 0, 0, 1))
	o.advance(minPartDelay)
	require.Equal(t, "r0@0[0:1] r0@1[0:2] r0@3[0:5]", o.describeEntry(0, 0))
}

func TestObstacleGivesASegmentWholeJobs(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	for index, step := range []struct{ selected, expected job.StreamObstacle }{
		{selected: job.ObstacleSlowWorkers, expected: job.ObstacleSlowWorkers},
		{selected: job.NoObstacle, expected: job.NoObstacle},
		{selected: job.ObstacleSlowWorkers, expected: job.NoObstacle}, // Its viewers have only the buffer for parts.
		{selected: job.ObstacleOldWorkers, expected: job.ObstacleOldWorkers},
	} {
		if o.obstacle = step.selected; index > 0 {
			o.save(o.newPartSource("a", int64(index), 1), 4)
		}
		receipt, err := o.upload(o.newPartSource("a", int64(index), 8), 4)
		require.NoError(t, err)
		require.Equal(t, step.expected, receipt.Obstacle, "segment %d", index)
		_, hasFeed := o.GetFeed(int64(index))
		require.Equal(t, []bool{step.expected == job.NoObstacle, step.expected != job.NoObstacle}, []bool{hasFeed, len(o.GetJobs(int64(index))) > 0})
		o.advance(media.TargetDuration)
	}
}

func TestWholeJobHasTheRankOfItsSelection(t *testing.T) {
	o, rank := newOwnerWithPartJobs(t), job.Rank{Priority: 2, Viewers: 30}
	_, records, err := o.ProposeSource(o.newSource("a", 0), o.now, func([]media.Output, bool) job.Selection { return job.Selection{Count: 1, Rank: rank} })
	require.NoError(t, err)
	o.commit(records)
	require.Equal(t, rank, o.GetJobs(0)[0].Rank)
}

func TestRenditionWithALowFrameRateGivesSegmentsWholeJobs(t *testing.T) {
	for frameRate, expected := range map[float64]job.StreamObstacle{5: job.ObstacleLowFrameRate, 10: job.NoObstacle} {
		o := newOwnerWithPartJobs(t)
		settings := *o.settings
		settings.Ladder = slices.Clone(settings.Ladder)
		settings.Ladder[0].FrameRate = frameRate
		o.settings, o.follower.settings = &settings, &settings
		for index := range int64(2) {
			if index > 0 {
				o.save(o.newPartSource("a", index, 1), 4)
			}
			receipt, err := o.upload(o.newPartSource("a", index, 8), 4)
			require.NoError(t, err)
			require.Equal(t, []any{expected, expected != job.NoObstacle}, []any{receipt.Obstacle, len(o.GetJobs(index)) > 0}, "%v fps", frameRate)
			o.advance(media.TargetDuration)
		}
	}
}

func TestWindowKeepsThePartExtensionOfItsFirstSegment(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	for index, extension := range []time.Duration{time.Second, 0} {
		_, records, err := o.ProposeSource(o.newPartSource("a", int64(index), 8), o.now, func([]media.Output, bool) job.Selection {
			return job.Selection{Count: 1, PartExtension: extension}
		})
		require.NoError(t, err)
		o.commit(records)
		feed, _ := o.GetFeed(int64(index))
		require.Equal(t, o.now+job.PartResultTimeout+time.Second, feed.Deadlines[0])
		require.Equal(t, PartHoldBack+time.Second, o.follower.GetPartPlaylist(0, o.windowID).GetHoldBack())
		o.advance(media.TargetDuration)
	}
}

func TestLowestRenditionAndALateSourceExtendAPartsDeadline(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 1)
	require.NoError(t, o.offerParts(0, 0, 0, 8))
	o.save(o.newPartSource("a", 1, 1), 1)
	o.advance(2 * time.Second)
	o.save(o.newPartSource("a", 1, 2), 1)
	o.advance(job.LookaheadTimeout + job.LowestPartGrace - commitInterval)
	o.requireVariantsAt(PartPosition{Sequence: 1})
	o.advance(commitInterval)
	o.requireVariantsAt(PartPosition{Sequence: 1, Index: 1})

	o.save(o.newPartSource("a", 1, 8), 1)
	o.advance(2 * media.TargetDuration)
	o.save(o.newPartSource("a", 2, 2), 1)
	o.advance(job.PartResultTimeout)
	o.requireVariantsAt(PartPosition{Sequence: 2, Index: 1}) // A lasting gap gets no further time.
}

func TestInvalidPartResultsAreRefused(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 2)
	for _, err := range []error{o.offerParts(0, 2, 0, 1), o.offerParts(1, 0, 0, 1), o.offerParts(0, 0, 0, 9), o.offerParts(0, 0, -1, 1), o.offerParts(0, 0, 1, 1), o.deliver(0, 0)} {
		require.ErrorIs(t, err, job.ErrClosed)
	}
}

var listedLinePattern = regexp.MustCompile(`(?m)^(#EXT-X-PART:.*|\.\./segments/.*)$`)

// Attempts start, stall and resume at random, publishers reconnect inside segments, and owners are replaced.
func TestPromisesHoldForAnyPartResults(t *testing.T) {
	for seed := range uint64(30) {
		o, random := newOwnerWithPartJobs(t), rand.New(rand.NewPCG(seed, 1))
		broadcast, index, partCount := "a", int64(0), 7
		pieces, lines, savedAt := map[string]string{}, map[int][]string{}, map[PartPosition]time.Duration{}
		for range 120 {
			if index > 0 && random.IntN(40) == 0 {
				broadcast, index, partCount = broadcast+"a", 0, 7
				o.openStream(broadcast, channel.LatencyLow)
				o.advanceAndSeal(silenceTimeout)
			}
			partCount++
			receipt, err := o.upload(o.newPartSource(broadcast, index, partCount), 1+random.IntN(4))
			if err != nil {
				require.ErrorIs(t, err, ErrSealing)
				o.advanceAndSeal(commitInterval)
				receipt, err = o.upload(o.newPartSource(broadcast, index, partCount), 4)
				require.NoError(t, err)
			}
			savedAt[PartPosition{receipt.Sequence, partCount - 1}] = o.now
			if partCount == 8 {
				index, partCount = index+1, 0
			}
			if random.IntN(15) == 0 {
				successor := NewChannel(o.settings, 1)
				require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, o.follower), wire.LatestVersion, successor))
				require.Empty(t, successor.Recover(o.now, true, func(int64) (time.Duration, bool) { return o.now, true }))
				o.Channel = successor
			}
			for _, feed := range o.ListFeeds() {
				for rendition := range feed.Outputs {
					for _, firstIndex := range []int{0, random.IntN(len(feed.Parts))} {
						if random.IntN(5) < 3 {
							_ = o.offerParts(feed.Sequence, rendition, firstIndex, len(feed.Parts)) // It may be closed.
						}
					}
				}
			}
			o.advanceAndSeal(testPart.Duration)

			next := o.GetPartPlaylist(0, o.windowID).GetNextPart()
			o.requireVariantsAt(next)
			for position, at := range savedAt {
				if position.Sequence > next.Sequence || position.Sequence == next.Sequence && position.Index >= next.Index {
					require.Less(t, o.now-at, testTiming.ResultTimeout, "seed %d: part %v is not listed", seed, position)
				}
			}
			for rendition := range o.settings.Ladder {
				text := RenderParts(o.GetPartPlaylist(rendition, o.windowID), ViewGaps)
				require.Equal(t, string(text), string(RenderParts(o.follower.GetPartPlaylist(rendition, o.windowID), ViewGaps)))
				listed := listedLinePattern.FindAllString(string(text), -1)
				if previous := lines[rendition]; len(previous) > 0 {
					require.Contains(t, listed, previous[len(previous)-1], "seed %d: the playlist has gone backward", seed)
				}
				lines[rendition] = listed
				requireStableParts(t, o.Channel, rendition, pieces)
			}
		}
	}
}

// requireStableParts compares each part with its earlier description in pieces, and each segment with its parts.
func requireStableParts(t *testing.T, c *Channel, rendition int, pieces map[string]string) {
	p := c.GetPartPlaylist(rendition, c.windowID)
	for sequence := c.firstSequence; sequence <= p.GetPosition().NextSequence; sequence++ {
		size := 0
		var previous Piece
		for index := range p.ListParts(sequence) {
			piece, err := c.FindPart(rendition, PartPosition{sequence, index})
			require.NoError(t, err)
			key := fmt.Sprint(rendition, sequence, index)
			if pieces[key] == "" {
				pieces[key] = describePiece(piece)
			}
			require.Equal(t, pieces[key], describePiece(piece))
			isContinued := piece.Object == previous.Object && piece.Offset == previous.Offset+previous.Size
			require.True(t, isContinued != (piece.Offset == 0 || piece.JoinSize > 0), "a part needs its predecessor, an IDR picture or a preroll")
			size, previous = size+piece.Size, piece
		}
		if sequence < p.GetPosition().NextSequence {
			entry := c.GetListedEntry(sequence, rendition)
			if entry.Pieces == nil {
				size -= entry.Object.Size
			}
			for _, piece := range entry.Pieces {
				size -= piece.Size
			}
			require.Zero(t, size, "the segment is not its parts")
		}
	}
}

// The sizes are those of journal/parts.md, with references as in a cluster that has run for a year.
func TestPartsAddLittleToTheLog(t *testing.T) {
	measureSizes := func(mode channel.LatencyMode, hasPartJobs bool) (logSize, snapshotSize int) {
		o := newOwner(t)
		if o.revision = 1 << 30; hasPartJobs {
			o.obstacle = job.NoObstacle
		}
		o.openStream("rtmp-abcdefghijklmnopqrstuvwxyz", mode)
		o.onRecord = func(record *Record) { logSize += len(wire.Append(nil, wire.LatestVersion, record)) - 1 }
		completeRef := func(ref *object.Ref) {
			if ref.Holders = [2]cluster.ServerID{1 << 31, 1 << 31}; mode == channel.LatencyLow {
				ref.Tail = object.Tail{Size: 400_000, RevisionOffset: 100}
			}
		}
		for index := range int64(12) {
			logSize = 0
			for partCount := 1; partCount <= 8; partCount++ {
				source := o.newPartSource("rtmp-abcdefghijklmnopqrstuvwxyz", index, partCount)
				if completeRef(&source.Object); partCount == 8 || index > 0 && mode == channel.LatencyLow {
					o.save(source, 4)
				}
				for rendition := range 4 {
					result := job.PartResult{ID: job.ID{Channel: 1, Sequence: index, Rendition: rendition}, Sizes: slices.Repeat([]int{100_000}, partCount), Object: o.newRef(1), Pool: "runners", Worker: "runner-1234"}
					result.Object.Size = 100_000 * partCount
					if completeRef(&result.Object); hasPartJobs && (index > 0 || partCount == 8) {
						require.NoError(t, o.AcceptPartResult(result))
					} else if partCount == 8 {
						result.Object.Tail = object.Tail{}
						require.NoError(t, o.AcceptResult(job.Result{ID: result.ID, Object: result.Object, Pool: result.Pool, Worker: result.Worker}, o.now))
					}
				}
				o.advance(testPart.Duration)
			}
		}
		return logSize, len(wire.Append(nil, wire.LatestVersion, o.Channel))
	}
	standardLog, standardSnapshot := measureSizes(channel.LatencyStandard, false)
	for hasPartJobs, maxFactor := range map[bool]int{false: 3, true: 8} {
		logSize, snapshotSize := measureSizes(channel.LatencyLow, hasPartJobs)
		t.Logf("renditions with parts %t: %d bytes per segment and %d per snapshot; standard mode has %d and %d", hasPartJobs, logSize, snapshotSize, standardLog, standardSnapshot)
		require.Less(t, logSize, maxFactor*standardLog)
		require.Less(t, snapshotSize, 3*standardSnapshot)
	}
}

// See journal/bugs/hlsjs-stops-before-a-short-part.md.
func TestShortLastPartIsListedWithItsPredecessor(t *testing.T) {
	for _, test := range []struct {
		lastDuration time.Duration
		hasResults   bool
		expected     []int // Each number of listed parts, from the save of the last part on.
	}{
		{lastDuration: 200 * time.Millisecond, hasResults: true, expected: []int{6, 8}},
		{lastDuration: 350 * time.Millisecond, expected: []int{6, 8}},
		{lastDuration: minSinglePartDuration, hasResults: true, expected: []int{6, 7, 8}},
	} {
		o := newOwnerWithPartJobs(t)
		o.save(o.newPartSource("a", 0, 8), 1)
		require.NoError(t, o.offerParts(0, 0, 0, 8))
		for partCount := 1; partCount < 8; partCount++ {
			o.advance(testPart.Duration)
			if o.save(o.newPartSource("a", 1, partCount), 1); partCount > 1 {
				require.NoError(t, o.offerParts(1, 0, 0, partCount-1))
			}
		}
		o.advance(test.lastDuration)
		source := o.newPartSource("a", 1, 8)
		source.Parts[7].Duration = test.lastDuration
		source.Info.Duration = media.SumParts(source.Parts).Duration
		o.save(source, 1)
		if test.hasResults {
			require.NoError(t, o.offerParts(1, 0, 0, 8))
		}
		var counts []int
		for end := o.now + PartHoldBack - test.lastDuration; o.now < end; o.advance(commitInterval) {
			counts = append(counts, len(o.follower.GetPartPlaylist(0, o.windowID).ListParts(1)))
		}
		require.Equal(t, test.expected, slices.Compact(counts), "%+v", test)
		o.requireVariantsAt(PartPosition{Sequence: 2})
	}
}

func TestHandoverKeepsThePartsDeadlines(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 1)
	require.NoError(t, o.offerParts(0, 0, 0, 8))
	o.save(o.newPartSource("a", 1, 2), 1)
	savedAt := o.now
	o.advance(time.Second)
	o.Recover(o.now, false, func(int64) (time.Duration, bool) { return savedAt, true })
	o.advance(job.PartResultTimeout + job.LowestPartGrace - time.Second)
	o.requireVariantsAt(PartPosition{Sequence: 1, Index: 1})
}

func TestSourceVariantHasNoPartsWhileTheyWaitForAWholeSegment(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.obstacle = job.ObstacleSlowWorkers
	for index := range int64(2) {
		o.save(o.newPartSource("a", index, 8), 4)
		o.advance(media.TargetDuration - time.Duration(index)*3500*time.Millisecond)
	}
	o.obstacle = job.NoObstacle
	o.save(o.newPartSource("a", 2, 1), 4)
	require.False(t, o.GetPartPlaylist(SourceIndex, o.windowID).HasParts())
	o.advance(6 * time.Second)
	require.True(t, o.GetPartPlaylist(SourceIndex, o.windowID).HasParts())
}

func TestViewersOfPartsDoNotStallAtASegmentWithWholeJobs(t *testing.T) {
	knownbug.ExpectFailure(t, "nothing was listed within the hold-back", func(t *testing.T) {
		o := newOwnerWithPartJobs(t)
		o.save(o.newPartSource("a", 0, 8), 1)
		require.NoError(t, o.offerParts(0, 0, 0, 8))
		o.advance(minPartDelay + commitInterval)
		o.requireVariantsAt(PartPosition{Sequence: 1})
		o.obstacle = job.ObstacleOldWorkers
		for partCount := 1; time.Duration(partCount-1)*testPart.Duration < PartHoldBack; partCount++ {
			o.save(o.newPartSource("a", 1, partCount), 1)
			o.advance(testPart.Duration)
		}
		require.NotEqual(t, PartPosition{Sequence: 1}, o.GetPartPlaylist(0, o.windowID).GetNextPart(), "nothing was listed within the hold-back")
	})
}

func TestWindowKeepsAPartHoldBackAfterItsLastPart(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	o.save(o.newPartSource("a", 0, 8), 4)
	for index := range int64(20) {
		o.advance(media.TargetDuration)
		whole := o.newPartSource("a", index+1, 8)
		whole.Parts = nil
		o.save(whole, 4)
	}
	restored := NewChannel(o.settings, 1)
	require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, o.Channel), wire.LatestVersion, restored))
	text := string(restored.RenderMedia(0, ViewFilled))
	require.Contains(t, text, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=12.000\n#EXT-X-MEDIA-SEQUENCE:")
	require.NotContains(t, text, "SEQUENCE:0\n#EXT-X-DISCONTINUITY-SEQUENCE")
}

func TestDependentSegmentHasPartsAndAPrerollForItsJobsAndFallbacks(t *testing.T) {
	o := newOwnerWithPartJobs(t)
	first := o.newPartSource("a", 0, 8)
	first.Info.EndsInGOP, first.Info.Keyframes[0] = true, 60
	o.save(first, 1)
	o.advance(2 * media.TargetDuration)
	require.True(t, o.GetPartPlaylist(0, o.windowID).HasParts())

	saveDependent := func(partCount int) {
		source := o.newPartSource("a", 1, partCount)
		source.Info.Dependent = true
		o.save(source, 1)
		o.advance(2 * media.TargetDuration)
	}
	saveDependent(2)
	feed, _ := o.GetFeed(1)
	require.Equal(t, []any{[]object.Ref{first.Object}, 180}, []any{feed.Preroll, feed.PrerollFrameCount})
	piece, err := o.FindPart(0, PartPosition{Sequence: 1})
	require.NoError(t, err)
	require.Equal(t, []any{"preroll+source[0:1]", feed.Preroll}, []any{describePiece(piece), piece.Preroll})
	require.Contains(t, string(RenderParts(o.GetPartPlaylist(0, o.windowID), ViewFilled)), `-1.0.ts",INDEPENDENT=YES`)
	require.Contains(t, string(RenderParts(o.GetPartPlaylist(SourceIndex, o.windowID), ViewFilled)), "-1.0.ts\"\n")

	saveDependent(8)
	require.Equal(t, "deadline preroll+source[0:8]", o.describeEntry(1, 0))
	require.Equal(t, feed.Preroll, o.follower.GetListedEntry(1, 0).Pieces[0].Preroll)
}
