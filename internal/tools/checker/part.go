package checker

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// durationTolerance covers the rounding of a segment's part durations to microseconds.
const durationTolerance = 100 * time.Microsecond

// entryKey names one segment in one playlist of a channel.
type entryKey struct {
	playlistIndex int
	sequence      int64
}

// listedParts holds the parts of one entry, from all responses.
type listedParts struct {
	parts      []listedPart
	isComplete bool // A response has listed them with the segment's EXTINF.
	// dateHash and discontinuitySequence are those of the segment, as they were listed with its first part.
	dateHash              uint64
	discontinuitySequence int64
}

type listedPart struct {
	listing
	uriHash, pathHash uint64
	duration          time.Duration
}

// uploadKey names a source segment as its publisher does.
type uploadKey struct {
	broadcast string
	index     int64
}

// uploadedParts combines the attempts of a segment that had parts.
type uploadedParts struct {
	parts []history.UploadedPart
	// uploadedAt has the end of each part's first attempt, and prefixes the segment as each open attempt had it.
	uploadedAt  []time.Duration
	firstStarts []time.Duration // Of each part's first attempt.
	// savedBy has the end of each part's first acknowledgement.
	savedBy  []time.Duration
	prefixes []*upload
	// savedCount parts were acknowledged under sequence by an open attempt.
	savedCount int
	sequence   int64
	latestEnd  time.Duration
}

// partPosition orders parts. The zero value precedes all.
type partPosition struct {
	sequence int64
	count    int // Of the segment's parts.
}

func (p partPosition) isBefore(other partPosition) bool {
	return p.sequence < other.sequence || p.sequence == other.sequence && p.count < other.count
}

func (ch *channel) addPartUpload(attempt *history.Upload) {
	key := uploadKey{attempt.Broadcast, attempt.Index}
	u := ch.uploadedParts[key]
	if u == nil {
		u = new(uploadedParts)
		ch.uploadedParts[key] = u
	}
	uploadedAt := attempt.BodyEnd
	if uploadedAt == 0 {
		uploadedAt = attempt.End
	}
	for len(u.parts) < len(attempt.Parts) {
		u.parts, u.uploadedAt = append(u.parts, attempt.Parts[len(u.parts)]), append(u.uploadedAt, uploadedAt)
		u.firstStarts = append(u.firstStarts, attempt.Start)
	}
	for attempt.IsAcknowledged() && len(u.savedBy) < len(attempt.Parts) {
		u.savedBy = append(u.savedBy, attempt.End)
	}
	if u.latestEnd = max(u.latestEnd, attempt.End); !attempt.IsOpen {
		return
	}
	if !slices.ContainsFunc(u.prefixes, func(prefix *upload) bool { return prefix.hash == attempt.Hash }) {
		u.prefixes = append(u.prefixes, newUpload(attempt, attempt.Start))
	}
	if !attempt.IsAcknowledged() {
		return
	}
	if u.savedCount > 0 && u.sequence != attempt.Sequence {
		ch.reportViolation(retryMismatch, sourceIndex, u.sequence, attempt.End,
			"%s saved parts of %s/%d under sequence %d, and earlier ones under %d", attempt.Server, key.broadcast, key.index, attempt.Sequence, u.sequence)
	}
	u.savedCount, u.sequence = max(u.savedCount, len(attempt.Parts)), attempt.Sequence
	ch.playlists[sourceIndex].savedPart.advance(partPosition{u.sequence, len(attempt.Parts)}, attempt.End)
}

// findSealedUpload returns the open attempt whose parts the server has completed as s, or nil.
func (ch *channel) findSealedUpload(s *segment, matches func(*upload) bool) (sealed *upload) {
	source := &s.entries[sourceIndex]
	for _, u := range ch.uploadedParts {
		for _, prefix := range u.prefixes {
			if (u.savedCount == 0 || u.sequence == s.sequence) && (prefix.duration-source.duration).Abs() <= durationTolerance && matches(prefix) &&
				(sealed == nil || prefix.firstStart > sealed.firstStart) {
				sealed = prefix
			}
		}
	}
	if sealed != nil {
		sealed.uploadedAt, sealed.latestEnd = source.listedAt, source.listedAt // Only its parts have a time limit.
		ch.uploads = append(ch.uploads, sealed)
	}
	return sealed
}

