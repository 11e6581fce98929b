package checker

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// No playlist marks a part as a gap. Its supplier, the playlist whose pictures it has, follows from its bytes.

// unknownSupplier stands for a part that was not listed, not read, or wrong.
const unknownSupplier = -1

// variantPart is one part of one rendition.
type variantPart struct {
	*listedPart
	object   *object // Nil unless the supplier is known.
	supplier int
}

// hasVariantParts reports whether the renditions of s were decided part by part.
func (ch *channel) hasVariantParts(s *segment) bool {
	hasSourceParts := ch.listedParts[entryKey{sourceIndex, s.sequence}] != nil || s.upload != nil && s.upload.partCount > 0
	return ch.hasPartJobs && hasSourceParts && !slices.ContainsFunc(s.entries, func(e entry) bool {
		return slices.ContainsFunc(e.workerEvents, func(event workerEvent) bool { return event.isResult && event.partCount == 0 })
	})
}

// checkVariantParts tests the renditions' parts of a settled segment against the uploads of its publisher and its workers.
func (ch *channel) checkVariantParts(s *segment) {
	uploaded := ch.uploadedParts[uploadKey{s.upload.broadcast, s.upload.index}]
	if !s.hasVariantParts || uploaded == nil {
		for index := lowestIndex; index < len(s.entries); index++ {
			if listed := ch.listedParts[entryKey{index, s.sequence}]; listed != nil && s.upload.partCount == 0 {
				ch.reportViolation(entryMismatch, index, s.sequence, listed.parts[0].listedAt, "%d parts were listed, and %s has none", len(listed.parts), s.describeUpload())
			}
		}
		return
	}
	parts := make([][]variantPart, len(s.entries)) // By playlist index.
	for index := lowestIndex; index < len(s.entries); index++ {
		parts[index] = ch.identifyParts(s, index, uploaded)
	}
	for index := lowestIndex; index < len(s.entries); index++ {
		ch.checkPartTimes(s, index, parts[index], uploaded)
		ch.checkPartReasons(s, index, parts[index], uploaded)
		for partIndex, part := range parts[index] {
			if part.supplier == index {
				ch.checkOwnPart(s, index, parts[index], partIndex)
			} else if part.supplier != unknownSupplier {
				ch.checkPartFallback(s, index, parts, partIndex)
				if ch.isPartDropped(s, index, parts[index], partIndex, uploaded) {
					ch.stripe.coverage.DroppedPartCount++
				}
			}
		}
	}
}

// identifyParts returns an element for each part of the source. It reports those that are not that part in some rendition.
func (ch *channel) identifyParts(s *segment, index int, uploaded *uploadedParts) []variantPart {
	parts := slices.Repeat([]variantPart{{supplier: unknownSupplier}}, s.upload.partCount)
	listed := ch.listedParts[entryKey{index, s.sequence}]
	if listed == nil {
		return parts
	}
	if len(listed.parts) > len(parts) || listed.isComplete && len(listed.parts) < len(parts) {
		ch.reportViolation(entryMismatch, index, s.sequence, listed.parts[0].listedAt, "%d parts were listed, and %s has %d", len(listed.parts), s.describeUpload(), len(parts))
		return parts
	}
	for partIndex := range listed.parts {
		part, source := &parts[partIndex], uploaded.parts[partIndex]
		if part.listedPart = &listed.parts[partIndex]; (part.duration - source.Duration).Abs() > durationTolerance {
			ch.reportViolation(entryMismatch, index, s.sequence, part.listedAt, "part %d lasts %v, and the source's %v", partIndex, part.duration, source.Duration)
		}
		o := ch.objects[part.pathHash]
		if o != nil && o.failure != nil {
			ch.checkAvailability(s, index, o, part.listedAt)
		}
		if o == nil || !o.isRead {
			continue
		}
		ch.stripe.coverage.RenditionPartCount++
		claimed := slices.IndexFunc(ch.checker.options.Ladder, func(r history.Rendition) bool { return r.Width == o.claim.Width && r.Height == o.claim.Height })
		switch {
		case o.hash == source.Hash && o.size == source.Size:
			part.object, part.supplier = o, sourceIndex
		case o.claim.SourceHash == source.Hash && claimed >= 0 && claimed < s.countApplicable():
			part.object, part.supplier = o, claimed+1
		default:
			ch.reportViolation(objectWrong, index, s.sequence, o.firstSeenAt, "part %d has %d bytes and hash %x, and claims %dx%d from source %x; expected source %x",
				partIndex, o.size, o.hash, o.claim.Width, o.claim.Height, o.claim.SourceHash, source.Hash)
		}
	}
	return parts
}

