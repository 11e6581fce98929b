package checker

import (
	"hash/maphash"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	minWindowLength = 6
	// keptPathCount published paths of a channel are tested for reuse: 54 minutes of the default ladder, or 6 with parts.
	keptPathCount = 4096
	// maxPollingBreak is the longest time without a pending request that counts as continuous polling.
	maxPollingBreak = time.Second
	// offlineDelay is the least time after its last source segment at which a channel may be offline.
	offlineDelay = 12 * time.Second
	// A segment of a slow publisher leaves even a short window at an age of reconnect_window + outdatedDelay.
	outdatedDelay, defaultReconnectWindow = 48 * time.Second, 30 * time.Second
)

// playlistState summarizes the responses for one playlist, in both views and from all servers.
type playlistState struct {
	targetSeconds int64
	// The largest first and next sequence numbers, and the earliest end of a response with each.
	firstSequence, nextSequence int64
	firstSeenAt, nextSeenAt     time.Duration
	// endSeenAt is the earliest end of a response with nextSequence and EXT-X-ENDLIST, or 0.
	endSeenAt time.Duration
	// endedBelow is the largest next sequence number of a response with EXT-X-ENDLIST.
	endedBelow  int64
	nextAbsence absence // Applies to every entry from nextSequence on.
	polledUntil time.Duration
	// listedPart is the end of the longest response, and savedPart that of the newest acknowledged parts.
	listedPart, savedPart newestPart
	// variantPart is listedPart for the responses with IsVariant, and filledPart for the others of source/filled.m3u8.
	variantPart newestPart
	filledPart  newestPart
	// The largest and the least PART-HOLD-BACK. Each window has one.
	partHoldBack, minPartHoldBack time.Duration
}

func (ch *channel) addResponse(index int, response *history.PlaylistResponse) {
	ch.stripe.coverage.PlaylistCount++
	if !response.IsCached {
		ch.addUnavailability(index, response)
	}
	if response.Status == 404 && !response.IsCached {
		ch.checkNotFound(index, response)
	}
	if response.Status != 200 {
		return
	}
	p, parsed := &ch.playlists[index], &ch.stripe.parsed
	if err := parsed.parse(response.Body, response.IsFilled); err != nil {
		ch.reportViolation(playlistSyntax, index, p.nextSequence, response.End, "response of %s: %v", response.Server, err)
		return
	}
	if p.targetSeconds != 0 && p.targetSeconds != parsed.targetSeconds {
		ch.reportViolation(targetDuration, index, parsed.firstSequence, response.End,
			"%s has target duration %d, earlier responses had %d", response.Server, parsed.targetSeconds, p.targetSeconds)
	}
	p.targetSeconds = parsed.targetSeconds
	for offset := range parsed.entries {
		ch.addEntry(index, parsed.firstSequence+int64(offset), &parsed.entries[offset], response)
	}
	ch.addParts(index, parsed, response)
	ch.addWindowLength(parsed, response)
	ch.checkEndTag(index, parsed, response)
	if !response.IsCached {
		ch.checkRecency(index, parsed, response)
	}
	ch.advancePlaylist(index, parsed, response)
}

// addUnavailability notes that a healthy server refused or held a request. A slow failure is thus
// evidence of a late entry just as a response without the entry is.
func (ch *channel) addUnavailability(index int, response *history.PlaylistResponse) {
	p := &ch.playlists[index]
	if response.IsBlocking && response.BlockingSequence > p.nextSequence {
		return
	}
	if p.polledUntil == 0 || response.Start > p.polledUntil+maxPollingBreak {
		p.nextAbsence.polledFrom = response.Start
	}
	p.polledUntil = max(p.polledUntil, response.End)
	if response.Status == 200 && !response.IsBlocking {
		return // The body is exact evidence, however slowly it was delivered.
	}
	at := response.End - deliveryAllowance
	if response.Status != 200 {
		at = max(at, response.Start)
	}
	if at >= response.Start && ch.checker.faults.getFaults().isHealthy(response.Server, response.Start, response.End) {
		p.nextAbsence.unavailableAt = max(p.nextAbsence.unavailableAt, at)
	}
}

// isLive reports whether the channel was certainly online from start to end.
func (ch *channel) isLive(start, end time.Duration) bool {
	return ch.findUpload(func(u *upload) bool {
		if !u.hasSequence || end >= u.firstStart+offlineDelay || ch.segments[u.sequence] == nil {
			return false
		}
		source := &ch.segments[u.sequence].entries[sourceIndex]
		return source.state != history.Unobserved && source.listedAt <= start
	}) != nil
}

func (ch *channel) checkNotFound(index int, response *history.PlaylistResponse) {
	if ch.isLive(response.Start, response.End) {
		ch.reportViolation(playlistAbsent, index, ch.playlists[sourceIndex].nextSequence-1, response.End,
			"%s answered 404 to a request from %v, while the channel was live", response.Server, response.Start)
	}
}

