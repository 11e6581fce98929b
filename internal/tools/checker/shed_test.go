package checker

import (
	"testing"
)

func TestProtectedChannelsAreShedAfterAllOthers(t *testing.T) {
	// Each list has the shed playlist indexes of one channel. The first two channels are protected.
	for name, test := range map[string]struct {
		shed          [3][]int
		expectedKinds string
	}{
		"others have only the lowest":     {[3][]int{nil, nil, {2, 3}}, ""},
		"protected follow the same order": {[3][]int{{3}, {2, 3}, {2, 3}}, ""},
		"protected before another":        {[3][]int{{3}, nil, {3}}, "shed_channels"},
		"protected out of order":          {[3][]int{nil, {2, 3}, {2, 3}}, "shed_channels"},
		"lowest yields to protected":      {[3][]int{{3}, {3}, {1, 2, 3}}, "shed_channels"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(len(test.shed), 8)
			for channelIndex, segments := range m.channels {
				for _, s := range segments {
					s.isProtected = channelIndex < 2
					s.setGaps("shed", test.shed[channelIndex]...)
				}
			}
			requireKinds(t, test.expectedKinds, splitEvents(t, m.recordEvents())...)
		})
	}
}
