package routing

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// echoRemotely passes value through the owner's side of a procedure that returns it and failure.
func echoRemotely[T any](t *testing.T, value T, failure error) (response T, err error) {
	echo := procedure[T, T]{
		name: "echo", getChannel: func(T) channel.ID { return 1 },
		perform: func(_ context.Context, _ *shard.Manager, request T) (T, error) { return request, failure },
	}
	procedures := peer.Procedures{}
	echo.register(procedures, newManager(t, &testMembership{}))
	body, err := appendMessage(nil, wire.LatestVersion, &value)
	require.NoError(t, err)
	reply, err := procedures["echo"](t.Context(), body)
	require.NoError(t, err)
	err = decodeReply(reply, &response)
	return response, err
}

func requireRoundTrip[T any](t *testing.T, expected T) {
	actual, err := echoRemotely(t, expected, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestMessagesKeepAllFields(t *testing.T) {
	requireRoundTrip(t, waitRequest{shard.Query{Channel: 7, Rendition: timeline.SourceIndex, View: timeline.ViewFilled}, 1 << 40})
	requireRoundTrip(t, playlistText("#EXTM3U\n"))
	source := timeline.Source{Broadcast: "live", Index: 3, Discontinuity: true}
	source.Object.Channel, source.Object.Size, source.Info.Width = 7, 1000, 1920
	requireRoundTrip(t, source)
}

func TestErrorsKeepTheirIdentity(t *testing.T) {
	for _, sentinel := range sentinels[1:] {
		_, err := echoRemotely(t, empty{}, fmt.Errorf("context: %w", sentinel))
		require.ErrorIs(t, err, sentinel)
	}
	_, err := echoRemotely(t, empty{}, &timeline.IndexConflictError{ExpectedIndex: 5})
	conflict, isConflict := errors.AsType[*timeline.IndexConflictError](err)
	require.True(t, isConflict)
	require.EqualValues(t, 5, conflict.ExpectedIndex)
}
