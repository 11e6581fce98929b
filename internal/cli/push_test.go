package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestPushPublishesStandardInput(t *testing.T) {
	t.Setenv(streamKeyVariable, "key")
	requests := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		requests <- r.Method + " " + r.Header.Get("Authorization") + " " + r.URL.Query().Get("exact_duration")
		fmt.Fprint(w, `{"sequence":5}`)
	}))
	defer server.Close()
	push := func(input []byte) (string, error) {
		var output bytes.Buffer
		command := NewRootCommand()
		command.SetArgs([]string{"push", "arena", "-", "--server", server.URL})
		command.SetIn(bytes.NewReader(input))
		command.SetOut(&output)
		err := command.ExecuteContext(t.Context())
		return output.String(), err
	}

	output, err := push(mpegtstest.NewSegment(t, 0, 10))
	require.NoError(t, err)
	require.Regexp(t, "^segment 0 saved as sequence 5 .*\nbroadcast ended\n$", output)
	require.Equal(t, []string{"GET Bearer key ", "PUT Bearer key 4", "DELETE Bearer key "}, []string{<-requests, <-requests, <-requests})

	_, err = push([]byte("\x00\x00\x00\x20ftypisom"))
	require.ErrorContains(t, err, "ffmpeg -i FILE -c copy -f mpegts -")
	server.Close() // It waits for the handlers.
	for len(requests) > 0 {
		require.Equal(t, "GET Bearer key ", <-requests, "only the timeline's prefetch may precede the refusal of the input")
	}
}

func TestPushEndsItsBroadcastWhileStandardInputIsStalled(t *testing.T) {
	t.Setenv(streamKeyVariable, "key")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, `{"sequence":5}`)
	}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The first keyframe of the second segment completes the first segment.
	input := slices.Concat(mpegtstest.NewSegment(t, 0, 10), mpegtstest.NewSegment(t, 1, 10))
	var output bytes.Buffer
	command := NewRootCommand()
	command.SetArgs([]string{"push", "arena", "-", "--server", server.URL})
	command.SetIn(io.MultiReader(bytes.NewReader(input), stalledReader{onStall: cancel, release: t.Context().Done()}))
	command.SetOut(&output)
	require.NoError(t, command.ExecuteContext(ctx))
	require.Regexp(t, "^segment 0 saved .*\nsegment 1 saved .*\nbroadcast ended\n$", output.String())
}

type stalledReader struct {
	onStall func()
	release <-chan struct{}
}

func (r stalledReader) Read([]byte) (int, error) {
	r.onStall()
	<-r.release
	return 0, io.EOF
}
