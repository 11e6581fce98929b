package admin

import (
	"cmp"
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
	// MaxPageSize is the largest ChannelQuery.Limit. Each page costs a visit of all channels, so a full list needs large ones.
	MaxPageSize = 25_000
)

// ChannelOrder is the order of a channel list.
type ChannelOrder string

// Channel orders.
const (
	OrderByName  ChannelOrder = "name"    // Bytewise; the default.
	OrderNatural ChannelOrder = "natural" // By CompareNames.
	// OrderByViewers lists the most watched channels first, and equal ones in OrderNatural. Counts that
	// change between two pages may make a channel appear twice or not at all.
	OrderByViewers ChannelOrder = "viewers"
)

// ChannelQuery selects a page of channels.
type ChannelQuery struct {
	Search string // A part of the name, in any case.
	Live   *bool
	Order  ChannelOrder
	After  string // ChannelPage.Next of the previous page.
	Limit  int
}

// ChannelPage is the response of GET /v1/channels.
type ChannelPage struct {
	Channels []Channel `json:"channels"`
	Total    int       `json:"total"`          // Matches on all pages.
	Next     string    `json:"next,omitempty"` // Empty on the last page.
}

// listChannels visits every channel once, and sorts only candidates for the page.
func (h *Handler) listChannels(r *http.Request) (int, any, error) {
	query, err := parseChannelQuery(r.URL.Query())
	if err != nil {
		return 0, nil, err
	}
	search, cursor := strings.ToLower(query.Search), parseCursor(query.After)
	page := ChannelPage{Channels: []Channel{}}
	// Once isCut is set, candidates[:query.Limit] is sorted, and a match beyond it has been dropped.
	var candidates []channel.Channel
	var isCut bool
	cutCandidates := func() {
		slices.SortFunc(candidates, query.Order.compare)
		if len(candidates) > query.Limit {
			candidates, isCut = candidates[:query.Limit], true
		}
	}
	err = h.registry.VisitChannels(r.Context(), func(c channel.Channel) {
		if (search != "" && !strings.Contains(strings.ToLower(c.Name), search)) || (query.Live != nil && *query.Live != h.isLive(c)) {
			return
		}
		page.Total++
		if (isCut && query.Order.compare(c, candidates[query.Limit-1]) > 0) || (query.After != "" && query.Order.compare(c, cursor) <= 0) {
			return
		}
		if candidates = append(candidates, c); len(candidates) == 2*query.Limit {
			cutCandidates()
		}
	})
	if cutCandidates(); isCut {
		page.Next = query.Order.formatCursor(candidates[query.Limit-1])
	}
	for _, match := range candidates {
		page.Channels = append(page.Channels, h.convertChannel(match, ""))
	}
	return http.StatusOK, page, err
}

func (o ChannelOrder) compare(a, b channel.Channel) int {
	switch {
	case o == OrderByName:
		return strings.Compare(a.Name, b.Name)
	case o == OrderByViewers && a.Viewers != b.Viewers:
		return cmp.Compare(b.Viewers, a.Viewers)
	}
	return CompareNames(a.Name, b.Name)
}

// CompareNames orders runs of digits by their value, so ch-2 precedes ch-100. Only equal names compare equal.
func CompareNames(a, b string) int {
	for x, y := a, b; x != "" || y != ""; {
		xDigits, yDigits := countDigits(x), countDigits(y)
		var order int
		switch {
		case xDigits > 0 && yDigits > 0:
			xValue, yValue := strings.TrimLeft(x[:xDigits], "0"), strings.TrimLeft(y[:yDigits], "0")
			order, x, y = cmp.Or(len(xValue)-len(yValue), strings.Compare(xValue, yValue)), x[xDigits:], y[yDigits:]
		case x == "" || y == "":
			order = len(x) - len(y)
		default:
			order, x, y = cmp.Compare(x[0], y[0]), x[1:], y[1:]
		}
		if order != 0 {
			return order
		}
	}
	return strings.Compare(a, b)
}

func countDigits(text string) (count int) {
	for count < len(text) && '0' <= text[count] && text[count] <= '9' {
		count++
	}
	return count
}

// formatCursor returns the sort key of the last channel of a page: NAME or NAME:VIEWERS.
func (o ChannelOrder) formatCursor(last channel.Channel) string {
	if o == OrderByViewers {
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
	query := ChannelQuery{Order: OrderByName, Limit: defaultPageSize}
	for name := range values {
		value := values.Get(name)
		switch name {
		case "search":
			query.Search = value
		case "after":
			query.After = value
		case "sort":
			if query.Order = ChannelOrder(value); !slices.Contains([]ChannelOrder{OrderByName, OrderNatural, OrderByViewers}, query.Order) {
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
