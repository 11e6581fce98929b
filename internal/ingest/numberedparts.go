package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// A numbered segment may arrive in several requests, each with the parts that follow the saved ones, and each on any
// server. The server that saved the previous request remembers its state; another one reads that from the owner and the store.

// maxOverlongPartFrames may outlast the part target: one frame before a gap, and its repeated picture.
const maxOverlongPartFrames = 2

// parseParts reads parts=SECONDS:BYTES,... and first_part into u.
func (u *upload) parseParts(query url.Values) error {
	if !query.Has("parts") {
		if u.source.IsOpen || query.Has("first_part") {
			return errors.New("parameters open and first_part need the parameter parts")
		}
		return nil
	}
	if query.Has("first_part") {
		index, err := strconv.ParseUint(query.Get("first_part"), 10, 8)
		if err != nil {
			return fmt.Errorf("parameter first_part %.40q is not a part index", query.Get("first_part"))
		}
		u.firstPartIndex = int(index)
	}
	for text := range strings.SplitSeq(query.Get("parts"), ",") {
		secondsText, sizeText, _ := strings.Cut(text, ":")
		duration, durationErr := parseSeconds(url.Values{"parts": {secondsText}}, "parts", media.MaxSegmentDuration)
		size, err := strconv.Atoi(sizeText)
		if durationErr != nil || err != nil || size <= 0 || size > media.MaxSegmentSize || u.firstPartIndex+len(u.source.Parts) >= media.MaxPartCount {
			return fmt.Errorf("parameter parts has %.40q, expected SECONDS:BYTES for at most %d parts of a segment", text, media.MaxPartCount)
		}
		u.source.Parts = append(u.source.Parts, media.Part{Duration: duration, Size: size})
	}
	duration, stated := media.SumParts(u.source.Parts).Duration, max(u.exactDuration, u.source.Info.Duration)
	if duration > media.MaxSegmentDuration || stated != 0 && stated != duration {
		return fmt.Errorf("parts last %v, expected the stated duration %v and at most %v", duration, stated, media.MaxSegmentDuration)
	}
	u.exactDuration = duration
	return nil
}

// isChunk reports whether the body is less than a whole segment.
func (u *upload) isChunk() bool { return u.source.IsOpen || u.firstPartIndex > 0 }

// inspectParts validates the parts in data, and appends them to info, which describes the segment's earlier ones.
// Parts are never repaired, because the earlier ones are listed.
func (u *upload) inspectParts(data []byte, info media.SegmentInfo) (media.SegmentInfo, error) {
	if size := media.SumParts(u.source.Parts).Size; size != len(data) {
		return info, fmt.Errorf("body has %d bytes, and its parts %d", len(data), size)
	}
	keyframes := slices.Clone(info.Keyframes[:])
	for offset, part := range u.source.Parts {
		index, next := u.firstPartIndex+offset, u.source.Info
		next.Duration, next.FrameCount = part.Duration, int(math.Round(part.Duration.Seconds()*next.FrameRate))
		if !next.Opaque {
			inspection, err := mpegts.Inspect(data[:part.Size], part.Duration)
			if err != nil {
				return info, fmt.Errorf("part %d: %w", index, err)
			}
			if next = inspection.Info; index == 0 {
				u.source.PTSDelay = inspection.PTSDelay
			}
		}
		if err := checkPart(index, info, next); err != nil {
			return info, err
		}
		for _, frameIndex := range next.Keyframes {
			if frameIndex > 0 || !next.Dependent {
				keyframes = append(keyframes, uint16(info.FrameCount)+frameIndex)
			}
		}
		if data = data[part.Size:]; index == 0 {
			info = next
		} else {
			info.Duration, info.FrameCount, info.VideoSize = info.Duration+next.Duration, info.FrameCount+next.FrameCount, info.VideoSize+next.VideoSize
		}
	}
	if info.Duration > media.MaxSegmentDuration {
		return info, fmt.Errorf("segment duration is %v; the limit is %v", info.Duration, media.MaxSegmentDuration)
	}
	info.EndsInGOP = u.source.Info.EndsInGOP && !u.source.IsOpen
	info.Keyframes = media.SelectKeyframes(info.FrameCount, func(index int) bool { return slices.Contains(keyframes, uint16(index)) })
	if info.Opaque {
		setOpaqueFrames(&info, u.keyframeInterval)
	}
	return info, nil
}

