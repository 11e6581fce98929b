package server

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// routeRecorder collects patterns in OpenAPI's notation.
type routeRecorder []string

func (r *routeRecorder) HandleFunc(pattern string, _ func(http.ResponseWriter, *http.Request)) {
	*r = append(*r, strings.TrimSuffix(pattern, "{$}"))
}

func listRegisteredRoutes(t *testing.T) (routes routeRecorder) {
	configuration := config.NewDefault()
	configuration.Name, configuration.ClusterID, configuration.DataDirectory = "a", "openapi", t.TempDir()
	configuration.Encoder.Kind = encoder.KindSynthetic
	configuration.Advertise = config.Advertise{PublicURL: "http://" + configuration.Listen.HTTP, PeerURL: "http://" + configuration.Listen.Peer}
	configuration.Members = []config.Member{{
		Name: "a", PeerURL: configuration.Advertise.PeerURL,
		EtcdClientURL: "http://" + configuration.Listen.EtcdClient, EtcdPeerURL: "http://" + configuration.Listen.EtcdPeer,
	}}
	configuration.Secrets.ClusterSecretFile = filepath.Join(t.TempDir(), "cluster.secret")
	require.NoError(t, os.WriteFile(configuration.Secrets.ClusterSecretFile, []byte(strings.Repeat("s", 32)), 0o600))

	// The server is built but not started, so it opens no socket.
	environment, err := openEnvironment()
	require.NoError(t, err)
	s := &server{environment: environment, config: configuration, logger: slog.New(slog.DiscardHandler)}
	s.lifetime, s.abort = context.WithCancelCause(t.Context())
	defer s.close()
	require.NoError(t, s.build())
	s.registerPublicRoutes(&routes)
	return routes
}

func TestOpenAPIListsExactlyThePublicRoutes(t *testing.T) {
	data, err := os.ReadFile("../../api/openapi.yaml")
	require.NoError(t, err)
	var document struct{ Paths map[string]map[string]any }
	require.NoError(t, yaml.Unmarshal(data, &document))
	var documented []string
	for path, item := range document.Paths {
		delete(item, "parameters")
		for method := range item {
			documented = append(documented, strings.ToUpper(method)+" "+path)
		}
	}
	require.ElementsMatch(t, listRegisteredRoutes(t), documented, "list A is the server's routes, list B is api/openapi.yaml")
}
