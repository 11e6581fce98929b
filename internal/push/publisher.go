// Package push uploads the numbered segments of one broadcast, in order, and retries each on
// any server until it is acknowledged.
package push

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// Options configures a Publisher.
type Options struct {
	Servers []string // Base URLs.
	// FirstServerIndex, modulo the server count, selects the server that is used until it fails.
	// After that it is the one that last acknowledged.
	FirstServerIndex int
	Channel          string
	StreamKey        string
	// Broadcast defaults to a random name.
	Broadcast string
	// IsTakeover replaces a live publisher. Otherwise the first segment is retried until that one has ended or missed a segment.
	IsTakeover bool
	// HTTPClient defaults to http.DefaultClient. It should keep an idle connection to each server.
	// With an ExpectContinueTimeout, a refused hedge sends no body.
	HTTPClient *http.Client
	// OnAttempt, if set, receives every finished or canceled request, on the goroutine that called
	// Publish or End and before that call returns.
	OnAttempt func(Attempt)
}

// Segment is the content of one upload.
type Segment struct {
	Data []byte
	// OpaqueSource, such as 1080p60, marks Data as opaque bytes. It is empty for MPEG-TS.
	OpaqueSource string
	// Duration is required for an opaque segment. For MPEG-TS, 0 lets the server estimate it.
	Duration time.Duration
	// Discontinuity marks a break that the format and the timestamps do not show.
	Discontinuity bool
	// KeyframeInterval, if positive, is shown in the channel's status, and locates the keyframes of an opaque segment.
	KeyframeInterval time.Duration
	// EndsInGOP announces that the next segment does not start with an IDR picture.
	EndsInGOP bool
	// NeedsPreroll is set if Data cannot be decoded without the previous segment.
	NeedsPreroll bool
	// PrerollDuration, if positive, is that of the earlier segments that must be decoded before Data.
	PrerollDuration time.Duration
	// AudioTrackCount is the number of audio tracks in the input from which Data was cut.
	AudioTrackCount int
	// Irregularities are those of the input from which Data was cut.
	segmenter.Irregularities
	// Parts, if set, divides Data and Duration. IsOpen is set if more will follow; see parts.go.
	Parts  []media.Part
	IsOpen bool

	// mustContinue is set for a first segment that continues the channel's timestamps at startTicks.
	mustContinue   bool
	isTakeover     bool
	startTicks     int64
	firstPartIndex int
}

// encodeQuery returns "" or a query with its question mark.
func (s Segment) encodeQuery() string {
	query := url.Values{}
	setSeconds := func(name string, value time.Duration) {
		if value > 0 {
			query.Set(name, strconv.FormatFloat(value.Seconds(), 'f', -1, 64))
		}
	}
	if s.OpaqueSource != "" {
		query.Set("source", s.OpaqueSource)
		setSeconds("duration", s.Duration)
	} else {
		setSeconds("exact_duration", s.Duration)
	}
	s.encodeParts(query)
	setSeconds("keyframe_interval", s.KeyframeInterval)
	setSeconds("preroll_duration", s.PrerollDuration)
	if s.Discontinuity {
		query.Set("discontinuity", "true")
	}
	if s.EndsInGOP {
		query.Set("ends_in_gop", "true")
	}
	if s.NeedsPreroll {
		query.Set("needs_preroll", "true")
	}
	if s.mustContinue {
		query.Set("must_continue", "true")
	}
	if s.isTakeover {
		query.Set("takeover", "true")
	}
	for name, isSet := range map[string]bool{"video_pause": s.HasVideoPause, "track_gap": s.HasTrackGap, "audio_overlap": s.HasAudioOverlap} {
		if isSet {
			query.Set(name, "true")
		}
	}
	if s.AudioTrackCount > 1 {
		query.Set("extra_audio", "true")
	}
	return strings.TrimSuffix("?"+query.Encode(), "?")
}

// Publisher is one broadcast. It is not safe for concurrent use.
type Publisher struct {
	options   Options
	nextIndex int64
	// savedPartCount is that of the segment at nextIndex.
	savedPartCount int
	acceptsParts   atomic.Bool
	serverIndex    int
	latency        time.Duration // Of the attempt that was last answered.
	// preconnectIndex is the server of the latest or next preconnection, which is due at preconnectTime.
	preconnectIndex int
	preconnectTime  time.Time
	// startRevision is the value of httpapi.StartRevisionHeader, or empty.
	startRevision string
	endTicks      *int64    // Of the latest timeline.
	timelineTime  time.Time // When FetchTimeline returned.
	// standbyTime is when the channel was first found busy, or zero.
	standbyTime time.Time
	// replaceFirst, if set, may return a newer segment for one that has waited for maxLiveStandby.
	replaceFirst func(Segment) (Segment, error)
	trial        trial // The latest.

	// minServerWeight is random in [0, 1). See selectNextServer.
	minServerWeight float64
	divertedFrom    int       // A server index.
	divertedAt      time.Time // Zero unless the publisher has left that server for its weight.
}

