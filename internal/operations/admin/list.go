package admin

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

const (
	defaultPageSize = 100
	// MaxPageSize is the largest ChannelQuery.Limit.
	MaxPageSize = 25_000
)

// ChannelQuery selects a page of channels.
type ChannelQuery struct {
	Search string // A part of the name, in any case.
	Live   *bool
	Order  registry.ChannelOrder
	After  string // ChannelPage.Next of the previous page.
	Limit  int
}

// ChannelPage is the response of GET /v1/channels.
type ChannelPage struct {
	Channels []Channel `json:"channels"`
	Total    int       `json:"total"`          // Matches on all pages.
	Next     string    `json:"next,omitempty"` // Empty on the last page.
}

func (h *Handler) listChannels(r *http.Request) (int, any, error) {
	query, err := parseChannelQuery(r.URL.Query())
	if err != nil {
		return 0, nil, err
	}
	directory, err := h.registry.ReadDirectory(r.Context())
	return http.StatusOK, listing(func() any {
		selected := directory.SelectChannels(registry.ChannelSelection{Search: query.Search, Live: query.Live, Order: query.Order, After: parseCursor(query.After), Limit: query.Limit})
		page := ChannelPage{Channels: make([]Channel, len(selected.Channels)), Total: selected.Total}
		for index, match := range selected.Channels {
			page.Channels[index] = h.convertChannel(match, "")
		}
		if selected.HasMore {
			page.Next = formatCursor(query.Order, selected.Channels[query.Limit-1])
		}
		return page
	}), err
}

// formatCursor returns the sort key of the last channel of a page: NAME or NAME:VIEWERS.
func formatCursor(order registry.ChannelOrder, last channel.Channel) string {
	if order == registry.OrderByViewers {
		return fmt.Sprintf("%s:%d", last.Name, last.Viewers)
	}
	return last.Name
}

func parseCursor(cursor string) *registry.ChannelPosition {
	if cursor == "" {
		return nil
	}
	name, count, _ := strings.Cut(cursor, ":")
	viewers, _ := strconv.Atoi(count) // Any string is a valid position; without a count it has 0 viewers.
	return &registry.ChannelPosition{Name: name, Viewers: viewers}
}

func parseChannelQuery(values url.Values) (ChannelQuery, error) {
	query := ChannelQuery{Order: registry.OrderByName, Limit: defaultPageSize}
	for name := range values {
		value := values.Get(name)
		switch name {
		case "search":
			query.Search = value
		case "after":
			query.After = value
		case "sort":
			if query.Order = registry.ChannelOrder(value); !slices.Contains([]registry.ChannelOrder{registry.OrderByName, registry.OrderNatural, registry.OrderByViewers}, query.Order) {
				return query, fmt.Errorf("%w: sort is %.80q, expected name, natural or viewers", registry.ErrInvalidArgument, value)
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
	if q.Order != "" {
		values.Set("sort", string(q.Order))
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	return values.Encode()
}