func (ch *channel) addEntry(index int, sequence int64, parsed *parsedEntry, response *history.PlaylistResponse) {
	s := ch.ensureSegment(sequence, response.End)
	if s == nil {
		return
	}
	e := &s.entries[index]
	uriHash, dateHash := maphash.Bytes(ch.checker.seed, parsed.uri), maphash.Bytes(ch.checker.seed, parsed.date)
	switch {
	case e.state == history.Unobserved:
		e.state, e.listedAt, e.uriHash = parsed.state, response.End, uriHash
		e.duration, e.discontinuitySequence, e.dateHash = parsed.duration, parsed.discontinuitySequence, dateHash
		if p := &ch.playlists[index]; sequence >= p.nextSequence {
			e.absence = p.nextAbsence
		}
		ch.checkNewEntry(index, s, string(parsed.uri))
	case e.dateHash != dateHash:
		ch.reportViolation(entryChanged, index, sequence, response.End, "%s lists it with the date %q; at %v it had another", response.Server, parsed.date, e.listedAt)
		return
	case e.state != parsed.state || e.uriHash != uriHash || e.duration != parsed.duration || e.discontinuitySequence != parsed.discontinuitySequence:
		ch.reportViolation(entryChanged, index, sequence, response.End,
			"%s lists it as %v, duration %v, discontinuity sequence %d, URI %s (changed: %t); at %v it was %v, %v, %d",
			response.Server, parsed.state, parsed.duration, parsed.discontinuitySequence, parsed.uri, e.uriHash != uriHash,
			e.listedAt, e.state, e.duration, e.discontinuitySequence)
		return
	case response.End < e.listedAt:
		e.listedAt = response.End
	default:
		return
	}
	if e.absentAt > e.listedAt {
		ch.reportViolation(playlistStale, index, sequence, e.absentAt,
			"%s listed the entry by %v, but a request from %v did not get it", response.Server, e.listedAt, e.absentAt)
	}
}

func (ch *channel) checkNewEntry(index int, s *segment, uri string) {
	e := &s.entries[index]
	if target := ch.playlists[index].targetSeconds; int64(e.duration.Round(time.Second)/time.Second) > target {
		ch.reportViolation(targetDuration, index, s.sequence, e.listedAt, "duration %v exceeds the target duration %d", e.duration, target)
	}
	e.pathHash = ch.checkURI(index, s.sequence, e.listedAt, uri, e.state == history.Published)
}

// checkURI tests the URI of a new entry or part, and returns the hash of its path. A gap repeats that of its fallback.
func (ch *channel) checkURI(index int, sequence int64, listedAt time.Duration, uri string, isPublished bool) (pathHash uint64) {
	prefix := "/hls/" + ch.name + "/"
	resolved := path.Join(prefix, ch.checker.playlistNames[index], uri)
	if !strings.HasPrefix(resolved, prefix) || uri[0] == '/' || strings.Contains(uri, "://") {
		ch.reportViolation(playlistSyntax, index, sequence, listedAt, "URI %s is not a relative reference below %s", uri, prefix)
	}
	pathHash = maphash.String(ch.checker.seed, resolved)
	if !isPublished {
		return pathHash
	}
	if slices.Contains(ch.pathHashes, pathHash) {
		ch.reportViolation(uriReused, index, sequence, listedAt, "another entry was published as %s", resolved)
	}
	if len(ch.pathHashes) < keptPathCount {
		ch.pathHashes = append(ch.pathHashes, 0)
	}
	ch.pathHashes[ch.pathCount%keptPathCount] = pathHash
	ch.pathCount++
	return pathHash
}

// checkRecency tests that the response is not older than one that ended before its request began.
func (ch *channel) checkRecency(index int, parsed *parsedPlaylist, response *history.PlaylistResponse) {
	p, next := &ch.playlists[index], parsed.getNextSequence()
	if next < p.nextSequence {
		listedAt := p.nextSeenAt
		for sequence, s := range ch.segments {
			if e := &s.entries[index]; sequence >= next && e.state != history.Unobserved {
				e.absentAt = max(e.absentAt, response.Start)
				listedAt = min(listedAt, e.listedAt)
			}
		}
		if listedAt < response.Start {
			ch.reportViolation(playlistStale, index, next, response.End,
				"%s answered a request from %v without the entry, which was listed by %v", response.Server, response.Start, listedAt)
			return
		}
	}
	if parsed.firstSequence < p.firstSequence && p.firstSeenAt < response.Start {
		ch.reportViolation(playlistStale, index, parsed.firstSequence, response.End,
			"%s answered a request from %v with the entry, but the window began at %d by %v", response.Server, response.Start, p.firstSequence, p.firstSeenAt)
	}
	if next == p.nextSequence && parsed.firstSequence < next && !parsed.isEnded && p.endSeenAt != 0 && p.endSeenAt < response.Start {
		ch.reportViolation(playlistStale, index, next, response.End,
			"%s answered a request from %v without EXT-X-ENDLIST, which was listed by %v", response.Server, response.Start, p.endSeenAt)
	}
}

