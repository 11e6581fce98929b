package archive

// After a recovery of the metadata store, the log gives a recording's incomplete segments another ID.
// The new item takes over the deletion and the clips of the item that had them.

import (
	"cmp"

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

// isReplaced reports whether item is a recording whose segments all went to the recording item.Parent.
func isReplaced(item *catalog.Item) bool {
	return item.Kind == catalog.KindRecording && item.Parent != 0 && !item.IsInherited()
}

// replaceEmptyItems deletes those of formerItems that have kept no segment, since no recorder would complete them.
// The recorder's own item must exist, or a repetition would inherit this deletion.
func (r *recorder) replaceEmptyItems(formerItems []*catalog.Item) error {
	for _, former := range formerItems {
		if former.FirstSequence == r.item.FirstSequence {
			if err := r.replaceItem(former.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

// replaceItem is atomic with a concurrent DeleteItem of id: that either finds the Parent, or has prevented it.
func (r *recorder) replaceItem(id recording.ID) error {
	now := r.options.Clock.Read(r.ctx).Latest
	if err := cmp.Or(r.catalog.EditItems(r.ctx, catalog.NewItemEdit(func(former *catalog.Item) (isChanged bool) {
		isChanged, former.DeletedAt, former.Parent = former.DeletedAt == 0, now, r.item.ID
		return isChanged
	}), id), r.catalog.Confirm(r.ctx)); err != nil {
		return err
	}
	former := r.catalog.FindItem(id)
	if former == nil {
		return nil
	} else if !isReplaced(former) {
		return r.markDeleted(r.ctx, r.item.ID)
	}
	return r.catalog.EditItems(r.ctx, catalog.NewItemEdit(func(clip *catalog.Item) (isChanged bool) {
		isChanged, clip.Parent = clip.Parent != r.item.ID, r.item.ID
		return isChanged
	}), r.listClipIDs(former)...)
}
