package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"mime"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/spool"
)

const (
	// uploadTimeout bounds the reading of one segment, and commitTimeout the rest of its request.
	uploadTimeout = 3 * timing.Session
	commitTimeout = timing.Session

	// maxStatedPreroll only bounds the parameter preroll_duration. The owner applies the lower limit of a job.
	maxStatedPreroll = time.Hour

	// opaqueVideoCodec is what the multivariant playlist declares for an opaque source: High, level 4.2.
	opaqueVideoCodec = "avc1.64002a"
)

var opaqueSourcePattern = regexp.MustCompile(`^([0-9]{2,4})p([0-9]{1,3}(?:\.[0-9]{1,3})?)$`)

// upload is what the URL and headers of a numbered segment say.
type upload struct {
	source                          timeline.Source // Info is complete only for an opaque segment.
	exactDuration, keyframeInterval time.Duration
	receiveTime                     time.Time // Of the body's last byte.
	hasExtraAudio, isRepaired       bool
	hadRecentData                   bool // Before the body was read.
	// startRevision is the value of httpapi.StartRevisionHeader, or 0.
	startRevision int64
	maxBitrate    int // The channel's, or 0.
	keyframes     mpegts.KeyframeSpans
	// firstPartIndex is that of source.Parts[0] in its segment, until the body is saved.
	firstPartIndex int
	segmenter.Irregularities
}

func (s *Service) putSegment(w http.ResponseWriter, r *http.Request, p publisher) error {
	u, err := s.parseUpload(r)
	if err != nil {
		return newInputError(err)
	}
	u.maxBitrate = p.channel.MaxBitrate
	id := SegmentID{p.channel.ID, u.source.Index}
	if r.Header.Get(httpapi.HedgeHeader) == "true" {
		if err := s.admitHedge(r.Context(), id, &u.source); err != nil {
			return err
		}
	}
	s.pending.addRequests(id, 1)
	defer s.pending.addRequests(id, -1)
	request := replica.WriteRequest{Channel: p.channel.ID, Preferred: s.options.Router.GetOwner(p.channel.ID), MinRevision: p.channel.SignedMedia.GetEndRevision()}
	var verdict timeline.Verdict
	if u.source.Index == 0 {
		if u.isChunk() {
			return timeline.ErrPartRefused
		}
		if mode := s.getLatencyMode(p.channel); mode == channel.LatencyLow {
			u.source.LatencyMode = mode
		}
		if err := s.admitBroadcast(context.WithoutCancel(r.Context()), p, false, int(r.ContentLength)); err != nil {
			return err
		}
		if verdict, err = s.checkTurn(r, p.channel.ID, &u); err != nil {
			return err
		}
	} else if err := s.admitResumption(context.WithoutCancel(r.Context()), p, &u, int(r.ContentLength)); err != nil {
		return err
	}
	// A complete upload is saved even if its client has left, as FFmpeg's muxers do.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), uploadTimeout+commitTimeout)
	defer cancel()
	var receipt timeline.Receipt
	err = s.receiveUpload(w, r, p.channel.ID, func(body spool.Body) (err error) {
		watched := &watchedBody{Reader: body.Reader, measureSilence: func() (time.Duration, bool) { return socket.MeasureSilence(r) }}
		body.Reader = watched
		s.watchUpload(ctx, p.channel.ID, u.source, watched)
		if u.isChunk() {
			receipt, err = s.saveChunk(ctx, p, &u, body.Reader)
			return err
		}
		request.Body, request.Size = body.Reader, body.Size
		return s.writeUpload(ctx, &u, request, func() {
			body.Release()
			u.receiveTime = time.Now()
		})
	})
	if err == nil && !u.isChunk() {
		receipt, err = s.commitUpload(ctx, r, p, &u, verdict)
	}
	if err != nil {
		if getHTTPStatus(err) == http.StatusServiceUnavailable {
			s.reportLateUpload(p.channel.ID, &u.source)
		}
		return err
	}
	status := http.StatusCreated
	if receipt.IsDuplicate {
		status = http.StatusOK
	} else if !u.source.IsOpen {
		s.metrics.countSegment(protocolNumbered, u.source.Object.Size, u.receiveTime)
		s.recordUpload(p.channel.ID, &u, receipt)
	}
	s.measureLateness(r, p, status)
	httpapi.WriteJSON(w, status, struct {
		Sequence     int64 `json:"sequence"`
		AcceptsParts bool  `json:"accepts_parts,omitempty"`
	}{receipt.Sequence, receipt.AcceptsParts})
	return nil
}