// checkPartTimes requires each part within PART-HOLD-BACK of its save, which is all the buffer that a viewer has.
// Parts that were saved together may follow each other in real time, up to the limit of an entry.
func (ch *channel) checkPartTimes(s *segment, index int, parts []variantPart, uploaded *uploadedParts) {
	previousAt := endOfRun - promiseLimit // Unknown.
	if previous := ch.previous; previous != nil && previous.sequence+1 == s.sequence && previous.entries[index].state != history.Unobserved {
		previousAt = previous.entries[index].listedAt
	}
	for partIndex, part := range parts {
		if part.listedPart == nil { // The rules for the segment's entry still apply.
			return
		}
		savedBy := ch.getPartSavedBy(s, uploaded, partIndex)
		fedBy := max(savedBy, ch.getPartSavedBy(s, uploaded, partIndex+1)-part.duration) // An encoder's lookahead needs the next part.
		limit := min(max(fedBy+ch.playlists[index].partHoldBack, previousAt+part.duration), savedBy+promiseLimit)
		limit = ch.checker.faults.getFaults().extendListingLimit(limit)
		if absentAt, _ := part.findLateness(limit); absentAt > 0 {
			ch.reportViolation(partLate, index, s.sequence, absentAt, "the source's part %d was saved by %v; this one was due by %v and not listed at %v", partIndex, savedBy, limit, absentAt)
		}
		previousAt = part.listedAt
	}
}

// getPartSavedBy is segment.getSavedBy for one part of the source.
func (ch *channel) getPartSavedBy(s *segment, uploaded *uploadedParts, partIndex int) time.Duration {
	savedBy := s.getSavedBy()
	if partIndex < len(uploaded.savedBy) {
		savedBy = min(savedBy, uploaded.savedBy[partIndex])
	}
	if source := ch.listedParts[entryKey{sourceIndex, s.sequence}]; source != nil && partIndex < len(source.parts) {
		savedBy = min(savedBy, source.parts[partIndex].listedAt)
	}
	return savedBy
}

// checkPartReasons tests that an entry is published if all its parts are its own, and shed only if none is.
func (ch *channel) checkPartReasons(s *segment, index int, parts []variantPart, uploaded *uploadedParts) {
	e, ownCount, gapCount := &s.entries[index], 0, 0
	for partIndex, part := range parts {
		if part.supplier == index {
			ownCount++
			e.publishedShare += float64(uploaded.parts[partIndex].Duration) / float64(s.upload.duration)
		} else if part.supplier != unknownSupplier {
			gapCount++
		}
	}
	switch {
	case e.state == history.Published && gapCount > 0, (e.state == history.Shed || e.state == history.Input) && ownCount > 0:
		ch.reportViolation(gapReason, index, s.sequence, e.listedAt, "the entry is %v, and has %d parts of its own and %d of a fallback", e.state, ownCount, gapCount)
	case e.state == history.Missed && ownCount == len(parts):
		ch.reportViolation(resultLost, index, s.sequence, e.listedAt, "all %d parts are the rendition's own, but the entry is a gap", ownCount)
	case e.state == history.Missed:
		ch.stripe.coverage.GapPartCount += int64(gapCount)
	}
}

