package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A proxy fails each command's write, and delivers it after the command's retry and the later command.
func TestAbandonedAttemptOfACommandUndoesNoLaterCommand(t *testing.T) {
	for command, laterCommand := range map[string]string{
		"channel enable news":              "channel disable news",
		"channel disable news":             "channel enable news",
		"channel update news --priority 1": "channel update news --priority 2",
		"channel rotate-key news":          "channel rotate-key news",
		"channel delete news":              "channel create news",
		"channel create sport":             "channel delete sport",
		"pool enable ci":                   "pool disable ci",
	} {
		t.Run(command, func(t *testing.T) {
			target, err := url.Parse(selectNewCluster(t).URL)
			require.NoError(t, err)
			requireSuccess(t, "channel create news")
			requireSuccess(t, "token create --pool ci")
			forwarder, heldWrites := httputil.NewSingleHostReverseProxy(target), make(chan *http.Request, 1)
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet {
					forwarder.ServeHTTP(w, r)
					return
				}
				body, err := io.ReadAll(r.Body)
				assert.NoError(t, err)
				held := httptest.NewRequest(r.Method, r.RequestURI, strings.NewReader(string(body)))
				held.Header = r.Header.Clone()
				heldWrites <- held
				w.WriteHeader(http.StatusGatewayTimeout)
			}))
			defer proxy.Close()
			requireSuccess(t, command+" --server "+proxy.URL+" --server "+target.String())
			requireSuccess(t, laterCommand)
			response := httptest.NewRecorder()
			forwarder.ServeHTTP(response, <-heldWrites)
			require.Equal(t, http.StatusPreconditionFailed, response.Code, response.Body.String())
		})
	}
}
