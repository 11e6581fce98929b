package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBroadcastThatTimesOutBeforeItsFirstListingIsAnnounced(t *testing.T) {
	o := newOwner(t)
	o.settings.GetReconnectWindow = func() time.Duration { return 5 * time.Second }
	var kinds []RecordKind
	o.onRecord = func(record *Record) {
		if record.Kind == KindAnnounce || record.Kind == KindTimeout {
			kinds = append(kinds, record.Kind)
		}
	}
	_, err := o.upload(o.newSource("short", 0), 1)
	require.NoError(t, err)
	o.advance(time.Minute)
	require.Equal(t, []RecordKind{KindAnnounce, KindTimeout}, kinds)
}