// queryHedge answers whether a hedge of the segment would be accepted.
func (s *Service) queryHedge(w http.ResponseWriter, r *http.Request, p publisher) error {
	source, err := parseSegmentPath(r)
	if err != nil {
		return newInputError(err)
	}
	id := SegmentID{p.channel.ID, source.Index}
	ctx, cancel := context.WithDeadline(r.Context(), p.arrivedAt.Add(httpapi.MaxHedgeQueryWait))
	defer cancel()
	if s.options.WaitUntilOrphaned == nil || !s.options.WaitUntilOrphaned(ctx, id) {
		<-ctx.Done()
		if err := s.admitHedge(r.Context(), id, &source); err != nil {
			return err
		}
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Service) admitHedge(ctx context.Context, id SegmentID, source *timeline.Source) error {
	if s.options.RefusesHedges != nil && s.options.RefusesHedges(ctx, id) {
		s.reportLateUpload(id.Channel, source)
		return errCongested
	}
	return nil
}

// commitUpload commits a whole segment that is stored. verdict is the result of checkTurn, if it is the first.
func (s *Service) commitUpload(ctx context.Context, r *http.Request, p publisher, u *upload, verdict timeline.Verdict) (timeline.Receipt, error) {
	if u.source.Index == 0 {
		u.completeStart(r)
	}
	if verdict == timeline.VerdictWait {
		s.waitForUploadTurn(ctx, &u.source)
	}
	receipt, err := s.appendSource(ctx, p, u.source)
	if errors.Is(err, timeline.ErrTimelineAdvanced) {
		err = &statusError{http.StatusPreconditionFailed, err}
	}
	if receipt.IsDuplicate || err != nil && getHTTPStatus(err) != http.StatusServiceUnavailable {
		s.quotas.recordWaste(p.channel.ID, u.source.Object.Size)
	}
	return receipt, err
}

// receiveUpload calls store with the body, within the channel's quota and the server's memory.
func (s *Service) receiveUpload(w http.ResponseWriter, r *http.Request, id channel.ID, store func(spool.Body) error) error {
	if err := s.quotas.beginUpload(id); err != nil {
		return err
	}
	defer s.quotas.endUpload(id)
	controller := http.NewResponseController(w)
	if err := controller.SetReadDeadline(time.Now().Add(uploadTimeout)); err != nil {
		return err
	}
	reader := socket.NewBodyReader(r)
	defer reader.Close()
	body, err := s.receiver.ReceiveBody(bodyReader{reader}, int(r.ContentLength), func() { _ = controller.SetReadDeadline(time.Now()) })
	if err != nil {
		return err
	}
	defer body.Release()
	return store(body)
}

// parseSegmentPath returns a source with only Broadcast and Index.
func parseSegmentPath(r *http.Request) (source timeline.Source, err error) {
	index, err := strconv.ParseUint(strings.TrimSuffix(r.PathValue("index"), ".ts"), 10, 62)
	if err != nil {
		err = fmt.Errorf("index %.40q is not a non-negative integer", r.PathValue("index"))
	}
	source.Broadcast, source.Index = r.PathValue("broadcast"), int64(index)
	return source, cmp.Or(channel.ValidateName("broadcast", source.Broadcast), err)
}

func (s *Service) parseUpload(r *http.Request) (u upload, err error) {
	if u.source, err = parseSegmentPath(r); err != nil {
		return upload{}, err
	}
	if text := r.Header.Get(httpapi.StartRevisionHeader); text != "" && u.source.Index == 0 {
		revision, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return upload{}, fmt.Errorf("header %s %.40q is not a non-negative integer", httpapi.StartRevisionHeader, text)
		}
		u.startRevision = int64(revision)
	}
	if r.ContentLength > media.MaxSegmentSize {
		return upload{}, newStatusError(http.StatusRequestEntityTooLarge, "body is too large: %d bytes; the limit is %d", r.ContentLength, media.MaxSegmentSize)
	}
	query := r.URL.Query()
	if query.Has("bandwidthtest") {
		return upload{}, errNumberedBandwidthTest
	}
	for name, flag := range map[string]*bool{
		"discontinuity": &u.source.Discontinuity, "ends_in_gop": &u.source.Info.EndsInGOP, "extra_audio": &u.hasExtraAudio,
		"video_pause": &u.HasVideoPause, "shortened_pause": &u.HasVideoPause, "track_gap": &u.HasTrackGap, "audio_overlap": &u.HasAudioOverlap,
		"needs_preroll": &u.source.NeedsPreroll, "must_continue": &u.source.MustContinue, "takeover": &u.source.IsTakeover, "open": &u.source.IsOpen,
	} {
		if !query.Has(name) {
			continue
		}
		if *flag, err = strconv.ParseBool(query.Get(name)); err != nil {
			return upload{}, fmt.Errorf("parameter %s %.40q is not true or false", name, query.Get(name))
		}
	}
	contentType := r.Header.Get("Content-Type")
	switch mediaType, _, _ := mime.ParseMediaType(contentType); {
	case contentType == "" || mediaType == "video/mp2t":
		if u.exactDuration, err = parseSeconds(query, "exact_duration", media.MaxSegmentDuration); err == nil {
			u.keyframeInterval, err = parseSeconds(query, "keyframe_interval", segmenter.MaxKeyframeInterval)
		}
		if err == nil {
			u.source.PrerollDuration, err = parseSeconds(query, "preroll_duration", maxStatedPreroll)
		}
	case mediaType != "application/octet-stream":
		err = newStatusError(http.StatusUnsupportedMediaType, "Content-Type %.80q is not video/mp2t or application/octet-stream", contentType)
	case !s.options.AllowOpaque:
		err = newStatusError(http.StatusUnsupportedMediaType, "application/octet-stream is accepted only with the synthetic encoder; send video/mp2t")
	default:
		if u.keyframeInterval, err = parseSeconds(query, "keyframe_interval", media.MaxSegmentDuration); err == nil {
			u.keyframeInterval = cmp.Or(u.keyframeInterval, opaqueKeyframeInterval)
			u.source.Info, err = parseOpaqueInfo(query, u.keyframeInterval)
		}
	}
	if err == nil {
		err = u.parseParts(query)
	}
	return u, err
}

