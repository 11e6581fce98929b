package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// Viewers whose responses have one key get the same bytes.
func TestDifferentGeneratedResponsesHaveDifferentKeys(t *testing.T) {
	otherRef := storedRef
	otherRef.Nonce++
	refs, namesByKey := []object.Ref{storedRef, otherRef}, map[string]string{}
	for name, response := range map[string]mediaResponse{
		"joined":        {refs: refs},
		"reversed":      {refs: []object.Ref{otherRef, storedRef}},
		"audio":         {refs: refs, isAudio: true},
		"audio of one":  {refs: refs[:1], isAudio: true},
		"with IDR":      {refs: refs, needsIDR: true},
		"piece":         {refs: refs, pieces: []timeline.Piece{{Size: 1}}},
		"part":          {refs: refs, pieces: []timeline.Piece{{Size: 1}}, isPart: true},
		"longer piece":  {refs: refs, pieces: []timeline.Piece{{Size: 2}}},
		"later piece":   {refs: refs, pieces: []timeline.Piece{{Size: 1, Offset: 1}}},
		"joined piece":  {refs: refs, pieces: []timeline.Piece{{Size: 1, JoinSize: 1}}},
		"piece preroll": {refs: refs, pieces: []timeline.Piece{{Size: 1, Preroll: refs[:1]}}},
	} {
		key := response.formatKey()
		require.NotContains(t, namesByKey, key, name)
		namesByKey[key] = name
	}
}
