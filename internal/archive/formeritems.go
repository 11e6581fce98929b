package archive

// After a recovery of the metadata store, the log gives a recording's incomplete segments another ID.
// The new item takes over the deletion and the clips of the item that had them.

import (
	"math"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
)

// listFormerItems returns the items of formerIDs that the catalog has, oldest first.
func (r *recorder) listFormerItems() (items []*catalog.Item, _ error) {
	if len(r.formerIDs) == 0 {
		return nil, nil
	} else if err := r.catalog.Confirm(r.ctx); err != nil {
		return nil, err
	}
	for _, id := range r.formerIDs {
		if item := r.catalog.FindItem(id); item != nil {
			items = append(items, item)
		}
	}
	return items, nil
}

// replaceEmptyItems deletes those of formerItems that have kept no segment, since no recorder would complete them.
// The recorder's own item must exist, or a repetition would inherit this deletion.
func (r *recorder) replaceEmptyItems(formerItems []*catalog.Item) error {
	for _, former := range formerItems {
		if former.FirstSequence != r.item.FirstSequence || former.DeletedAt != 0 {
			continue
		}
		var clipIDs []recording.ID
		for _, clip := range r.catalog.ListItems(former.Channel, catalog.KindClip, nil, math.MaxInt, func(clip *catalog.Item) bool { return clip.Parent == former.ID }) {
			clipIDs = append(clipIDs, clip.ID)
		}
		if err := r.catalog.EditItems(r.ctx, catalog.NewItemEdit(func(clip *catalog.Item) (isChanged bool) {
			isChanged, clip.Parent = clip.Parent != r.item.ID, r.item.ID
			return isChanged
		}), clipIDs...); err != nil {
			return err
		} else if err := r.markDeleted(r.ctx, former.ID); err != nil {
			return err
		}
	}
	return nil
}
