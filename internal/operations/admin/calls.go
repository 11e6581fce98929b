package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

func getChannelPath(name string) string { return "/v1/channels/" + url.PathEscape(name) }

func getSettingsPath(name string) string { return getChannelPath(name) + "?settings_only=true" }

// PutChannel creates or updates a channel. It ignores update.Precondition.
func (c *Client) PutChannel(ctx context.Context, name string, update registry.ChannelUpdate) (Channel, error) {
	return writeConditionally[Channel](ctx, c, getSettingsPath(name), func(exists bool) (conditionalWrite, error) {
		return buildChannelWrite(name, update, exists), nil
	})
}

// CreateChannel is PutChannel for a channel that must not exist.
func (c *Client) CreateChannel(ctx context.Context, name string, update registry.ChannelUpdate) (Channel, error) {
	return writeConditionally[Channel](ctx, c, getSettingsPath(name), func(exists bool) (conditionalWrite, error) {
		if exists {
			return conditionalWrite{}, fmt.Errorf("channel %q exists; 'sparecast channel rotate-key' gives it a new stream key", name)
		}
		return buildChannelWrite(name, update, false), nil
	})
}

// buildChannelWrite chooses the key of a new channel itself, so that a lost response does not lose it.
func buildChannelWrite(name string, update registry.ChannelUpdate, exists bool) conditionalWrite {
	if !exists && update.StreamKey == nil {
		update.StreamKey = new(registry.NewStreamKey())
	}
	path := getChannelPath(name) + "?must_exist=" + strconv.FormatBool(update.MustExist)
	isGuarded := update.StreamKey != nil || update.Disabled != nil && !*update.Disabled || update.OpenSavedMedia ||
		update.PlaybackPolicy != nil && *update.PlaybackPolicy == channel.PlaybackPublic
	return conditionalWrite{request{method: http.MethodPut, path: path, body: update}, isGuarded}
}

// GetChannel returns a channel with its input status and recent segments.
func (c *Client) GetChannel(ctx context.Context, name string) (ChannelDetail, error) {
	return callAPI[ChannelDetail](ctx, c, request{method: http.MethodGet, path: getChannelPath(name)})
}

// GetChannelHistory returns the outcomes of a channel's segments over outcomes.Retention.
func (c *Client) GetChannelHistory(ctx context.Context, name string) (ChannelHistory, error) {
	return callAPI[ChannelHistory](ctx, c, request{method: http.MethodGet, path: getChannelPath(name) + "/history"})
}

// DeleteChannel deletes a channel.
func (c *Client) DeleteChannel(ctx context.Context, name string) error {
	_, err := writeConditionally[any](ctx, c, getSettingsPath(name), func(bool) (conditionalWrite, error) {
		return conditionalWrite{request{method: http.MethodDelete, path: getChannelPath(name)}, true}, nil
	})
	return err
}

// RotateStreamKey replaces a channel's stream key.
func (c *Client) RotateStreamKey(ctx context.Context, name string) (Channel, error) {
	return c.PutChannel(ctx, name, registry.ChannelUpdate{StreamKey: new(registry.NewStreamKey()), MustExist: true})
}

// ListChannels returns one page of channels.
func (c *Client) ListChannels(ctx context.Context, query ChannelQuery) (ChannelPage, error) {
	return callAPI[ChannelPage](ctx, c, request{method: http.MethodGet, path: "/v1/channels?" + query.encode()})
}

// UpdateViewers sets the viewer counts of many channels.
func (c *Client) UpdateViewers(ctx context.Context, viewersByName map[string]int) (ViewerUpdateResult, error) {
	return callAPI[ViewerUpdateResult](ctx, c, request{method: http.MethodPut, path: "/v1/viewers", body: ViewerUpdate{viewersByName}, timeout: bulkTimeout})
}

// ListPools returns the worker pools.
func (c *Client) ListPools(ctx context.Context) (PoolList, error) {
	return callAPI[PoolList](ctx, c, request{method: http.MethodGet, path: "/v1/pools"})
}

// SetPoolDisabled disables or enables a pool.
func (c *Client) SetPoolDisabled(ctx context.Context, name string, isDisabled bool) (registry.Pool, error) {
	path := "/v1/pools/" + url.PathEscape(name)
	return writeConditionally[registry.Pool](ctx, c, path, func(bool) (conditionalWrite, error) {
		return conditionalWrite{request{method: http.MethodPut, path: path, body: PoolUpdate{&isDisabled}}, !isDisabled}, nil
	})
}

// ListTokens returns the tokens without their secrets.
func (c *Client) ListTokens(ctx context.Context) (TokenList, error) {
	return callAPI[TokenList](ctx, c, request{method: http.MethodGet, path: "/v1/tokens"})
}

// CreateToken creates an admin or join token.
func (c *Client) CreateToken(ctx context.Context, token TokenRequest) (CreatedToken, error) {
	return callAPI[CreatedToken](ctx, c, request{method: http.MethodPost, path: "/v1/tokens", body: token})
}

// RevokeToken revokes a token by its ID.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := callAPI[any](ctx, c, request{method: http.MethodDelete, path: "/v1/tokens/" + url.PathEscape(id)})
	return err
}

// CreateBackup returns an encoded registry.Backup, so that a client of another version drops no field.
func (c *Client) CreateBackup(ctx context.Context) (json.RawMessage, error) {
	return callAPI[json.RawMessage](ctx, c, request{method: http.MethodGet, path: "/v1/backup", timeout: bulkTimeout})
}

// AddRevocations revokes tokens, also those that a later restore adds.
func (c *Client) AddRevocations(ctx context.Context, revocations registry.Revocations) error {
	_, err := c.sendRequest(ctx, request{method: http.MethodPost, path: "/v1/revocations", body: RevocationList{revocations}, timeout: bulkTimeout})
	return err
}

// GetStatus returns the cluster's status.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callAPI[Status](ctx, c, request{method: http.MethodGet, path: "/v1/status"})
}

// DrainServer makes a server hand over its work.
func (c *Client) DrainServer(ctx context.Context, name string) error {
	return c.writeDrain(ctx, http.MethodPost, name)
}

// ResumeServer ends a server's drain.
func (c *Client) ResumeServer(ctx context.Context, name string) error {
	return c.writeDrain(ctx, http.MethodDelete, name)
}

func (c *Client) writeDrain(ctx context.Context, method, name string) error {
	path := "/v1/servers/" + url.PathEscape(name) + "/drain"
	_, err := writeConditionally[any](ctx, c, path, func(bool) (conditionalWrite, error) {
		return conditionalWrite{request{method: method, path: path}, method == http.MethodDelete}, nil
	})
	return err
}

// RemoveServer removes a server from the cluster for good.
func (c *Client) RemoveServer(ctx context.Context, name string) error {
	_, err := callAPI[any](ctx, c, request{method: http.MethodDelete, path: "/v1/servers/" + url.PathEscape(name), timeout: bulkTimeout})
	return err
}

// ForceRecovery resumes the metadata store without an unreachable member, and accepts the loss of its newer commits.
func (c *Client) ForceRecovery(ctx context.Context) error {
	header := http.Header{}
	if c.options.LoadSeed != nil {
		if credentials, err := c.options.LoadSeed(); err == nil { // A server that needs the proof says so.
			header.Set(RecoveryProofHeader, ComputeRecoveryProof(credentials.ClusterSecret))
		}
	}
	_, err := callAPI[any](ctx, c, request{method: http.MethodPost, path: "/v1/metadata/recover?accept_data_loss=true", header: header, timeout: bulkTimeout})
	return err
}