// parseSeconds returns 0 if the parameter is absent.
func parseSeconds(query url.Values, name string, limit time.Duration) (time.Duration, error) {
	if !query.Has(name) {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(query.Get(name), 64)
	if isInRange := seconds >= 1e-5 && seconds <= limit.Seconds(); err != nil || !isInRange {
		return 0, fmt.Errorf("parameter %s %.40q must be a number of seconds above 0 and at most %v", name, query.Get(name), limit.Seconds())
	}
	return time.Duration(math.Round(seconds * float64(time.Second))), nil
}

// opaqueKeyframeInterval is the default of an opaque segment, and of most publishers.
const opaqueKeyframeInterval = 2 * time.Second

// parseOpaqueInfo describes a 16:9 source from parameters such as duration=4&source=1080p60.
func parseOpaqueInfo(query url.Values, keyframeInterval time.Duration) (media.SegmentInfo, error) {
	const minHeight, maxHeight = media.MinDimension, 2160
	duration, err := parseSeconds(query, "duration", media.MaxSegmentDuration)
	if err != nil {
		return media.SegmentInfo{}, err
	}
	match := opaqueSourcePattern.FindStringSubmatch(query.Get("source"))
	if duration == 0 || match == nil {
		return media.SegmentInfo{}, fmt.Errorf("application/octet-stream needs parameters such as duration=4&source=1080p60, got duration %.40q and source %.40q",
			query.Get("duration"), query.Get("source"))
	}
	height, _ := strconv.Atoi(match[1])
	frameRate, _ := strconv.ParseFloat(match[2], 64)
	if height < minHeight || height > maxHeight || frameRate < 1 || frameRate > media.MaxFrameRate {
		return media.SegmentInfo{}, fmt.Errorf("parameter source %q must have %d to %d lines and 1 to %d frames per second", match[0], minHeight, maxHeight, media.MaxFrameRate)
	}
	info := media.SegmentInfo{
		Format: media.Format{
			Width: (height * 16 / 9) &^ 1, Height: height, FrameRate: frameRate,
			VideoCodec: opaqueVideoCodec, AudioCodec: aac.DefaultAudioCodec,
		},
		Duration: duration, Opaque: true,
	}
	setOpaqueFrames(&info, keyframeInterval)
	return info, nil
}

// setOpaqueFrames derives FrameCount and Keyframes from the duration and the frame rate.
func setOpaqueFrames(info *media.SegmentInfo, keyframeInterval time.Duration) {
	gopLength := max(1, int(math.Round(keyframeInterval.Seconds()*info.FrameRate)))
	info.FrameCount = max(1, int(math.Round(info.Duration.Seconds()*info.FrameRate)))
	info.Keyframes = media.SelectKeyframes(info.FrameCount, func(index int) bool { return index%gopLength == 0 })
}
