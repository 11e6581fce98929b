package integration

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// schema is the part of JSON Schema that api/openapi.yaml uses for responses.
type schema struct {
	// AdditionalProperties describes the values of a map. It may also be a boolean, which documents none.
	AdditionalProperties any `yaml:"additionalProperties"`

	Ref        string `yaml:"$ref"`
	Type       string
	Enum       []string
	Required   []string
	Properties map[string]schema
	Items      *schema
	AllOf      []schema `yaml:"allOf"`
}

type documentedResponse struct {
	Ref     string `yaml:"$ref"`
	Content map[string]struct{ Schema schema }
}

type operation struct {
	Security  *[]map[string]any // Nil means the admin token.
	Responses map[string]documentedResponse
}

type openAPIDocument struct {
	Paths      map[string]struct{ Get, Put, Post, Delete *operation }
	Components struct {
		Schemas   map[string]schema
		Responses map[string]documentedResponse
	}
}

func loadOpenAPIDocument(t *testing.T) (document openAPIDocument) {
	data, err := os.ReadFile("../../api/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(data, &document))
	return document
}

func (d openAPIDocument) listOperations(path string) map[string]*operation {
	item := d.Paths[path]
	operations := map[string]*operation{http.MethodGet: item.Get, http.MethodPut: item.Put, http.MethodPost: item.Post, http.MethodDelete: item.Delete}
	maps.DeleteFunc(operations, func(_ string, o *operation) bool { return o == nil })
	return operations
}

func (d openAPIDocument) resolveSchema(s schema) schema {
	if s.Ref != "" {
		s = d.Components.Schemas[strings.TrimPrefix(s.Ref, "#/components/schemas/")]
	}
	for _, part := range s.AllOf {
		part = d.resolveSchema(part)
		maps.Copy(s.Properties, part.Properties)
		s.Required = append(s.Required, part.Required...)
	}
	return s
}

// requireSchema is stricter than JSON Schema: it also fails for a property that is not documented.
func (d openAPIDocument) requireSchema(t *testing.T, s schema, value any, location string) {
	s = d.resolveSchema(s)
	var matchingTypes []string
	switch value := value.(type) {
	case map[string]any:
		matchingTypes = []string{"object"}
		for _, name := range s.Required {
			require.Contains(t, value, name, location)
		}
		for name, property := range value {
			propertySchema, isDocumented := s.Properties[name]
			if values, isMap := s.AdditionalProperties.(map[string]any); isMap && !isDocumented {
				propertySchema.Type, _ = values["type"].(string)
			}
			d.requireSchema(t, propertySchema, property, location+"."+name)
		}
	case []any:
		matchingTypes = []string{"array"}
		require.NotNil(t, s.Items, location)
		for _, item := range value {
			d.requireSchema(t, *s.Items, item, location+"[]")
		}
	case float64:
		if matchingTypes = []string{"number"}; value == math.Trunc(value) {
			matchingTypes = append(matchingTypes, "integer")
		}
	case bool:
		matchingTypes = []string{"boolean"}
	case string:
		if matchingTypes = []string{"string"}; s.Enum != nil {
			require.Contains(t, s.Enum, value, location)
		}
	}
	require.Contains(t, matchingTypes, s.Type, "%s is %v, and its documented type is %q", location, value, s.Type)
}

func (d openAPIDocument) requireResponse(t *testing.T, method, path string, received response) {
	location := fmt.Sprintf("%s %s %d", method, path, received.status)
	responses := d.listOperations(path)[method].Responses
	documented, isListed := responses[strconv.Itoa(received.status)]
	if !isListed && received.status >= http.StatusBadRequest {
		documented, isListed = responses["default"]
	}
	require.True(t, isListed, "%s is not documented: %s", location, received.body)
	if documented.Ref != "" {
		documented = d.Components.Responses[strings.TrimPrefix(documented.Ref, "#/components/responses/")]
	}
	if documented.Content == nil {
		require.Empty(t, received.body, location)
		return
	}
	mediaType, _, _ := strings.Cut(received.header.Get("Content-Type"), ";")
	require.Contains(t, documented.Content, mediaType, location)
	if mediaType == "application/json" {
		var body any
		require.NoError(t, json.Unmarshal([]byte(received.body), &body), location)
		d.requireSchema(t, documented.Content[mediaType].Schema, body, location)
	}
}

func TestResponsesMatchOpenAPI(t *testing.T) {
	document := loadOpenAPIDocument(t)
	c := startCluster(t, localcluster.Options{})
	baseURL, streamKey := c.GetURLs()[0], c.createChannel("match")
	fillPath := strings.NewReplacer("{channel}", "match", "{broadcast}", "first", "{index}", "0", "{rendition}", "source",
		"{playlist}", "index.m3u8", "{pool}", "default", "{name}", "server-3", "{id}", "unknown").Replace
	callRoute := func(route, body string, expectedStatus int) string {
		method, target, _ := strings.Cut(route, " ")
		path, _, _ := strings.Cut(target, "?")
		token := c.AdminToken
		if strings.HasPrefix(path, "/v1/ingest/") {
			token = streamKey
		}
		received := c.sendRequestWithToken(method, baseURL+fillPath(target), body, token)
		require.Equal(t, expectedStatus, received.status, "%s: %s", route, received.body)
		document.requireResponse(t, method, path, received)
		return received.body
	}

	const putSegment = "PUT /v1/ingest/{channel}/{broadcast}/{index}?duration=4&source=1080p60"
	require.JSONEq(t, "{}", callRoute("GET /v1/ingest/{channel}", "", http.StatusOK))
	callRoute(putSegment, "first", http.StatusCreated)
	require.Contains(t, callRoute("GET /v1/ingest/{channel}", "", http.StatusOK), "end_ticks")
	callRoute(putSegment, "first", http.StatusOK)
	callRoute(putSegment, "other", http.StatusConflict)
	c.waitUntil("the channel has an input status, a disconnect and, without workers, a gap", func() bool {
		body := callRoute("GET /v1/channels/{channel}", "", http.StatusOK)
		return strings.Contains(body, `"input"`) && strings.Contains(body, `"last_disconnect"`) && strings.Contains(body, `"fallback"`)
	})
	callRoute("PUT /v1/channels/{channel}", `{"viewers": 3}`, http.StatusOK)
	callRoute("PUT /v1/channels/{channel}", `{"unknown": 3}`, http.StatusBadRequest)
	callRoute("PUT /v1/viewers", `{"viewers": {"match": 4, "absent": 1}}`, http.StatusOK)
	callRoute("POST /v1/tokens", `{"role": "join", "pool": "ci", "expires_in": "1h", "description": "runners"}`, http.StatusCreated)
	callRoute("DELETE /v1/tokens/{id}", "", http.StatusNotFound)
	callRoute("PUT /v1/pools/{pool}", `{"disabled": true}`, http.StatusOK)
	callRoute("POST /v1/revocations", `{"revocations": {"0123456789abcdef": {"revoked_at": "2026-01-01T00:00:00Z"}}}`, http.StatusNoContent)
	callRoute("PUT /v1/ladders/{name}", `{"renditions": [{"name": "tiny", "width": 16, "height": 16, "frame_rate": 1, "bitrate": 90000}, {"name": "audio", "audio_only": true}]}`, http.StatusCreated)
	callRoute("GET /hls/{channel}/thumbnail.jpg", "", http.StatusNotFound)
	callRoute("POST /v1/restore", callRoute("GET /v1/backup", "", http.StatusOK), http.StatusOK)
	for _, path := range []string{
		"/v1/channels?sort=viewers", "/v1/tokens", "/v1/archive/orphans", "/v1/ladders", "/v1/ladders/{name}", "/v1/pools", "/v1/pools/{pool}", "/v1/servers/{name}/drain", "/v1/status", "/v1/status/history", "/healthz", "/readyz", "/metrics", "/",
		"/watch/{channel}", "/hls/{channel}/master.m3u8", "/hls/{channel}/master-gaps.m3u8", "/hls/{channel}/{rendition}/{playlist}",
	} {
		callRoute("GET "+path, "", http.StatusOK)
	}
	callRoute("DELETE /v1/ingest/{channel}/{broadcast}", "", http.StatusNoContent)
	callRoute("DELETE /v1/ladders/{name}", "", http.StatusNoContent)
	callRoute("POST /v1/servers/{name}/drain", "", http.StatusOK)
	callRoute("DELETE /v1/servers/{name}/drain", "", http.StatusOK)
	callRoute("DELETE /v1/servers/{name}", "", http.StatusConflict)
	callRoute("POST /v1/channels/{channel}/rotate-key", "", http.StatusPreconditionRequired)
	rotation := c.sendRequest(http.MethodPost, baseURL+"/v1/channels/match/rotate-key", "", "Authorization", "Bearer "+c.AdminToken, "If-Match", "*")
	require.Equal(t, http.StatusOK, rotation.status, rotation.body)
	document.requireResponse(t, http.MethodPost, "/v1/channels/{channel}/rotate-key", rotation)
	callRoute("DELETE /v1/channels/{channel}", "", http.StatusNoContent)

	for path := range document.Paths {
		for method, o := range document.listOperations(path) {
			if o.Security == nil {
				received := c.sendRequest(method, baseURL+fillPath(path), "", "Authorization", "Bearer "+c.JoinToken)
				require.Equal(t, http.StatusUnauthorized, received.status, "%s %s is documented to need the admin token", method, path)
				document.requireResponse(t, method, path, received)
			}
		}
	}
}
