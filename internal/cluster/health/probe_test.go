package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestProbeIsReadableInFormatVersion2(t *testing.T) {
	var received probe
	require.NoError(t, wire.Decode(New(Options{Self: 7}).encodeProbe(), 2, &received))
	require.EqualValues(t, 7, received.sender)
}
