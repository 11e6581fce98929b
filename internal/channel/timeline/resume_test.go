package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBroadcastThatResumesInsideAGOPListsNothingBeforeItsNextKeyframe(t *testing.T) {
	for name, nextIndex := range map[string]int64{"repeats the index": 1, "ignores the refusals": 3} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t)
			o.save(o.newSource("a", 0), 4)
			o.advance(o.settings.GetReconnectWindow() + 10*time.Second)
			_, err := o.upload(o.newSource("a", 2), 4)
			require.Equal(t, &IndexConflictError{Index: 2, ExpectedIndex: 1}, err, "only a refused index may be skipped")
			for _, index := range []int64{1, 2} {
				dependent := o.newSource("a", index)
				dependent.Info.Dependent = true
				_, err := o.upload(dependent, 4)
				require.ErrorIs(t, err, ErrPrerollExpired)
			}
			o.save(o.newSource("a", nextIndex), 4)
			require.Len(t, o.segments, 1)
			require.Equal(t, nextIndex, o.segments[0].Index)
			_, err = o.upload(o.newSource("a", nextIndex+2), 4)
			require.Equal(t, &IndexConflictError{Index: nextIndex + 2, ExpectedIndex: nextIndex + 1}, err)
		})
	}
}
