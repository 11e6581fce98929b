package mpegts

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedAndFutureTablesAreIgnored(t *testing.T) {
	layout, otherLayout := NewLayout(0, true), NewLayout(0, true)
	otherLayout.Video.Number++
	damaged, future := buildPMT(otherLayout), buildPMT(otherLayout)
	damaged[len(damaged)-1]++
	future[5] &^= 1 // current_next_indicator
	binary.BigEndian.PutUint32(future[len(future)-crcSize:], computeCRC(future[:len(future)-crcSize]))

	demuxer := NewDemuxer(nil)
	_, err := demuxer.Write(slices.Concat(Mux(nil, Stream{Layout: layout}), appendTable(nil, layout.PMT, 1, damaged), appendTable(nil, layout.PMT, 2, future)))
	require.NoError(t, err)
	require.Equal(t, layout.Video.Number, demuxer.layout.Video.Number)
}
