package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/delivery/playlist"
)

const (
	defaultPageSize = 100
	// MaxPageSize is the largest ChannelQuery.Limit.
	MaxPageSize     = 1000
	describeTimeout = 2 * time.Second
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
	// StreamKey is present only in the response to the request that set it.
	StreamKey string `json:"stream_key,omitempty"`
}

// ChannelDetail is the response of GET /v1/channels/{channel}.
type ChannelDetail struct {
	Channel
	registry.PublisherStatus
	Broadcast string                        `json:"broadcast,omitempty"`
	Segments  []playlist.SegmentDescription `json:"segments"` // Oldest first.
	// SegmentsError says why Segments is empty if the channel's owner did not answer.
	SegmentsError string `json:"segments_error,omitempty"`
}

// ChannelQuery selects a page of channels.
type ChannelQuery struct {
	Search string // A part of the name, in any case.
	Live   *bool
	// SortsByViewers lists the most watched channels first. Counts that change between two pages may
	// make a channel appear twice or not at all.
	SortsByViewers bool
	After          string // ChannelPage.Next of the previous page.
	Limit          int
}

// ChannelPage is the response of GET /v1/channels.
type ChannelPage struct {
	Channels []Channel `json:"channels"`       // Sorted as the query asks; by name by default.
	Total    int       `json:"total"`          // Matches on all pages.
	Next     string    `json:"next,omitempty"` // Empty on the last page.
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

func (h *Handler) isLive(c channel.Channel) bool { return !c.Disabled && h.registry.IsLive(c.ID) }

func (h *Handler) convertChannel(c channel.Channel, streamKey string) Channel {
	return Channel{c.Name, c.ID.String(), c.Viewers, c.Priority, c.Protected, c.Disabled, h.isLive(c), streamKey}
}

func (h *Handler) putChannel(r *http.Request) (int, any, error) {
	update, err := decodeBody[registry.ChannelUpdate](r, maxBodySize)
	if err != nil {
		return 0, nil, err
	}
	result, err := h.registry.PutChannel(r.Context(), r.PathValue("channel"), update)
	if err != nil {
		return 0, nil, err
	}
	status := http.StatusOK
	if result.IsCreated {
		status = http.StatusCreated
	} else if update.Disabled != nil || update.Protected != nil || update.StreamKey != nil {
		h.logChange(r, "channel updated", "channel", result.Channel.Name, "disabled", result.Channel.Disabled,
			"protected", result.Channel.Protected, "has_new_key", update.StreamKey != nil)
	}
	return status, h.convertChannel(result.Channel, result.StreamKey), nil
}

func (h *Handler) rotateKey(r *http.Request) (int, any, error) {
	result, err := h.registry.RotateStreamKey(r.Context(), r.PathValue("channel"))
	if err == nil {
		h.logChange(r, "stream key rotated", "channel", result.Channel.Name)
	}
	return http.StatusOK, h.convertChannel(result.Channel, result.StreamKey), err
}

func (h *Handler) deleteChannel(r *http.Request) (int, any, error) {
	err := h.registry.DeleteChannel(r.Context(), r.PathValue("channel"))
	if err == nil {
		h.logChange(r, "channel deleted", "channel", r.PathValue("channel"))
	}
	return http.StatusNoContent, nil, err
}

func (h *Handler) getChannel(r *http.Request) (int, any, error) {
	found, err := h.registry.ReadChannel(r.Context(), r.PathValue("channel"))
	if err != nil {
		return 0, nil, err
	}
	detail := ChannelDetail{Channel: h.convertChannel(found, ""), Segments: []playlist.SegmentDescription{}}
	if detail.PublisherStatus, err = h.registry.ReadPublisherStatus(r.Context(), found.ID); err != nil {
		return 0, nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), describeTimeout)
	defer cancel()
	description, err := h.describer.DescribeChannel(ctx, found.ID)
	if err != nil {
		detail.SegmentsError = err.Error()
	}
	detail.Broadcast, detail.Segments = description.Broadcast, append(detail.Segments, description.Segments...)
	return http.StatusOK, detail, nil
}

