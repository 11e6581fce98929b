package admin

import (
	"cmp"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/operations/outcomes"
)

// Channel is a channel's settings and whether it is playable.
type Channel struct {
	Name      string `json:"name"`
	ID        string `json:"id"`
	Viewers   int    `json:"viewers"`
	Priority  int    `json:"priority"`
	Protected bool   `json:"protected"`
	Disabled  bool   `json:"disabled"`
	Live      bool   `json:"live"`
	// StartedAt is set while the channel is live, unless release 0.3 has announced its broadcast.
	StartedAt    time.Time `json:"started_at,omitzero"`
	ThumbnailURL string    `json:"thumbnail_url"` // A path.
	// LatencyMode is that of the next broadcast: the channel's own, or else the cluster's default.
	LatencyMode    channel.LatencyMode    `json:"latency_mode"`
	Record         bool                   `json:"record"`
	PlaybackPolicy channel.PlaybackPolicy `json:"playback_policy"`
	Ladder         string                 `json:"ladder"`
	MaxBitrate     int                    `json:"max_bitrate"` // Bits per second; 0 for no limit.
	// StreamKey and SRTPassphrase are present only in the response to the request that set the key.
	StreamKey     string `json:"stream_key,omitempty"`
	SRTPassphrase string `json:"srt_passphrase,omitempty"`
}

// ChannelDetail is the response of GET /v1/channels/{channel}.
type ChannelDetail struct {
	Channel
	registry.PublisherStatus
	Broadcast string `json:"broadcast,omitempty"`
	// BroadcastLadder is the name of the ladder that Segments have. Ladder is that of the next broadcast.
	BroadcastLadder string                        `json:"broadcast_ladder,omitempty"`
	Segments        []timeline.SegmentDescription `json:"segments"` // Oldest first.
	// SegmentsError says why Segments is empty if the channel's owner did not answer.
	SegmentsError string `json:"segments_error,omitempty"`
	// EndReason says why Broadcast has ended. It is empty while the channel is live.
	EndReason string `json:"end_reason,omitempty"`
	// SilenceSeconds is the time since the last segment of a live channel whose next one is overdue, and otherwise 0.
	SilenceSeconds int `json:"silence_seconds,omitempty"`
	// StandbyCount is the number of streams that wait for the live one to end.
	StandbyCount int `json:"standby_count,omitempty"`
}

// ViewerUpdate is the body of PUT /v1/viewers.
type ViewerUpdate struct {
	Viewers map[string]int `json:"viewers"` // By channel name.
}

// ViewerUpdateResult is the response of PUT /v1/viewers.
type ViewerUpdateResult struct {
	Updated int      `json:"updated"`
	Unknown []string `json:"unknown"` // Names without a channel.
}

func (h *Handler) convertChannel(c channel.Channel, streamKey string) Channel {
	var passphrase string
	if streamKey != "" && h.derivePassphrase != nil {
		passphrase = h.derivePassphrase(c)
	}
	if c.LatencyMode == "" && h.getLatencyMode != nil {
		c.LatencyMode = h.getLatencyMode()
	}
	state, isLive := h.registry.GetLiveState(c.ID)
	if c.Disabled {
		state, isLive = channel.LiveState{}, false
	}
	return Channel{
		Name: c.Name, ID: c.ID.String(), Viewers: c.Viewers, Priority: c.Priority, Protected: c.Protected, Disabled: c.Disabled,
		Live: isLive, StartedAt: state.StartedAt, ThumbnailURL: "/hls/" + c.Name + "/" + hls.ThumbnailFileName,
		LatencyMode: cmp.Or(c.LatencyMode, channel.LatencyStandard), Record: c.Record,
		PlaybackPolicy: cmp.Or(c.PlaybackPolicy, channel.PlaybackPublic), Ladder: cmp.Or(c.Ladder, channel.DefaultLadder), MaxBitrate: c.MaxBitrate,
		StreamKey: streamKey, SRTPassphrase: passphrase,
	}
}

