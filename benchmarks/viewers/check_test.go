package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckResponseFindsWrongPlaylists(t *testing.T) {
	const header = "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:"
	for name, c := range map[string]struct {
		text          string
		minSequence   int64
		now           time.Duration
		expectedError string
	}{
		"equal":                {header + "4\n#EXTINF:4,\na.ts\nb.ts\n", 6, time.Second, ""},
		"newer":                {header + "5\nb.ts\nc.ts\n", 6, time.Minute, ""},
		"older but concurrent": {header + "4\na.ts\n", 5, time.Second, ""},
		"older":                {header + "4\na.ts\n", 6, time.Second, "was received earlier"},
		"changed entry":        {header + "5\nx.ts\nc.ts\n", 6, time.Second, "sequence 5 has URI"},
		"stalled":              {header + "4\na.ts\nb.ts\n", 6, time.Minute, "no new entry"},
		"truncated":            {header + "4\na.ts\nb.", 0, time.Second, "not a live media playlist"},
		"empty":                {"", 0, time.Second, "not a live media playlist"},
	} {
		t.Run(name, func(t *testing.T) {
			log := newPlaylistLog("/")
			require.NoError(t, log.checkResponse([]byte(header+"4\n#EXTINF:4,\na.ts\nb.ts\n"), 0, 0))
			if err := log.checkResponse([]byte(c.text), c.minSequence, c.now); c.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.expectedError)
			}
		})
	}
}
