package workerproto

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func TestChainedInputsKeepTheLayoutOfACapability(t *testing.T) {
	plain := object.Ref{Key: object.Key{Channel: 1, Revision: 2, Nonce: 3}, Size: 400, Checksum: 5}
	chained := plain
	chained.Tail = object.Tail{Checksum: '/', Size: 100, RevisionOffset: 6}
	bundle := job.Bundle{SegmentID: job.SegmentID{Channel: 1}, Renditions: job.NewRenditionSet(0), Slice: media.Slice{End: media.SliceUnitCount}}
	grant := Grant{Bundle: bundle, Source: chained, Preroll: []object.Ref{chained, plain}, Holder: Identity{Pool: "pool", Name: "worker"}}
	data := wire.Append(nil, capabilityVersion, &grant)
	var decoded Grant
	require.NoError(t, wire.Decode(data, capabilityVersion, &decoded))
	require.Equal(t, grant, decoded)

	seenByOldWorker := Grant{Bundle: bundle, Source: plain, Preroll: []object.Ref{plain, plain}, Holder: grant.Holder}
	seenByOldWorker.Holder.Name += tailSeparator + string(wire.Append(nil, tailsVersion, inputTails{&grant}))
	require.Equal(t, wire.Append(nil, capabilityVersion, &seenByOldWorker), data)
}
