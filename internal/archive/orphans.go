package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// A page ends after orphanPageTimeout, or once it has orphanPageLength directories.
const (
	orphanPageTimeout = timing.Session
	orphanPageLength  = 10_000
)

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
	deadline := time.Now().Add(orphanPageTimeout)
	names, err := s.options.Bucket.ListDirectories(ctx, "")
	if err != nil {
		return page, fmt.Errorf("list the archive: %w", err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after || channel.ValidateName("channel", name) != nil })
	slices.Sort(names)
	for chunk := range slices.Chunk(names, 4*parallelRestoreChecks) {
		directories, err := s.listChannelOrphans(ctx, chunk)
		if err != nil {
			return page, err
		}
		if page.Directories = append(page.Directories, directories...); len(page.Directories) >= orphanPageLength || time.Now().After(deadline) {
			page.Next = chunk[len(chunk)-1]
			break
		}
	}
	return page, nil
}

func (s *Service) listChannelOrphans(ctx context.Context, names []string) (directories []string, _ error) {
	idLists := make([][]string, len(names))
	group, listCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRestoreChecks)
	for index, name := range names {
		group.Go(func() (err error) {
			idLists[index], err = s.options.Bucket.ListDirectories(listCtx, name)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	if err := s.catalog.Confirm(ctx); err != nil { // An item precedes its files.
		return nil, err
	}
	for index, idTexts := range idLists {
		slices.Sort(idTexts)
		for _, idText := range idTexts {
			var id recording.ID
			if id.UnmarshalText([]byte(idText)) == nil && s.catalog.FindItem(id) == nil {
				directories = append(directories, names[index]+"/"+idText)
			}
		}
	}
	return directories, nil
}