// New returns a Publisher whose first segment has index 0. It sends nothing.
func New(options Options) (*Publisher, error) {
	if options.Broadcast == "" {
		options.Broadcast = strings.ToLower(rand.Text())
	}
	options.HTTPClient = httpapi.DisableRedirects(options.HTTPClient)
	if err := errors.Join(channel.ValidateName("channel", options.Channel), channel.ValidateName("broadcast", options.Broadcast)); err != nil {
		return nil, err
	}
	if options.StreamKey == "" {
		return nil, errors.New("stream key is empty")
	}
	if err := httpapi.ValidateServers(options.Servers); err != nil {
		return nil, err
	}
	if options.FirstServerIndex < 0 {
		return nil, fmt.Errorf("first server index is %d, expected at least 0", options.FirstServerIndex)
	}
	options.Servers = orderServers(options.Servers, options.FirstServerIndex)
	if len(options.Servers) == 1 { // It may be a load balancer, where a parallel attempt reaches another server.
		options.Servers = slices.Repeat(options.Servers, maxImmediateAttempts)
	}
	return &Publisher{options: options, minServerWeight: mathrand.Float64()}, nil
}

// orderServers returns the servers in the order of the attempts. The quotient of firstIndex selects the
// second one, so that the publishers of a failed server spread over all others. The rest alternate between the
// two halves of the list, because the servers of one zone fail together, and are often listed together.
func orderServers(servers []string, firstIndex int) []string {
	index, quotient := firstIndex%len(servers), firstIndex/len(servers)
	others := slices.Concat(servers[index+1:], servers[:index])
	offset := quotient % max(1, len(others))
	others = slices.Concat(others[offset:], others[:offset])
	ordered := []string{servers[index]}
	for position := range others {
		ordered = append(ordered, others[position/2+position%2*((len(others)+1)/2)])
	}
	return ordered
}

// GetNextIndex returns the index under which Publish sends the next segment.
func (p *Publisher) GetNextIndex() int64 { return p.nextIndex }

// Publish uploads the next segment and returns its sequence number once it is saved. It fails only
// with a *RefusedError or because ctx has ended; the index then stays the same. segment.Data may be
// reused when Publish returns. segment must be complete.
func (p *Publisher) Publish(ctx context.Context, segment Segment) (sequence int64, err error) {
	if sequence, err = p.uploadSegment(ctx, segment); p.savedPartCount > 0 && p.skipSealedSegment(err) {
		sequence, err = p.uploadSegment(ctx, segment)
	}
	if err == nil {
		p.nextIndex, p.savedPartCount = p.nextIndex+1, 0
	}
	return sequence, err
}

func (p *Publisher) uploadSegment(ctx context.Context, segment Segment) (sequence int64, err error) {
	segment = segment.dropSavedParts(p.savedPartCount)
	segment.mustContinue = segment.mustContinue && p.nextIndex == 0 // It may be repeated as a preroll.
	segment.isTakeover = p.options.IsTakeover && p.nextIndex == 0
	upload := request{
		method:      http.MethodPut,
		path:        p.getBroadcastPath() + "/" + strconv.FormatInt(p.nextIndex, 10) + segment.encodeQuery(),
		contentType: "video/mp2t",
		body:        segment.Data,
		isOpen:      segment.IsOpen,
	}
	if segment.OpaqueSource != "" {
		upload.contentType = "application/octet-stream"
	}
	if p.nextIndex == 0 {
		upload.startRevision = p.startRevision
	}
	attempt, err := p.sendUntilAnswered(ctx, upload)
	if err != nil {
		return 0, fmt.Errorf("publish segment %d of channel %q: %w", p.nextIndex, p.options.Channel, err)
	}
	p.acceptsParts.Store(attempt.timeline.AcceptsParts)
	return attempt.Sequence, nil
}

// End ends the broadcast, with the same retries as Publish.
func (p *Publisher) End(ctx context.Context) error {
	if _, err := p.sendUntilAnswered(ctx, request{method: http.MethodDelete, path: p.getBroadcastPath()}); err != nil {
		return fmt.Errorf("end broadcast %q of channel %q: %w", p.options.Broadcast, p.options.Channel, err)
	}
	return nil
}

func (p *Publisher) getBroadcastPath() string {
	return "/v1/ingest/" + p.options.Channel + "/" + p.options.Broadcast
}