func (ch *channel) advancePlaylist(index int, parsed *parsedPlaylist, response *history.PlaylistResponse) {
	p, next := &ch.playlists[index], parsed.getNextSequence()
	if parsed.firstSequence > p.nextSequence {
		for sequence, s := range ch.segments {
			if sequence >= p.nextSequence && sequence < parsed.firstSequence {
				s.entries[index].absence = p.nextAbsence
			}
		}
	}
	if parsed.firstSequence > p.firstSequence || (parsed.firstSequence == p.firstSequence && response.End < p.firstSeenAt) {
		p.firstSequence, p.firstSeenAt = parsed.firstSequence, response.End
	}
	if next > p.nextSequence {
		p.nextSequence, p.nextSeenAt, p.endSeenAt = next, response.End, 0
	}
	if parsed.isEnded && next == p.nextSequence && (p.endSeenAt == 0 || response.End < p.endSeenAt) {
		p.endSeenAt = response.End
	}
	if !response.IsCached {
		p.nextAbsence.absentAt = max(p.nextAbsence.absentAt, response.Start)
	}
}

func (ch *channel) addWindowLength(parsed *parsedPlaylist, response *history.PlaylistResponse) {
	if len(parsed.entries) == 0 || len(parsed.entries) >= minWindowLength || parsed.firstSequence == 0 {
		return
	}
	if s := ch.segments[parsed.firstSequence]; s != nil && s.shortWindowAt == 0 && ch.isLive(response.End, response.End) {
		s.shortWindowAt = response.End
		if s.sequence < ch.settledBelow && s.upload != nil {
			ch.checkWindow(s)
		}
	}
}

// checkWindow allows a short window only from the start of a broadcast, after an ended playlist, or after an outdated segment.
func (ch *channel) checkWindow(s *segment) {
	outdatedAge := ch.checker.options.ReconnectWindow + outdatedDelay
	if previous := ch.segments[s.sequence-1]; previous != nil && previous.upload != nil && s.shortWindowAt >= previous.upload.firstStart+outdatedAge {
		return
	}
	if s.shortWindowAt != 0 && s.upload.index != 0 && s.sequence != ch.playlists[sourceIndex].endedBelow {
		ch.reportViolation(windowShort, sourceIndex, s.sequence, s.shortWindowAt,
			"a playlist has fewer than %d entries and starts inside a broadcast, at %s", minWindowLength, s.describeUpload())
	}
}

// checkEntriesMatch tests that the renditions of a segment are interchangeable with its source.
func (ch *channel) checkEntriesMatch(s *segment) {
	source := &s.entries[sourceIndex]
	for index := range s.entries {
		switch e := &s.entries[index]; {
		case e.state == history.Unobserved || source.state == history.Unobserved:
		case e.duration != source.duration || e.discontinuitySequence != source.discontinuitySequence:
			ch.reportViolation(entryMismatch, index, s.sequence, e.listedAt, "duration %v and discontinuity sequence %d differ from the source's, %v and %d",
				e.duration, e.discontinuitySequence, source.duration, source.discontinuitySequence)
		case e.dateHash != source.dateHash:
			ch.reportViolation(entryMismatch, index, s.sequence, e.listedAt, "EXT-X-PROGRAM-DATE-TIME differs from the source's")
		}
	}
}

// checkEndTag tests that EXT-X-ENDLIST follows the end of a broadcast or the silence of its publisher,
// and that no playlist continues past it.
func (ch *channel) checkEndTag(index int, parsed *parsedPlaylist, response *history.PlaylistResponse) {
	p := &ch.playlists[index]
	if parsed.firstSequence < p.endedBelow && parsed.getNextSequence() > p.endedBelow {
		ch.reportViolation(endedAppended, index, p.endedBelow, response.End, "%s lists the entry after those of a playlist that had EXT-X-ENDLIST", response.Server)
	}
	if parsed.isEnded {
		p.endedBelow = max(p.endedBelow, parsed.getNextSequence())
	}
	s := ch.segments[parsed.getNextSequence()-1]
	if parsed.isEnded && s != nil && s.upload != nil && !slices.Contains(ch.endedBroadcasts, s.upload.broadcast) &&
		response.End < s.upload.firstStart+s.upload.duration {
		ch.reportViolation(playlistAbsent, index, s.sequence, response.End,
			"%s ended the playlist, but the broadcast continued after its upload from %v", response.Server, s.upload.firstStart)
	}
}