// checkWholeParts validates the parts of a segment that arrives in one request.
func (u *upload) checkWholeParts(data []byte) (err error) {
	if len(u.source.Parts) > 0 {
		_, err = u.inspectParts(data, media.SegmentInfo{})
	}
	return err
}

// checkPart refuses a part that does not continue the earlier ones of its segment.
func checkPart(index int, earlier, part media.SegmentInfo) error {
	const maxErrorTicks = media.TicksPerSecond / 10
	format := part.Format
	format.FrameRate, format.Interlaced = earlier.FrameRate, earlier.Interlaced
	errorTicks := media.UnwrapTimestamp(part.StartTicks-earlier.StartTicks-media.ConvertToTicks(earlier.Duration), 0)
	switch {
	case part.Duration > media.PartTargetDuration+time.Millisecond && part.FrameCount > maxOverlongPartFrames:
		return fmt.Errorf("part %d lasts %v; the limit is %v", index, part.Duration, media.PartTargetDuration)
	case earlier.Dependent && (!part.Dependent || part.Keyframes[0] > 0):
		return fmt.Errorf("part %d has an IDR keyframe, expected none in a segment that starts without one", index)
	case index > 0 && (format != earlier.Format || part.Opaque != earlier.Opaque):
		return fmt.Errorf("part %d has another format than its segment", index)
	case index > 0 && !part.Opaque && max(errorTicks, -errorTicks) > maxErrorTicks:
		return fmt.Errorf("part %d starts %v after the end of the previous one", index, media.ConvertToDuration(errorTicks))
	}
	return nil
}

// openUpload is the saved state of a segment that a request continues.
type openUpload struct {
	source  timeline.Source
	chain   object.Chain
	savedAt time.Time
}

// openUploads holds the state after each channel's latest request, if this server has saved that and it was open.
type openUploads struct {
	mutex     sync.Mutex
	byChannel map[channel.ID]*openUpload
	prunedAt  time.Time
}

// takeUpload returns the state that u continues, or nil. Only one request gets it.
func (o *openUploads) takeUpload(id channel.ID, u *upload) *openUpload {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	open := o.byChannel[id]
	if open == nil || open.source.Broadcast != u.source.Broadcast || open.source.Index != u.source.Index || len(open.source.Parts) != u.firstPartIndex {
		return nil
	}
	delete(o.byChannel, id)
	return open
}

func (o *openUploads) putUpload(id channel.ID, open *openUpload) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if open.savedAt = time.Now(); o.byChannel == nil {
		o.byChannel = map[channel.ID]*openUpload{}
	}
	if time.Since(o.prunedAt) > timing.Housekeeping {
		o.prunedAt = time.Now()
		maps.DeleteFunc(o.byChannel, func(_ channel.ID, other *openUpload) bool { return time.Since(other.savedAt) > timing.Session })
	}
	o.byChannel[id] = open
}

// loadOpenUpload returns the state that u continues. If the parts in data are saved already, it returns their receipt instead.
func (s *Service) loadOpenUpload(ctx context.Context, id channel.ID, u *upload, data []byte) (*openUpload, timeline.Receipt, error) {
	if u.firstPartIndex == 0 {
		return &openUpload{source: timeline.Source{Discontinuity: u.source.Discontinuity}}, timeline.Receipt{}, nil
	} else if open := s.openUploads.takeUpload(id, u); open != nil {
		return open, timeline.Receipt{}, nil
	}
	saved, err := s.options.PartReader.FindSource(ctx, id, u.source.Broadcast, u.source.Index)
	if err != nil {
		return nil, timeline.Receipt{}, err
	}
	open, endIndex := &openUpload{source: saved.Source}, u.firstPartIndex+len(u.source.Parts)
	isNext := saved.IsOpen && len(saved.Parts) == u.firstPartIndex
	mayBeRetry := len(saved.Parts) >= endIndex && slices.Equal(saved.Parts[u.firstPartIndex:endIndex], u.source.Parts) &&
		(u.source.IsOpen || !saved.IsOpen && len(saved.Parts) == endIndex)
	if mayBeRetry {
		return nil, timeline.Receipt{Sequence: saved.Sequence, IsDuplicate: true, AcceptsParts: true}, s.compareSavedParts(ctx, saved, u, data)
	} else if !isNext {
		return nil, timeline.Receipt{}, fmt.Errorf("first_part is %d, and %d parts are saved: %w", u.firstPartIndex, len(saved.Parts), u.newConflict(saved))
	}
	content, err := s.options.PartReader.ReadInput(ctx, saved.Object)
	if err != nil {
		return nil, timeline.Receipt{}, &statusError{http.StatusServiceUnavailable, err}
	}
	defer content.Release()
	lastChunk, err := s.options.PartReader.ReadInput(ctx, saved.Object.GetLastChunk())
	if err == nil {
		defer lastChunk.Release()
		open.chain, err = object.ResumeChain(saved.Object, content.Bytes(), lastChunk.Bytes())
	}
	return open, timeline.Receipt{}, err
}

