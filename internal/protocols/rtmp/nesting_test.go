package rtmp

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeeplyNestedValuesAreRefused(t *testing.T) {
	const nullMarker = 5
	nestArrays := func(depth int) []byte { return append(bytes.Repeat([]byte{10, 0, 0, 0, 1}, depth), nullMarker) }
	require.Len(t, parseValues(nestArrays(10)), 1)
	require.True(t, parseValues(nestArrays(10_000)) == nil)
}