func (h *Handler) listChannels(r *http.Request) (int, any, error) {
	query, err := parseChannelQuery(r.URL.Query())
	if err != nil {
		return 0, nil, err
	}
	search := strings.ToLower(query.Search)
	matches, err := h.registry.ListChannels(r.Context(), func(c channel.Channel) bool {
		return strings.Contains(strings.ToLower(c.Name), search) && (query.Live == nil || *query.Live == h.isLive(c))
	})
	page := ChannelPage{Channels: []Channel{}, Total: len(matches)}
	if query.SortsByViewers {
		slices.SortFunc(matches, query.compare)
	}
	if query.After != "" {
		last := parseCursor(query.After)
		matches = matches[sort.Search(len(matches), func(index int) bool { return query.compare(matches[index], last) > 0 }):]
	}
	if len(matches) > query.Limit {
		matches, page.Next = matches[:query.Limit], query.formatCursor(matches[query.Limit-1])
	}
	for _, match := range matches {
		page.Channels = append(page.Channels, h.convertChannel(match, ""))
	}
	return http.StatusOK, page, err
}

func (q ChannelQuery) compare(a, b channel.Channel) int {
	if q.SortsByViewers && a.Viewers != b.Viewers {
		return cmp.Compare(b.Viewers, a.Viewers)
	}
	return strings.Compare(a.Name, b.Name)
}

// formatCursor returns the sort key of the last channel of a page: NAME or NAME:VIEWERS.
func (q ChannelQuery) formatCursor(last channel.Channel) string {
	if q.SortsByViewers {
		return fmt.Sprintf("%s:%d", last.Name, last.Viewers)
	}
	return last.Name
}

func parseCursor(cursor string) channel.Channel {
	name, count, _ := strings.Cut(cursor, ":")
	viewers, _ := strconv.Atoi(count) // Any string is a valid position; without a count it has 0 viewers.
	return channel.Channel{Name: name, Viewers: viewers}
}

func parseChannelQuery(values url.Values) (ChannelQuery, error) {
	query := ChannelQuery{Limit: defaultPageSize}
	for name := range values {
		value := values.Get(name)
		switch name {
		case "search":
			query.Search = value
		case "after":
			query.After = value
		case "sort":
			if query.SortsByViewers = value == "viewers"; !query.SortsByViewers && value != "name" {
				return query, fmt.Errorf("%w: sort is %.80q, expected name or viewers", registry.ErrInvalidArgument, value)
			}
		case "live":
			isLive, err := strconv.ParseBool(value)
			if err != nil {
				return query, fmt.Errorf("%w: live is %.80q, expected true or false", registry.ErrInvalidArgument, value)
			}
			query.Live = &isLive
		case "limit":
			if query.Limit, _ = strconv.Atoi(value); query.Limit < 1 || query.Limit > MaxPageSize {
				return query, fmt.Errorf("%w: limit is %.80q, expected 1 to %d", registry.ErrInvalidArgument, value, MaxPageSize)
			}
		default:
			return query, fmt.Errorf("%w: unknown parameter %.80q, expected search, live, sort, after or limit", registry.ErrInvalidArgument, name)
		}
	}
	return query, nil
}

func (q ChannelQuery) encode() string {
	values := url.Values{"search": {q.Search}, "after": {q.After}}
	if q.Live != nil {
		values.Set("live", strconv.FormatBool(*q.Live))
	}
	if q.SortsByViewers {
		values.Set("sort", "viewers")
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	return values.Encode()
}

func (h *Handler) updateViewers(r *http.Request) (int, any, error) {
	update, err := decodeBody[ViewerUpdate](r, maxBulkBodySize)
	if err != nil {
		return 0, nil, err
	}
	unknown, err := h.registry.UpdateViewers(r.Context(), update.Viewers)
	return http.StatusOK, ViewerUpdateResult{len(update.Viewers) - len(unknown), append([]string{}, unknown...)}, err
}