func (u *upload) newConflict(saved timeline.SavedSource) error {
	return &timeline.IndexConflictError{Index: u.source.Index, ExpectedIndex: saved.NextIndex}
}

// compareSavedParts fails unless saved has data from u.firstPartIndex on. It must have that many parts.
func (s *Service) compareSavedParts(ctx context.Context, saved timeline.SavedSource, u *upload, data []byte) error {
	content, err := s.options.PartReader.ReadInput(ctx, saved.Object)
	if err != nil {
		return &statusError{http.StatusServiceUnavailable, err}
	}
	defer content.Release()
	if !bytes.HasPrefix(content.Bytes()[media.SumParts(saved.Parts[:u.firstPartIndex]).Size:], data) {
		return u.newConflict(saved)
	}
	return nil
}

// verifyDuplicate follows the owner's receipt for open parts that were saved before. If more parts have followed,
// the owner has no checksum with which to compare them.
func (s *Service) verifyDuplicate(ctx context.Context, id channel.ID, u *upload, data []byte) error {
	saved, err := s.options.PartReader.FindSource(ctx, id, u.source.Broadcast, u.source.Index)
	switch count := len(u.source.Parts); {
	case err != nil:
		return err
	case saved.Object.Size == u.source.Object.Size && saved.Object.Checksum == u.source.Object.Checksum:
		return nil
	case len(saved.Parts) < count || !slices.Equal(saved.Parts[:count], u.source.Parts):
		return u.newConflict(saved)
	}
	return s.compareSavedParts(ctx, saved, u, data)
}

// saveChunk saves the parts in body, and completes u.source with the segment so far.
func (s *Service) saveChunk(ctx context.Context, p publisher, u *upload, body io.Reader) (timeline.Receipt, error) {
	id, buffer := p.channel.ID, bytes.NewBuffer(getSegmentBuffer())
	defer func() { segmentBuffers.Put(new(buffer.Bytes())) }()
	if _, err := buffer.ReadFrom(io.LimitReader(body, int64(media.SumParts(u.source.Parts).Size)+1)); err != nil {
		return timeline.Receipt{}, fmt.Errorf("%w: %w", replica.ErrTruncated, err)
	}
	data := buffer.Bytes()
	if u.receiveTime = time.Now(); len(data) != media.SumParts(u.source.Parts).Size {
		return timeline.Receipt{}, newStatusError(http.StatusBadRequest, "body does not have the %d bytes of its parts", media.SumParts(u.source.Parts).Size)
	}
	open, receipt, err := s.loadOpenUpload(ctx, id, u, data)
	if open == nil || err != nil {
		return receipt, err
	}
	source, size := &u.source, open.source.Object.Size+len(data)
	if source.Info, err = u.inspectParts(data, open.source.Info); err != nil {
		return receipt, newInputError(err)
	} else if size > media.MaxSegmentSize {
		return receipt, fmt.Errorf("%w: segment has %d bytes, expected at most %d", replica.ErrTooLarge, size, media.MaxSegmentSize)
	} else if err := s.checkLimits(size, source.Info, u.maxBitrate); err != nil {
		return receipt, err
	}
	if err := open.chain.Extend(data, func(content []byte) (object.Ref, error) { return s.storeObject(ctx, id, content) }); err != nil {
		return receipt, err
	}
	source.Object, source.Parts = open.chain.GetRef(), slices.Concat(open.source.Parts, source.Parts)
	source.Discontinuity, source.BaseChecksum = open.source.Discontinuity, open.source.Object.Checksum
	source.PTSDelay = cmp.Or(open.source.PTSDelay, source.PTSDelay)
	if receipt, err = s.appendSource(ctx, p, *source); err == nil && source.IsOpen && receipt.IsDuplicate {
		err = s.verifyDuplicate(ctx, id, u, data)
	}
	if err == nil && source.IsOpen {
		open.source = *source
		s.openUploads.putUpload(id, open)
	} else if receipt.IsDuplicate || err != nil && getHTTPStatus(err) != http.StatusServiceUnavailable {
		s.quotas.recordWaste(id, len(data))
	}
	return receipt, err
}
