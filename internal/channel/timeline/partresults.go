package timeline

import (
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// Unless the workers cannot stream, the renditions of a segment with parts are decided part by part. One KindVariantPart commits
// a part in every variant, so all advance together. It has a supplier for each rendition: the rendition itself if its
// result came by the part's deadline, or else a fallback. An attempt that has missed a part is closed, because its later
// pictures refer to that one. So a gap lasts to the end of the GOP, unless a new attempt resumes with an IDR picture.
// The segment's entries are committed with its last part, and consist of the same bytes.

// minPartDelay is what the lookahead delays all parts by but a segment's last. A viewer who joins at an earlier one has less buffer.
const minPartDelay = 500 * time.Millisecond

// minSinglePartDuration is the shortest last part that is listed without its predecessor. hls.js takes a segment that lacks
// 0.2 s, plus the lead of its PTS, for buffered. If it learns of such a part while it parses the previous one, it stops loading.
const minSinglePartDuration = 400 * time.Millisecond

// variantParts is the state of a segment whose renditions have parts.
type variantParts struct {
	renditions []renditionParts // By ladder index.
	// extension is job.Selection.PartExtension. The segments of a window have the same, since players read the hold-back once.
	extension time.Duration
	// deadlines has one element for each saved part of the source. It is not stored.
	deadlines []time.Duration
	// newestDueAt is the earliest listing of the newest part. It is not stored.
	newestDueAt time.Duration
}

type renditionParts struct {
	// suppliers holds, for each committed part, the ladder index or SourceIndex whose bytes are listed.
	suppliers []int
	// runs holds the committed results in order, each cut to the parts for which this rendition is its own supplier.
	runs []job.PartResult
	// accepted holds the newest result of each attempt that can still be committed. They share no part, and are not stored.
	accepted []job.PartResult
	// proposed are the parts whose decision is being committed, or has been. It is not stored.
	proposed job.PartMask
}

// partDecision is one rendition in a KindVariantPart record.
type partDecision struct {
	supplier int
	// The other fields are for a result. firstResult is set if it starts a run, and then replaces the others.
	firstResult *job.PartResult
	object      object.Ref
	size        int
}

func codeRun(run *job.PartResult, codec *wire.Codec) {
	wire.Fixed(codec, &run.AttemptID)
	wire.Int(codec, &run.FirstIndex)
	wire.Slice(codec, &run.Sizes, codeInt)
	run.Object.CodeFields(codec)
	wire.Bytes(codec, &run.Pool)
	wire.Bytes(codec, &run.Worker)
}

func codeInt(value *int, codec *wire.Codec) { wire.Int(codec, value) }

func codePartDecisions(decisions *[]partDecision, codec *wire.Codec) {
	rendition := 0
	wire.Slice(codec, decisions, func(d *partDecision, codec *wire.Codec) {
		if wire.Int(codec, &d.supplier); d.supplier == rendition {
			if codeOptional(codec, &d.firstResult, codeRun); d.firstResult == nil {
				d.object.CodeFields(codec)
				wire.Int(codec, &d.size)
			}
		}
		rendition++
	})
}

func (v *variantParts) codeFields(codec *wire.Codec) {
	wire.Int(codec, &v.extension)
	wire.Slice(codec, &v.renditions, func(r *renditionParts, codec *wire.Codec) {
		wire.Slice(codec, &r.suppliers, codeInt)
		wire.Slice(codec, &r.runs, codeRun)
	})
}

// getCount returns the number of committed parts.
func (v *variantParts) getCount() int { return len(v.renditions[0].suppliers) }

// addDeadlines dates the source's new parts. Parts that were saved together are due at 4/3 of real time, so that a
// worker can encode them in turn.
func (v *variantParts) addDeadlines(parts []media.Part, savedAt time.Duration) {
	savedAt += v.extension
	if count := len(v.deadlines); count > 0 { // The encoders can now finish the part that was the newest.
		held := &v.deadlines[count-1]
		*held = min(max(*held, savedAt+job.LookaheadTimeout), *held+job.MaxSourceStall)
	}
	for index := len(v.deadlines); index < len(parts); index++ {
		deadline := savedAt + job.PartResultTimeout
		if index > 0 {
			deadline = max(deadline, v.deadlines[index-1]+getMinDeadlineStep(parts[index]))
		}
		v.deadlines = append(v.deadlines, deadline)
	}
}

// getPartDeadline returns the deadline of a part of the segment at sequence. An encoder holds back the newest part of an open one.
func (c *Channel) getPartDeadline(source *sourceRecord, sequence int64, index int) time.Duration {
	if sequence == c.GetNextSequence() && index == len(source.Parts)-1 {
		return source.variants.deadlines[index] + job.MaxSourceStall
	}
	return source.variants.deadlines[index]
}

// findOpenRun returns the run that has supplied the last committed part, or nil.
func (r *renditionParts) findOpenRun() *job.PartResult {
	if count := len(r.runs); count > 0 && r.runs[count-1].FirstIndex+len(r.runs[count-1].Sizes) == len(r.suppliers) {
		return &r.runs[count-1]
	}
	return nil
}

// canCommit reports whether result continues the listed parts, or starts at one that is not listed.
func (r *renditionParts) canCommit(result job.PartResult) bool {
	run := r.findOpenRun()
	if run == nil || run.AttemptID != result.AttemptID {
		return result.FirstIndex >= len(r.suppliers)
	}
	commonCount := min(len(run.Sizes), len(result.Sizes))
	return run.FirstIndex == result.FirstIndex && slices.Equal(run.Sizes[:commonCount], result.Sizes[:commonCount])
}

// findResult returns the decision for an accepted result of the next part.
func (r *renditionParts) findResult(rendition int) (decision partDecision, isFound bool) {
	for _, result := range r.accepted {
		switch offset := len(r.suppliers) - result.FirstIndex; {
		case offset == 0:
			result.Sizes = result.Sizes[:1:1]
			return partDecision{supplier: rendition, firstResult: &result}, true
		case offset > 0 && offset < len(result.Sizes):
			return partDecision{supplier: rendition, object: result.Object, size: result.Sizes[offset]}, true
		}
	}
	return decision, false
}

// decideNextPart returns nil while a rendition's result can still come. Also in a gap, a new attempt may bring it.
func (v *variantParts) decideNextPart(source *sourceRecord, isOverdue func(rendition int) bool) []partDecision {
	index, decisions := v.getCount(), make([]partDecision, len(v.renditions))
	hasResult := make([]bool, len(v.renditions))
	for rendition := range source.selectedCount {
		decisions[rendition], hasResult[rendition] = v.renditions[rendition].findResult(rendition)
		if !hasResult[rendition] && !isOverdue(rendition) {
			return nil
		}
	}
	for rendition := range decisions {
		// Each change of the fallback costs a preroll, so one that has a result stays.
		if suppliers := v.renditions[rendition].suppliers; !hasResult[rendition] {
			decisions[rendition].supplier = findNearestResult(hasResult[:source.outputCount], rendition)
			if index > 0 && suppliers[index-1] != SourceIndex && hasResult[suppliers[index-1]] {
				decisions[rendition].supplier = suppliers[index-1]
			}
		}
	}
	return decisions
}

// findNearestResult is findFallback for one part. hasResult covers the renditions that apply to the source.
func findNearestResult(hasResult []bool, rendition int) int {
	if rendition >= len(hasResult) {
		return SourceIndex
	}
	for lower := rendition - 1; lower >= 0; lower-- {
		if hasResult[lower] {
			return lower
		}
	}
	return slices.Index(hasResult, true) // Its -1 is SourceIndex.
}

// appendPart never writes to memory that a copy of v shares.
func (v *variantParts) appendPart(decisions []partDecision) {
	v.renditions = slices.Clone(v.renditions)
	for rendition, d := range decisions {
		r := &v.renditions[rendition]
		if d.firstResult != nil {
			r.runs = append(slices.Clip(r.runs), *d.firstResult)
		} else if d.supplier == rendition {
			r.runs = slices.Clone(r.runs)
			run := r.findOpenRun()
			run.Object, run.Sizes = d.object, append(slices.Clip(run.Sizes), d.size)
		}
		r.suppliers = append(slices.Clip(r.suppliers), d.supplier)
		r.accepted = slices.DeleteFunc(slices.Clone(r.accepted), func(result job.PartResult) bool { return !r.canCommit(result) })
	}
}

// findSourceRecord returns the open or complete segment at sequence, or nil.
func (c *Channel) findSourceRecord(sequence int64) *sourceRecord {
	if s := c.findSegment(sequence); s != nil {
		return &s.sourceRecord
	} else if c.open != nil && sequence == c.GetNextSequence() {
		return &c.open.sourceRecord
	}
	return nil
}

// proposeVariantParts commits the parts that are decided, and decides the entries of a segment that has all of them.
func (c *Channel) proposeVariantParts(records []Record, sequence int64, now time.Duration) []Record {
	source := c.findSourceRecord(sequence)
	if source == nil || source.variants == nil {
		return records
	}
	draft := *source.variants
	isComplete, lastIndex := sequence < c.GetNextSequence(), len(source.Parts)-1
	if isComplete { // Its entries' deadline is later by the extension, and appends must stay even.
		draft.newestDueAt += draft.extension
	}
	isBurstStart := isComplete && source.Index == 0 && draft.wereSavedTogether(source.Parts)
	var batch []Record
	for index := draft.getCount(); index < len(source.Parts); index++ {
		if index == lastIndex && source.selectedCount > 0 && !c.hasReached(draft.newestDueAt, now) {
			return records
		}
		decisions := draft.decideNextPart(source, func(rendition int) bool {
			deadline := c.getPartDeadline(source, sequence, index)
			if rendition == 0 && !c.isLowestInGap(sequence, &draft) {
				deadline += job.LowestPartGrace
			}
			return c.hasReached(deadline, now)
		})
		if decisions == nil {
			return records
		}
		draft.appendPart(decisions)
		batch = append(batch, Record{Kind: KindVariantPart, Channel: c.id, Sequence: sequence, partIndex: index, partDecisions: decisions})
		if isComplete && index == lastIndex-1 && source.Parts[lastIndex].Duration < minSinglePartDuration {
			continue
		}
		// Viewers have no buffer at a broadcast's start. So a part waits until the next one can follow in real time, or all are decided.
		if isBurstStart && index < lastIndex && !c.hasReached(draft.deadlines[index+1]-source.Parts[index].Duration, now) &&
			(index < lastIndex-1 || draft.decideNextPart(source, func(int) bool { return false }) == nil) {
			continue
		}
		for rendition := range source.variants.renditions {
			source.variants.renditions[rendition].proposed = job.NewPartMask(0, index+1)
		}
		records, batch = append(records, batch...), nil
	}
	if s := c.findSegment(sequence); s != nil {
		for rendition := range s.entries {
			if e := &s.entries[rendition]; e.state == open {
				e.decision, e.state = draft.renditions[rendition].summarize(source, rendition), decided
			}
		}
	}
	return records
}

// wereSavedTogether reports whether every deadline follows the previous one as closely as addDeadlines allows.
func (v *variantParts) wereSavedTogether(parts []media.Part) bool {
	for index := 1; index < len(parts); index++ {
		if v.deadlines[index]-v.deadlines[index-1] != getMinDeadlineStep(parts[index]) {
			return false
		}
	}
	return true
}

// getMinDeadlineStep returns the least time from the previous part's deadline to that of part.
func getMinDeadlineStep(part media.Part) time.Duration { return part.Duration * 3 / 4 }

// isLowestInGap reports whether the lowest rendition has missed the last maxGracePartCount parts, up to those of the
// segment at sequence. It probably has no worker then, and further waiting would only keep the viewers' buffers low.
func (c *Channel) isLowestInGap(sequence int64, v *variantParts) bool {
	const maxGracePartCount = 3
	suppliers := v.renditions[0].suppliers
	if previous := c.findSourceRecord(sequence - 1); len(suppliers) < maxGracePartCount && previous != nil && previous.variants != nil {
		suppliers = slices.Concat(previous.variants.renditions[0].suppliers, suppliers)
	}
	return len(suppliers) >= maxGracePartCount && !slices.Contains(suppliers[len(suppliers)-maxGracePartCount:], 0)
}

// summarize returns the entry of a complete rendition. It is a gap if any part is one.
func (r *renditionParts) summarize(source *sourceRecord, rendition int) decision {
	switch {
	case rendition >= source.outputCount:
		return decision{gap: GapInput}
	case rendition >= source.selectedCount:
		return decision{gap: GapShed}
	case slices.ContainsFunc(r.suppliers, func(supplier int) bool { return supplier != rendition }):
		return decision{gap: GapDeadline}
	}
	last := r.findOpenRun()
	return decision{object: last.Object, pool: last.Pool, worker: last.Worker}
}

func (c *Channel) applyVariantPart(record *Record) error {
	source := c.findSourceRecord(record.Sequence)
	isValid := source != nil && source.variants != nil && record.partIndex == source.variants.getCount() &&
		record.partIndex < len(source.Parts) && len(record.partDecisions) == len(c.GetLadder())
	for rendition, d := range record.partDecisions {
		isValid = isValid && d.supplier >= SourceIndex && d.supplier < len(record.partDecisions) &&
			(d.supplier == SourceIndex || record.partDecisions[d.supplier].supplier == d.supplier) &&
			(d.supplier != rendition || d.firstResult != nil || source.variants.renditions[rendition].findOpenRun() != nil)
	}
	if !isValid {
		return fmt.Errorf("channel %s: part %d of sequence %d does not continue its variants", c.id, record.partIndex, record.Sequence)
	}
	source.variants.appendPart(record.partDecisions)
	return nil
}

// findOldestRevision is FindOldestRevision for the results. v may be nil.
func (v *variantParts) findOldestRevision(limit int64) int64 {
	for index := 0; v != nil && index < len(v.renditions); index++ {
		for _, result := range slices.Concat(v.renditions[index].runs, v.renditions[index].accepted) {
			limit = min(limit, result.Object.Revision)
		}
	}
	return limit
}
