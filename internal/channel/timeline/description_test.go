package timeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

func TestDescriptionHasTheEarlierFormatsOfTheBroadcast(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("previous", 0), 0)
	o.save(o.newSource("previous", 1), 0)
	o.save(o.newSource("current", 0), 0)
	changed := o.newSource("current", 1)
	changed.Info.SampleRate = 8000
	o.save(changed, 0)
	require.Equal(t, map[int64]media.Format{0: fullHD}, o.Describe().EarlierFormats)
}
