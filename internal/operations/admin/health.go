package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// ChannelHealth is the response of GET /v1/channels/{channel}/health. A broadcaster sees it, so it names no server or worker.
type ChannelHealth struct {
	Channel string `json:"channel"`
	State   string `json:"state"` // healthy, starving, offline or disabled.
	// The following fields are zero while the channel is offline.
	channel.Health
	Width                   int      `json:"width"`
	Height                  int      `json:"height"`
	KeyframeIntervalSeconds float64  `json:"keyframe_interval_seconds"`
	Warnings                []string `json:"warnings"`

	LastDisconnect *channel.Disconnect `json:"last_disconnect,omitempty"`
}

func (h *Handler) getChannelHealth(r *http.Request) (int, any, error) {
	found, err := h.registry.ReadChannel(r.Context(), r.PathValue("channel"))
	if err != nil {
		return 0, nil, err
	}
	status, err := h.registry.ReadPublisherStatus(r.Context(), found.ID)
	if err != nil {
		return 0, nil, err
	}
	health := ChannelHealth{Channel: found.Name, State: "disabled", Warnings: []string{}, LastDisconnect: status.LastDisconnect}
	if found.Disabled {
		return http.StatusOK, health, nil
	}
	description, err := h.describeChannel(r.Context(), found.ID)
	switch {
	case err != nil:
		return 0, nil, fmt.Errorf("the owner of channel %q did not answer", found.Name)
	case description.Health == nil && description.Live && len(description.Segments) > 0:
		return 0, nil, fmt.Errorf("the owner of channel %q runs release 0.3, which measures no health", found.Name)
	case description.Health == nil:
		health.State = "offline"
		return http.StatusOK, health, nil
	case description.Health.Pace == channel.PaceStarving:
		health.State = "starving"
	default:
		health.State = "healthy"
	}
	health.Health, health.Width, health.Height = *description.Health, description.Format.Width, description.Format.Height
	if input := status.Input; input != nil {
		health.KeyframeIntervalSeconds, health.Warnings = input.KeyframeIntervalSeconds, append(health.Warnings, input.Warnings...)
	}
	return http.StatusOK, health, nil
}

// GetChannelHealth returns how a channel's source arrives.
func (c *Client) GetChannelHealth(ctx context.Context, name string) (ChannelHealth, error) {
	return callAPI[ChannelHealth](ctx, c, request{method: http.MethodGet, path: getChannelPath(name) + "/health"})
}