// newestPart is the highest position that is known to be committed, and the earliest evidence of it.
type newestPart struct {
	partPosition
	knownAt time.Duration
}

func (n *newestPart) advance(position partPosition, at time.Duration) {
	if n.isBefore(position) || position == n.partPosition && at < n.knownAt {
		*n = newestPart{position, at}
	}
}

// addSourceVariant checks a response with IsVariant. It may be behind the source's own playlist, but has the same entries.
func (ch *channel) addSourceVariant(response *history.PlaylistResponse) {
	ch.stripe.coverage.PlaylistCount++
	parsed := &ch.stripe.parsed
	if response.Status != 200 {
		return
	} else if err := parsed.parse(response.Body, response.IsFilled); err != nil {
		ch.reportViolation(playlistSyntax, sourceIndex, ch.playlists[sourceIndex].nextSequence, response.End, "response of %s: %v", response.Server, err)
		return
	}
	for offset := range parsed.entries {
		ch.addEntry(sourceIndex, parsed.firstSequence+int64(offset), &parsed.entries[offset], response)
	}
	ch.addParts(sourceIndex, parsed, response)
}

// addParts checks the parts of a response, before advancePlaylist.
func (ch *channel) addParts(index int, parsed *parsedPlaylist, response *history.PlaylistResponse) {
	ch.hasPartJobs = ch.hasPartJobs || index != sourceIndex && len(parsed.parts) > 0
	for offset := range parsed.entries {
		ch.addSegmentParts(entryKey{index, parsed.firstSequence + int64(offset)}, parsed, &parsed.entries[offset], response)
	}
	ch.addSegmentParts(entryKey{index, parsed.getNextSequence()}, parsed, &parsed.open, response)

	p, position := &ch.playlists[index], partPosition{parsed.getNextSequence(), len(parsed.getParts(&parsed.open))}
	newest := &p.listedPart
	if response.IsVariant {
		newest = &p.variantPart
	}
	if parsed.partTarget > 0 { // A playlist that has lost its parts has a longer hold-back.
		p.partHoldBack = max(p.partHoldBack, parsed.partHoldBack)
		p.minPartHoldBack = min(cmp.Or(p.minPartHoldBack, parsed.partHoldBack), parsed.partHoldBack)
	}
	isStale := func(position partPosition, newest *newestPart) bool {
		if response.IsCached || !position.isBefore(newest.partPosition) || newest.count == 0 && !response.IsVariant || newest.knownAt >= response.Start {
			return false
		}
		ch.reportViolation(playlistStale, index, newest.sequence, response.End,
			"%s answered a request from %v with fewer than the %d parts that were listed by %v", response.Server, response.Start, newest.count, newest.knownAt)
		return true
	}
	maxSaved := position
	if index == sourceIndex && response.IsFilled && !response.IsVariant { // It omits the newest part of an open segment, and no more.
		if !isStale(position, &p.filledPart) {
			p.filledPart.advance(position, response.End)
		}
		maxSaved.count++
	}
	if !isStale(maxSaved, newest) && !response.IsCached && !response.IsVariant && maxSaved.isBefore(p.savedPart.partPosition) && p.savedPart.knownAt < response.Start {
		ch.reportViolation(sourceLost, index, p.savedPart.sequence, response.End,
			"%s answered a request from %v without part %d, which was acknowledged at %v", response.Server, response.Start, p.savedPart.count-1, p.savedPart.knownAt)
	}
	newest.advance(position, response.End)
	if awaited := (partPosition{response.BlockingSequence, response.BlockingPartCount}); awaited.count > 0 && position.isBefore(awaited) && !parsed.isEnded {
		ch.reportViolation(playlistStale, index, awaited.sequence, response.End, "%s answered a blocking reload without part %d", response.Server, awaited.count-1)
	}
}

