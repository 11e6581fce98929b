package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// Part 2 of segment 1 is the first gap of the highest rendition. Its source is saved at 7 s and the next one at 8 s, so it is due at 9 s.
func TestGapIsADroppedPartOnlyAfterATimelyAndUndisturbedResult(t *testing.T) {
	newResult := func(partCount int, sendTime time.Duration) history.ResultUpload {
		return history.ResultUpload{Channel: "c", Rendition: "high", Sequence: 1, Hash: 7, PartCount: partCount, Start: sendTime, End: sendTime}
	}
	timely, impaired := newResult(3, 8500*millisecond), newResult(3, 8500*millisecond)
	impaired.IsLinkImpaired = true
	for name, test := range map[string]struct {
		events        []history.Event
		expectedCount int64
	}{
		"no result":                            {nil, 0},
		"timely":                               {[]history.Event{timely}, 1},
		"late":                                 {[]history.Event{newResult(3, 8600*millisecond)}, 0},
		"impaired link":                        {[]history.Event{impaired}, 0},
		"server failure":                       {[]history.Event{timely, history.ServerFault{Server: "b", Action: "kill", Time: 8900 * millisecond}}, 0},
		"drain":                                {[]history.Event{timely, history.ServerFault{Server: "b", Action: "drain", Time: 8900 * millisecond}}, 1},
		"attempt has missed the previous part": {[]history.Event{newResult(3, 8600*millisecond), newResult(4, 8700*millisecond)}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := &variantModel{suppliers: [4]string{3: "3322"}, reasons: [4]string{3: "deadline"}, listingDelay: 500 * millisecond}
			verdict := requireKinds(t, "", checkEvents(t, slices.Concat(test.events, m.recordEvents())))
			require.Equal(t, test.expectedCount, verdict.Coverage.DroppedPartCount)
		})
	}
}
