package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

// LadderList is the response of GET /v1/ladders.
type LadderList struct {
	Ladders []registry.Ladder `json:"ladders"`
}

func (h *Handler) listLadders(r *http.Request) (int, any, error) {
	ladders, err := h.registry.ListLadders(r.Context())
	return http.StatusOK, LadderList{ladders}, err
}

func (h *Handler) getLadder(r *http.Request) (int, any, error) {
	found, err := h.registry.ReadLadder(r.Context(), r.PathValue("name"))
	if err != nil || found.Value.Name == channel.DefaultLadder {
		return http.StatusOK, found.Value, err
	}
	return http.StatusOK, versionedBody{found.Version, found.Value}, nil
}

// putLadder accepts the body of a read, which has the name.
func (h *Handler) putLadder(r *http.Request) (int, any, error) {
	ladder, bodyErr := decodeBody[registry.Ladder](r, maxBodySize)
	precondition, err := ParsePrecondition(r)
	if err := cmp.Or(bodyErr, err); err != nil {
		return 0, nil, err
	}
	if ladder.Name = cmp.Or(ladder.Name, r.PathValue("name")); ladder.Name != r.PathValue("name") {
		return 0, nil, fmt.Errorf("%w: name is %.80q, expected that in the path or none", registry.ErrInvalidArgument, ladder.Name)
	}
	stored, isCreated, err := h.registry.PutLadder(r.Context(), ladder, precondition)
	if err != nil {
		return 0, nil, err
	}
	h.logChange(r, "ladder stored", "ladder", ladder.Name)
	status := http.StatusOK
	if isCreated {
		status = http.StatusCreated
	}
	return status, versionedBody{stored.Version, stored.Value}, nil
}

func (h *Handler) deleteLadder(r *http.Request) (int, any, error) {
	precondition, err := ParsePrecondition(r)
	if err := cmp.Or(err, DiscardBody(r)); err != nil {
		return 0, nil, err
	}
	if err = h.registry.DeleteLadder(r.Context(), r.PathValue("name"), precondition); err == nil {
		h.logChange(r, "ladder deleted", "ladder", r.PathValue("name"))
	}
	return http.StatusNoContent, nil, err
}

func getLadderPath(name string) string { return "/v1/ladders/" + url.PathEscape(name) }

// ListLadders returns the configured ladder and the named ones.
func (c *Client) ListLadders(ctx context.Context) (LadderList, error) {
	return callAPI[LadderList](ctx, c, request{method: http.MethodGet, path: "/v1/ladders"})
}

// GetLadder returns one ladder.
func (c *Client) GetLadder(ctx context.Context, name string) (registry.Ladder, error) {
	return callAPI[registry.Ladder](ctx, c, request{method: http.MethodGet, path: getLadderPath(name)})
}

// PutLadder creates or replaces a ladder.
func (c *Client) PutLadder(ctx context.Context, ladder registry.Ladder) (registry.Ladder, error) {
	path := getLadderPath(ladder.Name)
	return writeConditionally[registry.Ladder](ctx, c, path, func(bool) (conditionalWrite, error) {
		return conditionalWrite{request{method: http.MethodPut, path: path, body: ladder}, true}, nil
	})
}

// DeleteLadder deletes a ladder that no channel names.
func (c *Client) DeleteLadder(ctx context.Context, name string) error {
	path := getLadderPath(name)
	_, err := writeConditionally[any](ctx, c, path, func(bool) (conditionalWrite, error) {
		return conditionalWrite{request{method: http.MethodDelete, path: path}, true}, nil
	})
	return err
}
