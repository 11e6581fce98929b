package ffmpeg

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
)

func TestSelfTestReportsTimeoutAndCancellation(t *testing.T) {
	settings := encoder.Settings{Kind: encoder.KindFFmpeg}
	hung, _ := replaceProgram(t, Options{Timeout: 50 * time.Millisecond}, "exec sleep 60")
	_, err := NewFromSettings(t.Context(), settings, hung.options)
	require.ErrorIs(t, err, encoder.ErrTimeout)

	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(50*time.Millisecond, cancel)
	_, err = NewFromSettings(ctx, settings, Options{Program: hung.options.Program})
	require.ErrorIs(t, err, context.Canceled)
}