func (ch *channel) addSegmentParts(key entryKey, parsed *parsedPlaylist, e *parsedEntry, response *history.PlaylistResponse) {
	sequence := key.sequence
	parts, listed, isComplete := parsed.getParts(e), ch.listedParts[key], e.uri != nil
	if sequence < ch.settledBelow-keptSegmentCount || len(parts) == 0 && (listed == nil || !isComplete) {
		return
	}
	dateHash := maphash.Bytes(ch.checker.seed, e.date)
	if listed == nil {
		listed = &listedParts{dateHash: dateHash, discontinuitySequence: e.discontinuitySequence}
		ch.listedParts[key] = listed
	}
	if listed.dateHash != dateHash || listed.discontinuitySequence != e.discontinuitySequence {
		ch.reportViolation(entryChanged, key.playlistIndex, sequence, response.End, "%s lists it with another date or discontinuity than its first part had", response.Server)
	}
	if len(parts) > 0 && (isComplete && len(parts) < len(listed.parts) || listed.isComplete && len(parts) > len(listed.parts)) {
		ch.reportViolation(partChanged, key.playlistIndex, sequence, response.End, "%s lists %d parts, and an earlier response %d, of a complete segment", response.Server, len(parts), len(listed.parts))
		return
	}
	var duration time.Duration
	for index, part := range parts {
		uriHash := maphash.Bytes(ch.checker.seed, part.uri)
		if duration += part.duration; index == len(listed.parts) {
			listed.parts = append(listed.parts, listedPart{
				listing: listing{state: history.Published, listedAt: response.End, absence: ch.playlists[key.playlistIndex].nextAbsence},
				uriHash: uriHash, duration: part.duration, pathHash: ch.checkURI(key.playlistIndex, sequence, response.End, string(part.uri), true),
			})
			if part.duration > parsed.partTarget {
				ch.reportViolation(targetDuration, key.playlistIndex, sequence, response.End, "part %d lasts %v, and the part target is %v", index, part.duration, parsed.partTarget)
			}
		}
		known := &listed.parts[index]
		if known.listedAt = min(known.listedAt, response.End); known.uriHash != uriHash || known.duration != part.duration {
			ch.reportViolation(partChanged, key.playlistIndex, sequence, response.End,
				"%s lists part %d as %s with %v; at %v it had %v (URI changed: %t)", response.Server, index, part.uri, part.duration, known.listedAt, known.duration, known.uriHash != uriHash)
		}
	}
	if isComplete && len(parts) > 0 {
		if listed.isComplete = true; (duration - e.duration).Abs() > durationTolerance {
			ch.reportViolation(partChanged, key.playlistIndex, sequence, response.End, "%s lists parts of %v for a segment of %v", response.Server, duration, e.duration)
		}
	}
}

// checkParts compares the listed and fetched parts of a settled segment with the uploaded ones.
func (ch *channel) checkParts(s *segment) {
	uploaded, listed := ch.uploadedParts[uploadKey{s.upload.broadcast, s.upload.index}], ch.listedParts[entryKey{sourceIndex, s.sequence}]
	if uploaded != nil && uploaded.savedCount > 0 && (uploaded.sequence != s.sequence || uploaded.savedCount > s.upload.partCount) {
		ch.reportViolation(sourceLost, sourceIndex, s.sequence, s.getSavedBy(),
			"%s has %d parts, but %d were acknowledged under sequence %d", s.describeUpload(), s.upload.partCount, uploaded.savedCount, uploaded.sequence)
	}
	if listed == nil {
		return
	}
	if len(listed.parts) > s.upload.partCount {
		ch.reportViolation(sourceUnknown, sourceIndex, s.sequence, s.getSavedBy(), "%d parts were listed, and %s has %d", len(listed.parts), s.describeUpload(), s.upload.partCount)
		return
	}
	for index := 0; uploaded != nil && index < len(listed.parts); index++ {
		part := listed.parts[index]
		expected, uploadedAt := uploaded.parts[index], uploaded.uploadedAt[index]
		ch.stripe.coverage.PartCount++
		if absentAt, isConclusive := part.findLateness(uploadedAt + promiseLimit); !isConclusive {
			ch.stripe.coverage.InconclusiveCount++
		} else if absentAt > 0 {
			ch.reportViolation(sourceLate, sourceIndex, s.sequence, absentAt, "the first attempt of part %d ended at %v; it was not listed at %v", index, uploadedAt, absentAt)
		}
		o := ch.objects[part.pathHash]
		if o != nil && o.failure != nil {
			ch.checkAvailability(s, sourceIndex, o, part.listedAt)
		}
		if (part.duration-expected.Duration).Abs() > durationTolerance || o != nil && o.isRead && (o.hash != expected.Hash || o.size != expected.Size) {
			ch.reportViolation(sourceBytes, sourceIndex, s.sequence, part.listedAt, "part %d has another duration or other bytes than that of %s", index, s.describeUpload())
		}
	}
}