// checkOwnPart tests that a part can be decoded after those before it, and that a worker has sent it.
func (ch *channel) checkOwnPart(s *segment, index int, parts []variantPart, partIndex int) {
	part := parts[partIndex]
	claim := part.object.claim
	if isContinued := claim.FirstIndex < partIndex; claim.FirstIndex > partIndex || isContinued && !parts[partIndex-1].mayPrecede(part) {
		ch.reportViolation(partSpliced, index, s.sequence, part.listedAt,
			"part %d is of an attempt from part %d on, with salt %d, but does not start it or follow one of its parts", partIndex, claim.FirstIndex, claim.Salt)
	}
	isSent := func(e workerEvent) bool { return e.partCount == partIndex+1 && e.hash == part.object.hash }
	if claim.Salt != 0 && !slices.ContainsFunc(s.entries[index].workerEvents, isSent) {
		ch.reportViolation(objectWrong, index, s.sequence, part.listedAt, "part %d has hash %x and salt %d, but no worker has sent it", partIndex, part.object.hash, claim.Salt)
	}
}

// mayPrecede reports whether p can be the part that next's attempt encoded before it.
func (p variantPart) mayPrecede(next variantPart) bool {
	return p.supplier == unknownSupplier ||
		p.supplier == next.supplier && p.object.claim.FirstIndex == next.object.claim.FirstIndex && p.object.claim.Salt == next.object.claim.Salt
}

// checkPartFallback is checkFallbacks for one part. A gap may also keep the rendition that supplied its previous part.
func (ch *channel) checkPartFallback(s *segment, index int, parts [][]variantPart, partIndex int) {
	part, names := parts[index][partIndex], ch.checker.playlistNames
	if part.supplier != sourceIndex {
		if original := parts[part.supplier][partIndex].object; original != nil && original.hash != part.object.hash {
			ch.reportViolation(gapFallback, index, s.sequence, part.listedAt, "part %d has a result of %s that is not listed there", partIndex, names[part.supplier])
		}
		if partIndex > 0 && slices.Contains([]int{part.supplier, unknownSupplier}, parts[index][partIndex-1].supplier) {
			return
		}
	}
	if index > s.countApplicable() && part.supplier == sourceIndex {
		return
	}
	var preferred []int
	for lower := index - 1; lower >= lowestIndex; lower-- {
		preferred = append(preferred, lower)
	}
	for higher := index + 1; higher < len(parts); higher++ {
		preferred = append(preferred, higher)
	}
	for _, other := range preferred {
		if other == part.supplier {
			return
		} else if parts[other][partIndex].supplier == other {
			ch.reportViolation(gapFallback, index, s.sequence, part.listedAt, "part %d has the bytes of %s, expected %s", partIndex, names[part.supplier], names[other])
			return
		}
	}
}

// checkConcatenations tests that a player without parts gets the bytes of the parts, in every playlist.
func (ch *channel) checkConcatenations(s *segment) {
	for index := range s.entries {
		listed, whole := ch.listedParts[entryKey{index, s.sequence}], ch.objects[s.entries[index].pathHash]
		if listed == nil || !listed.isComplete || whole == nil || !whole.isRead {
			continue
		}
		if crc, size, isRead := ch.concatenateParts(listed.parts); isRead && (crc != whole.crc || size != whole.size) {
			ch.reportViolation(partsDiffer, index, s.sequence, whole.firstSeenAt, "the segment has %d bytes and CRC %x, and its parts %d bytes and CRC %x", whole.size, whole.crc, size, crc)
		}
	}
}

func (ch *channel) concatenateParts(parts []listedPart) (crc uint32, size int, isRead bool) {
	for _, part := range parts {
		o := ch.objects[part.pathHash]
		if o == nil || !o.isRead {
			return 0, 0, false
		}
		crc, size = shiftCRC(crc, o.size)^o.crc, size+o.size
	}
	return crc, size, true
}

// shiftCRC returns what a prefix with crc contributes to the CRC-32C of a text with size more bytes. A CRC is linear.
func shiftCRC(crc uint32, size int) uint32 {
	state := ^crc // crc32.Update inverts its input and its output.
	for ; size > 0; size -= len(zeros) {
		state = crc32.Update(state, castagnoli, zeros[:min(size, len(zeros))])
	}
	return ^state
}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	zeros      [32 << 10]byte
)
