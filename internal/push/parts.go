package push

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

// A source with parts yields each segment several times: with IsOpen after each part, and then complete. Each upload has
// the parts that are not saved yet, so any open one may be skipped.

// AcceptsParts reports whether the cluster has said that this broadcast has low latency. It is safe for concurrent use.
func (p *Publisher) AcceptsParts() bool { return p.acceptsParts.Load() }

// TakeParts returns a complete segment as it was after its first count parts.
func (s Segment) TakeParts(count int) Segment {
	if count < len(s.Parts) {
		taken := media.SumParts(s.Parts[:count])
		s.Data, s.Duration, s.Parts, s.IsOpen = s.Data[:taken.Size], taken.Duration, s.Parts[:count], true
	}
	return s
}

// dropSavedParts returns the rest of s, which follows its first savedCount parts.
func (s Segment) dropSavedParts(savedCount int) Segment {
	if len(s.Parts) > 0 {
		saved := media.SumParts(s.Parts[:savedCount])
		s.Data, s.Duration, s.Parts, s.firstPartIndex = s.Data[saved.Size:], s.Duration-saved.Duration, s.Parts[savedCount:], savedCount
	}
	return s
}

func (s Segment) encodeParts(query url.Values) {
	if len(s.Parts) == 0 {
		return
	}
	var texts []string
	for _, part := range s.Parts {
		texts = append(texts, fmt.Sprint(strconv.FormatFloat(part.Duration.Seconds(), 'f', -1, 64), ":", part.Size))
	}
	query.Set("parts", strings.Join(texts, ","))
	if s.firstPartIndex > 0 {
		query.Set("first_part", strconv.Itoa(s.firstPartIndex))
	}
	if s.IsOpen {
		query.Set("open", "true")
	}
}

// PublishParts uploads the unsaved parts of an open segment, unless the cluster takes only the complete one.
// It fails as Publish does.
func (p *Publisher) PublishParts(ctx context.Context, open Segment) error {
	if p.nextIndex == 0 || !p.AcceptsParts() || len(open.Parts) <= p.savedPartCount {
		return nil
	}
	_, err := p.uploadSegment(ctx, open)
	switch refusal, isRefused := errors.AsType[*RefusedError](err); {
	case err == nil:
		p.savedPartCount = len(open.Parts)
	case isRefused && refusal.Status == http.StatusPreconditionFailed, p.skipSealedSegment(err):
		p.acceptsParts.Store(false) // Until the receipt of the complete segment.
		return nil
	}
	return err
}

// skipSealedSegment reports whether err says that the cluster has completed the segment with the parts that it had, as
// it does when the reconnect window ends. That includes a part whose receipt was lost. The whole segment then gets the next index, so that none of it is lost.
func (p *Publisher) skipSealedSegment(err error) bool {
	refusal, isRefused := errors.AsType[*RefusedError](err)
	if !isRefused || !p.isSavedWithOtherBytes(err) && !strings.HasSuffix(refusal.Message, timeline.ErrIndexExpired.Error()) {
		return false
	}
	p.nextIndex, p.savedPartCount = p.nextIndex+1, 0
	return true
}
