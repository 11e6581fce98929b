package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

// overriddenField lists the keys that the API has set. An update ignores it, so that a response is a valid request.
const overriddenField = "overridden"

// Settings is the body of /v1/settings. It is nested like the configuration file.
type Settings map[string]any

// FlattenKeys returns each value's text by its key in the configuration, such as webhook.url.
func (s Settings) FlattenKeys() (registry.Settings, error) {
	values := registry.Settings{}
	return values, flattenSection(values, "", s)
}

func flattenSection(values registry.Settings, prefix string, section map[string]any) error {
	for name, value := range section {
		key := prefix + name
		if _, isRepeated := values[key]; isRepeated {
			return fmt.Errorf("%w: setting %.80q is repeated", registry.ErrInvalidArgument, key)
		}
		switch value := value.(type) {
		case map[string]any:
			if err := flattenSection(values, key+".", value); err != nil {
				return err
			}
		case string:
			values[key] = value
		default:
			if key != overriddenField {
				text, _ := json.Marshal(value) // It was decoded from JSON.
				values[key] = string(text)
			}
		}
	}
	return nil
}

// IsOverridden reports whether the API has set key.
func (s Settings) IsOverridden(key string) bool {
	keys, _ := s[overriddenField].([]any)
	return slices.Contains(keys, any(key))
}

func (h *Handler) describeSettings(overrides registry.Versioned[registry.Settings]) versionedBody {
	settings := Settings{overriddenField: append([]string{}, slices.Sorted(maps.Keys(overrides.Value))...)}
	for key, value := range h.resolveSettings(overrides.Value) {
		section, names := settings, strings.Split(key, ".")
		for _, name := range names[:len(names)-1] {
			if section[name] == nil {
				section[name] = Settings{}
			}
			section = section[name].(Settings)
		}
		section[names[len(names)-1]] = value
	}
	return versionedBody{overrides.Version, settings}
}

func (h *Handler) getSettings(r *http.Request) (int, any, error) {
	overrides, err := h.registry.ReadSettings(r.Context())
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, h.describeSettings(overrides), nil
}

// settingsUpdate keeps the text of numbers.
type settingsUpdate struct{ Settings }

func (u *settingsUpdate) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder.Decode(&u.Settings)
}

func (h *Handler) putSettings(r *http.Request) (int, any, error) {
	body, err := decodeBody[settingsUpdate](r, maxBodySize)
	if err != nil {
		return 0, nil, err
	}
	update, err := body.FlattenKeys()
	if err != nil {
		return 0, nil, err
	}
	precondition, err := ParsePrecondition(r)
	if err != nil {
		return 0, nil, err
	}
	overrides, err := h.registry.UpdateSettings(r.Context(), update, precondition)
	if err != nil {
		return 0, nil, err
	}
	h.logChange(r, "settings updated", "keys", slices.Sorted(maps.Keys(update))) // A value may hold a credential.
	return http.StatusOK, h.describeSettings(overrides), nil
}

// GetSettings returns the cluster-wide settings that can change without a restart.
func (c *Client) GetSettings(ctx context.Context) (Settings, error) {
	return callAPI[Settings](ctx, c, request{method: http.MethodGet, path: "/v1/settings"})
}

// UpdateSettings changes the keys of update.
func (c *Client) UpdateSettings(ctx context.Context, update registry.Settings) (Settings, error) {
	return writeConditionally[Settings](ctx, c, "/v1/settings", func(bool) (conditionalWrite, error) {
		return conditionalWrite{request: request{method: http.MethodPut, path: "/v1/settings", body: update}, isGuarded: update.MayLoosenAccess()}, nil
	})
}
