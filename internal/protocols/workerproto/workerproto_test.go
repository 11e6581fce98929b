package workerproto

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

var exampleBundle = job.Bundle{SegmentID: job.SegmentID{Channel: 0x0102030405060708, Sequence: 9}, Renditions: 3, Slice: media.Slice{Start: 4, End: 8}}

func TestNegotiate(t *testing.T) {
	server := VersionRange{Min: 2, Max: 4}
	for header, expected := range map[string]byte{"1-2": 2, "3-3": 3, "1-9": 4} {
		version, err := server.Negotiate(header)
		require.NoError(t, err)
		require.Equal(t, expected, version, header)
	}
	for header, expected := range map[string]string{"1-1": "upgrade the worker", "5-6": "upgrade the server", "": "version range", "4-2": "version range", "1-999": "version range"} {
		_, err := server.Negotiate(header)
		require.ErrorContains(t, err, expected, header)
	}
}

func TestEveryBitOfCapabilityIsSigned(t *testing.T) {
	signer, err := NewSigner([]byte("0123456789abcdef"))
	require.NoError(t, err)
	grant := Grant{
		Bundle: exampleBundle, Source: object.Ref{Size: 10, Checksum: 11}, Preroll: []object.Ref{{Size: 12}},
		Outputs: []media.Output{{Width: 284, Height: 160, FrameDivisor: 2}, {Effort: media.EffortEconomy}}, Threads: 2, Holder: Identity{Pool: "pool", Name: "name", Instance: 13},
	}
	capability := signer.Sign(&grant)
	verified, err := signer.Verify(capability)
	require.NoError(t, err)
	require.Equal(t, grant, *verified)
	parsed, err := ParseCapability(capability)
	require.NoError(t, err)
	require.Equal(t, grant, parsed)

	data, err := base64.RawURLEncoding.DecodeString(capability)
	require.NoError(t, err)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		_, err := signer.Verify(base64.RawURLEncoding.EncodeToString(data))
		require.ErrorIs(t, err, ErrInvalidCapability, "bit %d", bit)
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestShortSecretIsRefused(t *testing.T) {
	_, err := NewSigner([]byte("short"))
	require.ErrorContains(t, err, "5 bytes")
}

// Deployed workers lag behind servers, so the layout of a released version must never change.
func TestVersion2LayoutIsStable(t *testing.T) {
	const jobBytes = "\x08\x07\x06\x05\x04\x03\x02\x01\x12\x06\x08\x10"
	heartbeat := Heartbeat{Slots: 2, GracePeriod: 3, RequestsReply: true, Attempts: []Attempt{{Bundle: exampleBundle, State: StateUploading, Progress: 4, EncodeTime: 5}}}
	require.Equal(t, "\x02\x04\x06\x02\x02"+jobBytes+"\x04\x08\x0a", string(wire.Append(nil, 2, &heartbeat)))
	update := Update{Cancellations: []job.Bundle{exampleBundle}, Assignments: []string{"c"}, MoveTo: Server{Name: "n", URL: "u"}}
	require.Equal(t, "\x02\x02"+jobBytes+"\x02\x02c\x02n\x02u", string(wire.Append(nil, 2, &update)))
}

func TestForbidsHedgesNeedsVersion3(t *testing.T) {
	for version, expected := range map[byte]bool{2: false, 3: true} {
		var update Update
		require.NoError(t, wire.Decode(wire.Append(nil, version, &Update{ForbidsHedges: true}), version, &update))
		require.Equal(t, expected, update.ForbidsHedges)
	}
}

func TestLargestHeartbeatFitsSizeLimit(t *testing.T) {
	heartbeat := Heartbeat{Slots: MaxSlots, GracePeriod: time.Hour}
	for range MaxAttempts {
		heartbeat.Attempts = append(heartbeat.Attempts, Attempt{Bundle: job.NewBundle(job.ID{Sequence: 1 << 62, Rendition: 7}), Progress: ProgressScale, EncodeTime: time.Hour})
	}
	require.LessOrEqual(t, len(wire.Append(nil, 1, &heartbeat)), MaxHeartbeatSize)
}

func FuzzHeartbeat(f *testing.F) {
	f.Add(wire.Append(nil, 1, &Heartbeat{Slots: 1, Attempts: []Attempt{{Bundle: exampleBundle, State: StateEncoding, Progress: 1}}}))
	f.Add(wire.Append(nil, 1, &Heartbeat{Slots: -1}))
	f.Add(wire.Append(nil, 1, &Heartbeat{Attempts: []Attempt{{Progress: ProgressScale + 1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var heartbeat, decodedAgain Heartbeat
		if wire.Decode(data, 1, &heartbeat) != nil {
			return
		}
		require.True(t, heartbeat.Slots >= 0 && heartbeat.Slots <= MaxSlots)
		for _, attempt := range heartbeat.Attempts {
			require.True(t, attempt.State <= StateWrongPictures && attempt.Progress <= ProgressScale && attempt.EncodeTime >= 0)
		}
		require.NoError(t, wire.Decode(wire.Append(nil, 1, &heartbeat), 1, &decodedAgain))
		require.Equal(t, heartbeat, decodedAgain)
	})
}
