package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/usage"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
)

// Lenders knows the workers of all servers.
type Lenders interface {
	// CollectWorkers returns the page of each server that has answered, by its name.
	CollectWorkers(ctx context.Context, query lending.WorkerQuery) (pages map[string]lending.WorkerPage, missingServers []string)
	ReadUsage(ctx context.Context, pool string, from, to time.Time) (lending.CoreSeconds, error)
	CreateBackup(ctx context.Context, pools []string) ([]usage.Day, error)
	RestoreBackup(ctx context.Context, days []usage.Day) error
}

// WorkerList is the response of GET /v1/workers.
type WorkerList struct {
	Workers        []lending.Worker `json:"workers"`
	Total          int              `json:"total"`
	Next           string           `json:"next,omitempty"`
	MissingServers []string         `json:"missing_servers,omitempty"`
}

// PoolUsage is the response of GET /v1/pools/{pool}/usage.
type PoolUsage struct {
	Pool        string              `json:"pool"`
	From        time.Time           `json:"from"`
	To          time.Time           `json:"to"`
	CoreSeconds lending.CoreSeconds `json:"core_seconds"`
}

// rejectUnknownParameters keeps a mistyped filter from selecting everything.
func rejectUnknownParameters(values url.Values, knownNames ...string) error {
	for name := range values {
		if !slices.Contains(knownNames, name) {
			return fmt.Errorf("%w: unknown parameter %.80q; the route's parameters are %q", registry.ErrInvalidArgument, name, knownNames)
		}
	}
	return nil
}

func (h *Handler) listWorkers(r *http.Request) (int, any, error) {
	values := r.URL.Query()
	if err := rejectUnknownParameters(values, "pool", "search", "after", "limit"); err != nil {
		return 0, nil, err
	}
	limit, err := strconv.Atoi(cmp.Or(values.Get("limit"), strconv.Itoa(defaultPageSize)))
	if err != nil || limit < 1 || limit > MaxPageSize {
		return 0, nil, fmt.Errorf("%w: limit is %.80q, expected 1 to %d", registry.ErrInvalidArgument, values.Get("limit"), MaxPageSize)
	}
	pages, missingServers := h.lenders.CollectWorkers(r.Context(), lending.WorkerQuery{Pool: values.Get("pool"), Search: values.Get("search"), After: values.Get("after"), Limit: limit})
	return http.StatusOK, listing(func() any { return mergeWorkerPages(pages, missingServers, limit) }), nil
}

func mergeWorkerPages(pages map[string]lending.WorkerPage, missingServers []string, limit int) WorkerList {
	list, hasMore := WorkerList{Workers: []lending.Worker{}, MissingServers: missingServers}, false
	for _, server := range slices.Sorted(maps.Keys(pages)) {
		for _, worker := range pages[server].Workers {
			worker.Server = server
			list.Workers = append(list.Workers, worker)
		}
		list.Total, hasMore = list.Total+pages[server].Total, hasMore || pages[server].HasMore
	}
	// A worker that has just moved has two sessions. The newer one counts.
	slices.SortFunc(list.Workers, func(a, b lending.Worker) int {
		return cmp.Or(strings.Compare(a.ID, b.ID), a.ConnectedSeconds-b.ConnectedSeconds)
	})
	list.Workers = slices.CompactFunc(list.Workers, func(a, b lending.Worker) bool { return a.ID == b.ID })
	if hasMore || len(list.Workers) > limit {
		list.Workers = list.Workers[:limit]
		list.Next = list.Workers[limit-1].ID
	}
	return list
}

// parseInstant reads a query parameter that is a time or a day's start in UTC.
func parseInstant(values url.Values, name string, defaultInstant time.Time) (time.Time, error) {
	if !values.Has(name) {
		return defaultInstant, nil
	}
	text := strings.ReplaceAll(values.Get(name), " ", "+") // An offset's sign is often sent unescaped.
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if instant, err := time.Parse(layout, text); err == nil && instant.UTC().Year() >= 1 && instant.UTC().Year() <= 9999 {
			return instant.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("%w: %s is %.80q, expected a time such as 2027-01-31T12:00:00Z, or a date", registry.ErrInvalidArgument, name, values.Get(name))
}

func (h *Handler) getPoolUsage(r *http.Request) (int, any, error) {
	values := r.URL.Query()
	from, fromErr := parseInstant(values, "from", time.Unix(0, 0).UTC())
	to, toErr := parseInstant(values, "to", h.registry.GetTime().UTC().Truncate(time.Second))
	if err := cmp.Or(rejectUnknownParameters(values, "from", "to"), fromErr, toErr); err != nil {
		return 0, nil, err
	} else if to.Before(from) && values.Has("to") {
		return 0, nil, fmt.Errorf("%w: from is %s, which is after to", registry.ErrInvalidArgument, from.Format(time.RFC3339))
	}
	pool, err := h.registry.ReadPool(r.Context(), r.PathValue("pool"))
	if err != nil {
		return 0, nil, err
	}
	seconds, err := h.lenders.ReadUsage(r.Context(), pool.Name, from, to)
	return http.StatusOK, PoolUsage{pool.Name, from, to, seconds}, err
}

// ListWorkers returns one page of workers.
func (c *Client) ListWorkers(ctx context.Context, query lending.WorkerQuery) (WorkerList, error) {
	values := url.Values{"pool": {query.Pool}, "search": {query.Search}, "after": {query.After}, "limit": {strconv.Itoa(query.Limit)}}
	return callAPI[WorkerList](ctx, c, request{method: http.MethodGet, path: "/v1/workers?" + values.Encode()})
}

// GetPoolUsage returns a pool's core-seconds. interval may have the parameters from and to.
func (c *Client) GetPoolUsage(ctx context.Context, pool string, interval url.Values) (PoolUsage, error) {
	return callAPI[PoolUsage](ctx, c, request{method: http.MethodGet, path: "/v1/pools/" + url.PathEscape(pool) + "/usage?" + interval.Encode()})
}
