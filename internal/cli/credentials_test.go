package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecretVariablesAreTrimmedAndValidated(t *testing.T) {
	const secret = "0123456789abcdef"
	for variable, arguments := range map[string][]string{
		joinTokenVariable:       {"worker", "--dedicated"},
		streamKeyVariable:       {"push", "demo", "../encoding/ffmpeg/sample.ts"},
		"SPARECAST_ADMIN_TOKEN": {"channel", "list"},
	} {
		t.Run(variable, func(t *testing.T) {
			headers := make(chan string, 1)
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				select {
				case headers <- r.Header.Get("Authorization"):
				default:
				}
				w.WriteHeader(http.StatusUnauthorized)
			}))
			defer server.Close()
			runWithValue := func(value string) error {
				t.Setenv(variable, value)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				return executeQuietly(ctx, append(arguments, "--server", server.URL)...)
			}
			for _, value := range []string{secret + "\n", "\ufeff" + secret + "\r\n", " " + secret} {
				err := runWithValue(value)
				require.Len(t, headers, 1, "value %q, error %v", value, err)
				require.Equal(t, "Bearer "+secret, <-headers)
			}
			err := runWithValue(secret + "\n" + secret)
			require.ErrorContains(t, err, variable)
			require.NotContains(t, err.Error(), secret)
		})
	}
}

func executeQuietly(ctx context.Context, arguments ...string) error {
	command := NewRootCommand()
	command.SetArgs(arguments)
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	return command.ExecuteContext(ctx)
}
