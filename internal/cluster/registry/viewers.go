package registry

import (
	"context"
	"maps"
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// A channel's viewer count is the one in its viewerPage if that has one, and otherwise the one in its record.
// A bulk update writes only pages, so that etcd and every mirror get a few keys instead of one per channel.
// A write of one channel's count goes to the record, so that such writes do not conflict with each other.

const (
	// viewerPagesFormat is the format version from which all servers read the pages.
	viewerPagesFormat = 4
	pagesPerCommit    = 64
)

// UpdateViewers sets the viewer counts of existing channels and returns the other names, sorted. All
// counts are validated first, then committed in batches; after an error the call can be repeated.
func (r *Registry) UpdateViewers(ctx context.Context, viewersByName map[string]int) (unknownNames []string, err error) {
	for name, count := range viewersByName {
		if err := validateViewerCount(name, count); err != nil {
			return nil, err
		}
	}
	countsByPage, err := readCurrent(ctx, r, func() (map[string]map[channel.ID]int, error) {
		countsByPage := map[string]map[channel.ID]int{}
		var throttle monotonic.Throttle
		for name, count := range viewersByName {
			r.mirror.countReadStep(&throttle)
			if record := r.mirror.channels.get(name); !record.exists() {
				unknownNames = append(unknownNames, name)
			} else if r.mirror.getViewerCount(record) != count {
				pageName := getViewerPageName(record.ID)
				if countsByPage[pageName] == nil {
					countsByPage[pageName] = map[channel.ID]int{}
				}
				countsByPage[pageName][record.ID] = count
			}
		}
		return countsByPage, nil
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(unknownNames)
	chunkSize, draftCounts := pagesPerCommit, (*draft).putViewerPage
	if r.options.Format.GetVersion() < viewerPagesFormat {
		chunkSize, draftCounts = max(1, maxBatchKeyCount*viewerPageCount/(len(viewersByName)+1)), (*draft).putViewersInRecords
	}
	for pageNames := range slices.Chunk(slices.Sorted(maps.Keys(countsByPage)), chunkSize) {
		if _, err := commitWrite(ctx, r, maxBatchKeyCount, func(d *draft) (any, error) {
			for _, name := range pageNames {
				draftCounts(d, name, countsByPage[name])
			}
			return nil, nil
		}); err != nil {
			return nil, err
		}
	}
	return unknownNames, nil
}

func (m *mirror) getViewerCount(record *channelRecord) int {
	if count, isFound := m.viewerPages.get(getViewerPageName(record.ID)).findCount(record.ID); isFound {
		return count
	}
	return record.Viewers
}

// putViewerPage merges changes into a page, and drops the entries of deleted channels and those that equal their records.
// It need not compare the records: a write of a record's count compares the page, and changes it if it has an entry.
func (d *draft) putViewerPage(name string, changes map[channel.ID]int) {
	countsByID := maps.Collect(d.viewerPages.getDrafted(d, name).iterate())
	maps.Copy(countsByID, changes)
	maps.DeleteFunc(countsByID, func(id channel.ID, count int) bool {
		record := loadRecord[channelRecord](&d.channelsByID, id)
		if record == nil {
			return true
		}
		_, isDrafted := d.records[d.channels.prefix+record.Name]
		return !isDrafted && record.Viewers == count
	})
	d.viewerPages.putDrafted(d, name, encodeViewerPage(countsByID))
}

// putViewersInRecords replaces putViewerPage beside servers of release 0.3.
func (d *draft) putViewersInRecords(_ string, changes map[channel.ID]int) {
	for id, count := range changes {
		if mirrored := loadRecord[channelRecord](&d.channelsByID, id); mirrored != nil {
			if record := d.channels.getDrafted(d, mirrored.Name); record.exists() && record.ID == id {
				updated := *record
				updated.Viewers = count
				d.channels.putDrafted(d, record.Name, updated)
				d.deletePagedViewerCount(id)
			}
		}
	}
}

// deletePagedViewerCount lets the count in the channel's record apply.
func (d *draft) deletePagedViewerCount(id channel.ID) {
	name := getViewerPageName(id)
	page := d.viewerPages.getDrafted(d, name)
	if _, isFound := page.findCount(id); isFound {
		countsByID := maps.Collect(page.iterate())
		delete(countsByID, id)
		d.viewerPages.putDrafted(d, name, encodeViewerPage(countsByID))
	}
}
