package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest/admission"
)

type liveNames map[string]bool

func (n liveNames) IsNameLive(name string) bool { return n[name] }

func TestReconnectOfALiveChannelIsQueuedAsASource(t *testing.T) {
	channels := liveNames{"live": true}
	require.Equal(t, admission.ClassSource, classifyUpload(channels, "live", true))
	require.Equal(t, admission.ClassStart, classifyUpload(channels, "offline", true))
	require.Equal(t, admission.ClassSource, classifyUpload(channels, "offline", false))
}
