package registry

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/pocket-arena/sparecast/internal/channel"
)

const (
	// viewerPageCount is part of the stored format.
	viewerPageCount = 256
	viewerEntrySize = 8 + 4
)

// viewerPage holds the viewer counts that differ from those in their channels' records, sorted by channel ID.
// Each entry is the ID in 8 bytes and the count in 4, big-endian. A mirror searches it without decoding.
type viewerPage []byte

var viewerPageNames = func() (names [viewerPageCount]string) {
	for index := range names {
		names[index] = fmt.Sprintf("%02x", index)
	}
	return names
}()

func getViewerPageName(id channel.ID) string { return viewerPageNames[id%viewerPageCount] }

func encodeViewerPage(countsByID map[channel.ID]int) viewerPage {
	page := make(viewerPage, 0, viewerEntrySize*len(countsByID))
	for _, id := range slices.Sorted(maps.Keys(countsByID)) {
		page = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(page, uint64(id)), uint32(countsByID[id]))
	}
	return page
}

// countEntries accepts a nil page, as do findCount and iterate.
func (p *viewerPage) countEntries() int {
	if p == nil {
		return 0
	}
	return len(*p) / viewerEntrySize
}

func (p *viewerPage) getEntry(index int) (id channel.ID, count int) {
	entry := (*p)[index*viewerEntrySize:]
	return channel.ID(binary.BigEndian.Uint64(entry)), int(binary.BigEndian.Uint32(entry[8:]))
}

func (p *viewerPage) findCount(id channel.ID) (count int, isFound bool) {
	index, isFound := sort.Find(p.countEntries(), func(index int) int {
		entryID, _ := p.getEntry(index)
		return cmp.Compare(id, entryID)
	})
	if isFound {
		_, count = p.getEntry(index)
	}
	return count, isFound
}

func (p *viewerPage) iterate() iter.Seq2[channel.ID, int] {
	return func(yield func(channel.ID, int) bool) {
		for index := range p.countEntries() {
			if !yield(p.getEntry(index)) {
				return
			}
		}
	}
}

// visitChanges calls visit for each entry that next adds or changes, and with isPaged false for each that it lacks.
func (p *viewerPage) visitChanges(next *viewerPage, visit func(id channel.ID, count int, isPaged bool)) {
	for id, count := range next.iterate() {
		if previousCount, isFound := p.findCount(id); !isFound || previousCount != count {
			visit(id, count, true)
		}
	}
	for id := range p.iterate() {
		if _, isFound := next.findCount(id); !isFound {
			visit(id, 0, false)
		}
	}
}
