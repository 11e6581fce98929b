package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type sample struct {
	small  uint8
	signed int64
	hash   uint64
	rate   float64
	flag   bool
	names  []string
}

func (s *sample) CodeFields(c *Codec) {
	Int(c, &s.small)
	Int(c, &s.signed)
	Fixed(c, &s.hash)
	Float(c, &s.rate)
	if c.Version() >= 2 {
		Bool(c, &s.flag)
	}
	Slice(c, &s.names, func(name *string, c *Codec) { Bytes(c, name) })
}

var example = sample{200, -5, 1 << 63, 29.97, true, []string{"a", "", "bc"}}

func TestDecodeAcceptsOnlyTheWholeMessage(t *testing.T) {
	data := Append(nil, 3, &example)
	var decoded sample
	require.NoError(t, Decode(data, 3, &decoded))
	require.Equal(t, example, decoded)

	require.ErrorContains(t, Decode(data, 2, new(sample)), "format version is 3, expected 1 to 2")
	require.ErrorContains(t, Decode(append(data, 0), 3, new(sample)), "1 trailing bytes")
	for length := range len(data) {
		require.ErrorIs(t, Decode(data[:length], 3, new(sample)), ErrMalformed, "length %d", length)
	}
}

func TestOlderVersionLacksTheNewerFields(t *testing.T) {
	var decoded sample
	require.NoError(t, Decode(Append(nil, 1, &example), LatestVersion, &decoded))
	require.False(t, decoded.flag)
	require.Equal(t, example.names, decoded.names)

	require.NoError(t, Decode(Append(nil, 2, &example), LatestVersion, &decoded))
	require.Equal(t, example, decoded)
}

func TestFormatVersionOnlyRises(t *testing.T) {
	var format Format
	format.Raise(1)
	require.EqualValues(t, MinWrittenVersion, format.GetVersion())
	format.Raise(LatestVersion)
	format.Raise(MinWrittenVersion)
	require.EqualValues(t, LatestVersion, format.GetVersion())
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, 1, &example))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second sample
		if Decode(data, 1, &first) == nil {
			require.NoError(t, Decode(Append(nil, 1, &first), 1, &second))
			require.Equal(t, first, second)
		}
	})
}
