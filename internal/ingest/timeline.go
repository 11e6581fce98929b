package ingest

import (
	"context"
	"net/http"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/codec/aac"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// findPrevious returns how a channel's playlists end, for a new broadcast or segment to continue them.
// FFmpeg and the players built on it ignore EXT-X-DISCONTINUITY, and mpv freezes for
// as long as timestamps have gone back.
func (s *Service) findPrevious(ctx context.Context, id channel.ID) (previous segmenter.Previous, exists bool, err error) {
	description, err := s.describeChannel(ctx, id)
	if err != nil {
		return previous, false, err
	}
	previous, exists = getPrevious(description)
	return previous, exists, nil
}

func getPrevious(description timeline.Description) (previous segmenter.Previous, exists bool) {
	if len(description.Segments) == 0 {
		return previous, false
	}
	return segmenter.Previous{
		EndTicks: description.EndTicks, Audio: aac.FindAudioConfig(description.Format), IsVideoOnly: description.Live && description.Format.AudioCodec == "",
		HasParts: description.NeedsParts, PTSDelay: description.PTSDelay,
	}, true
}

func (s *Service) describeChannel(ctx context.Context, id channel.ID) (timeline.Description, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	return s.options.Router.DescribeChannel(ctx, id)
}

// findAudioToContinue returns the audio of the silence that source gets if it has no audio frames. For a
// retry it is that of the saved segment, so that the repair yields the same bytes after a change of audio.
func (s *Service) findAudioToContinue(ctx context.Context, id channel.ID, source timeline.Source) (aac.AudioConfig, error) {
	description, err := s.describeChannel(ctx, id)
	if err != nil || len(description.Segments) == 0 {
		return aac.AudioConfig{}, err
	}
	if format, found := description.EarlierFormats[source.Index]; found && description.Broadcast == source.Broadcast {
		return aac.FindAudioConfig(format), nil
	}
	return aac.FindAudioConfig(description.Format), nil
}

// findListedGap returns gap if the previous segment lasts until its end, and otherwise zero. For a retry it
// follows the saved segment, so that the repair yields the same bytes.
func (s *Service) findListedGap(ctx context.Context, id channel.ID, u *upload, gap mpegts.LeadingGap) (mpegts.LeadingGap, error) {
	const maxErrorTicks = media.TicksPerSecond / 2
	if gap.FrameCount == 0 || u.exactDuration > 0 || u.source.Index == 0 {
		return mpegts.LeadingGap{}, nil
	}
	description, err := s.describeChannel(ctx, id)
	startTicks, isKnown := description.StartTicks[u.source.Index]
	if !isKnown {
		_, isKnown = description.StartTicks[u.source.Index-1]
		startTicks = description.EndTicks
	}
	errorTicks := media.UnwrapTimestamp(startTicks-gap.EndTicks, 0)
	if !isKnown || description.Broadcast != u.source.Broadcast || max(errorTicks, -errorTicks) > maxErrorTicks {
		return mpegts.LeadingGap{}, err
	}
	return gap, err
}

// findPrevious is retried like a save, and its failure aborts the session.
func (s *session) findPrevious() (previous segmenter.Previous, exists bool) {
	s.isBlocked.Store(true)
	defer s.isBlocked.Store(false)
	err := s.retryUntilFinal(func() (err error) {
		// The playlists' audio format is unknown while an earlier stream has not saved its first segment.
		for hasWaited := false; ; hasWaited = true {
			if previous, exists, err = s.service.findPrevious(s.saveContext, s.channel.ID); exists || err != nil {
				return err
			}
			if verdict, err := s.claimChannel(); err != nil || verdict == timeline.VerdictPublish && !hasWaited {
				return err
			} else if verdict != timeline.VerdictWait {
				previous, exists, err = s.service.findPrevious(s.saveContext, s.channel.ID)
				return err
			}
			monotonic.Sleep(s.saveContext, claimInterval)
		}
	})
	if err != nil {
		s.abort(err)
	}
	return previous, exists
}

// maxShiftCount lets a stream take over from one that saves segments faster than it can follow.
const maxShiftCount = 3

// continueTimeline moves the session behind what its predecessors have saved since findPrevious.
func (s *session) continueTimeline(ctx context.Context, first *queuedSegment) error {
	previous, exists, err := s.service.findPrevious(ctx, s.channel.ID)
	if exists {
		s.shiftTicks += previous.EndTicks - first.Info.StartTicks
	}
	first.shiftTimestamps(s.shiftTicks)
	return err
}

// shiftTimestamps changes the data in place, until it is totalTicks later than the segmenter's output.
func (q *queuedSegment) shiftTimestamps(totalTicks int64) {
	if ticks := totalTicks - q.shiftTicks; ticks != 0 {
		mpegts.ShiftTimestamps(q.Data, ticks)
		q.Info.StartTicks, q.shiftTicks = (q.Info.StartTicks+ticks)&media.TimestampMask, totalTicks
	}
}

// getTimeline serves publishers of numbered segments, whose timestamps are stored unchanged.
func (s *Service) getTimeline(w http.ResponseWriter, r *http.Request, p publisher) error {
	if broadcast := r.URL.Query().Get("uploading"); broadcast != "" {
		if err := channel.ValidateName("broadcast", broadcast); err != nil {
			return newInputError(err)
		}
		s.reportLateBroadcast(p.channel.ID, broadcast)
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	var revision int64 // A new one, so that no two successive answers have the same, on any servers.
	var description timeline.Description
	group, ctx := errgroup.WithContext(r.Context())
	group.Go(func() (err error) {
		revision, err = s.options.AdvanceRevision(ctx)
		return err
	})
	group.Go(func() (err error) {
		description, err = s.describeChannel(ctx, p.channel.ID)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	w.Header().Set(httpapi.StartRevisionHeader, strconv.FormatInt(max(revision, description.NewestEpoch), 10))
	var timeline struct {
		EndTicks     *int64 `json:"end_ticks,omitempty"`
		PTSDelay     int64  `json:"pts_delay,omitempty"`
		IsVideoOnly  bool   `json:"video_only,omitempty"`
		SampleRate   int    `json:"sample_rate,omitempty"`
		ChannelCount int    `json:"channel_count,omitempty"`
		AcceptsParts bool   `json:"accepts_parts,omitempty"`
		HasParts     bool   `json:"has_parts,omitempty"`
	}
	timeline.AcceptsParts = description.NeedsParts || description.CanNameParts && s.getLatencyMode(p.channel) == channel.LatencyLow
	if previous, exists := getPrevious(description); exists {
		timeline.EndTicks, timeline.IsVideoOnly, timeline.HasParts = &previous.EndTicks, previous.IsVideoOnly, previous.HasParts
		timeline.PTSDelay = previous.PTSDelay
		var format media.Format
		previous.Audio.Describe(&format)
		timeline.SampleRate, timeline.ChannelCount = format.SampleRate, format.ChannelCount
	}
	httpapi.WriteJSON(w, http.StatusOK, timeline)
	return nil
}