func (h *Handler) putChannel(r *http.Request) (int, any, error) {
	update, err := decodeBody[registry.ChannelUpdate](r, maxBodySize)
	if err == nil {
		update.MustExist, err = parseFlag(r, "must_exist")
	}
	if err == nil {
		update.Precondition, err = ParsePrecondition(r)
	}
	if err != nil {
		return 0, nil, err
	}
	result, err := h.registry.PutChannel(r.Context(), r.PathValue("channel"), update)
	if err != nil {
		return 0, nil, err
	}
	if update.Disabled != nil && *update.Disabled && !result.IsCreated {
		var group sync.WaitGroup
		if result.IsNewBan { // The retention may have risen since an earlier ban.
			group.Go(func() { h.withdrawRecentItems(r.Context(), result.Channel) })
		}
		h.recordBanAsEnd(r.Context(), result.Channel.ID)
		group.Wait()
	}
	status := http.StatusOK
	if result.IsCreated {
		status = http.StatusCreated
	} else if update.Disabled != nil || update.Protected != nil || update.StreamKey != nil || update.PlaybackPolicy != nil || update.OpenSavedMedia || update.Record != nil {
		h.logChange(r, "channel updated", "channel", result.Channel.Name, "disabled", result.Channel.Disabled,
			"protected", result.Channel.Protected, "signed", result.Channel.IsSigned(), "opened_saved_media", update.OpenSavedMedia,
			"record", result.Channel.Record, "has_new_key", update.StreamKey != nil)
	}
	return status, versionedBody{result.Version, h.convertChannel(result.Channel, result.StreamKey)}, nil
}

func (h *Handler) rotateKey(r *http.Request) (int, any, error) {
	precondition, err := ParsePrecondition(r)
	if err := cmp.Or(err, DiscardBody(r)); err != nil {
		return 0, nil, err
	}
	result, err := h.registry.RotateStreamKey(r.Context(), r.PathValue("channel"), precondition)
	if err != nil {
		return 0, nil, err
	}
	h.logChange(r, "stream key rotated", "channel", result.Channel.Name)
	return http.StatusOK, versionedBody{result.Version, h.convertChannel(result.Channel, result.StreamKey)}, nil
}

func (h *Handler) deleteChannel(r *http.Request) (int, any, error) {
	precondition, err := ParsePrecondition(r)
	if err := cmp.Or(err, DiscardBody(r)); err != nil {
		return 0, nil, err
	}
	version, err := h.registry.DeleteChannel(r.Context(), r.PathValue("channel"), precondition)
	if err != nil {
		return 0, nil, err
	}
	h.logChange(r, "channel deleted", "channel", r.PathValue("channel"))
	return http.StatusNoContent, versionedBody{version: version}, nil
}

func (h *Handler) getChannel(r *http.Request) (int, any, error) {
	isSettingsOnly, err := parseFlag(r, "settings_only")
	if err != nil {
		return 0, nil, err
	}
	found, err := h.registry.ReadChannel(r.Context(), r.PathValue("channel"))
	if errors.Is(err, channel.ErrNotFound) {
		return 0, versionedBody{version: found.Version}, err
	} else if err != nil {
		return 0, nil, err
	}
	detail := ChannelDetail{Channel: h.convertChannel(found.Channel, ""), Segments: []timeline.SegmentDescription{}}
	if isSettingsOnly {
		return http.StatusOK, versionedBody{found.Version, detail}, nil
	}
	if detail.PublisherStatus, err = h.registry.ReadPublisherStatus(r.Context(), found.ID); err != nil {
		return 0, nil, err
	}
	description, err := h.describeChannel(r.Context(), found.ID)
	if err != nil {
		detail.SegmentsError = err.Error()
	}
	detail.Broadcast, detail.Segments = description.Broadcast, append(detail.Segments, description.Segments...)
	detail.StandbyCount = description.StandbyCount
	if description.Ladder != nil && len(description.Segments) > 0 {
		detail.BroadcastLadder = cmp.Or(description.Ladder.Name, channel.DefaultLadder)
	}
	if !detail.Live && !description.Live && description.Broadcast != "" {
		detail.EndReason = explainEnd(description.Broadcast, detail.PublisherStatus)
	}
	if description.Live && description.Silence > outcomes.MaxSourceInterval {
		detail.SilenceSeconds = int(description.Silence / time.Second)
	}
	return http.StatusOK, versionedBody{found.Version, detail}, nil
}

func (h *Handler) updateViewers(r *http.Request) (int, any, error) {
	update, err := decodeBody[ViewerUpdate](r, maxBulkBodySize)
	if err != nil {
		return 0, nil, err
	}
	unknown, err := h.registry.UpdateViewers(r.Context(), update.Viewers)
	return http.StatusOK, ViewerUpdateResult{len(update.Viewers) - len(unknown), append([]string{}, unknown...)}, err
}
