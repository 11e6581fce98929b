package archive

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
)

// orphanPageChannelCount directories of channels are listed for one page.
const orphanPageChannelCount = 4 * parallelRestoreChecks

// OrphanPage has directories CHANNEL/ID of the archive that belong to no item of the catalog, so that nothing
// plays or purges them. They may belong to another cluster.
type OrphanPage struct {
	Directories []string `json:"directories"`
	Next        string   `json:"next,omitempty"` // The value of after for the next page, also if this one is empty.
}

// ListOrphans covers the next channels' directories whose names follow after.
func (s *Service) ListOrphans(ctx context.Context, after string) (OrphanPage, error) {
	page := OrphanPage{Directories: []string{}}
	if s.options.Bucket == nil {
		return page, nil
	}
	names, err := s.options.Bucket.ListDirectories(ctx, "", after, orphanPageChannelCount)
	if err != nil {
		return page, fmt.Errorf("list the archive: %w", err)
	}
	if len(names) == orphanPageChannelCount {
		page.Next = names[len(names)-1]
	}
	names = slices.DeleteFunc(names, func(name string) bool { return channel.ValidateName("channel", name) != nil })
	idLists := make([][]string, len(names))
	group, listCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRestoreChecks)
	for index, name := range names {
		group.Go(func() (err error) {
			idLists[index], err = s.options.Bucket.ListDirectories(listCtx, name, "", 0)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return page, fmt.Errorf("list the archive: %w", err)
	}
	if err := s.catalog.Confirm(ctx); err != nil { // An item precedes its files.
		return page, err
	}
	for index, idTexts := range idLists {
		for _, idText := range idTexts {
			var id recording.ID
			if id.UnmarshalText([]byte(idText)) == nil && s.catalog.FindItem(id) == nil {
				page.Directories = append(page.Directories, names[index]+"/"+idText)
			}
		}
	}
	return page, nil
}
