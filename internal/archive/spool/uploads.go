package spool

// A file's holders, and its writer, could all upload it to the archive at once. So they ask each other
// first. That only saves bandwidth: two uploads of one file are harmless.

import (
	"context"
	"net/http"
	"slices"
)

// BeginUpload announces that this server uploads a file, until it calls end. isFirst is false, and end does nothing, if it does so already.
func (s *Spool) BeginUpload(key string) (end func(), isFirst bool) {
	if _, exists := s.uploads.LoadOrStore(key, struct{}{}); exists {
		return func() {}, false
	}
	return func() { s.uploads.Delete(key) }, true
}

// IsUploadAnnounced reports whether the writer or a likely holder of a local file, which may be this server, has announced its upload.
func (s *Spool) IsUploadAnnounced(ctx context.Context, key string) bool {
	file, _ := s.disk.findFile(key)
	if _, exists := s.uploads.Load(key); exists || file == nil {
		return exists
	}
	view, _ := s.options.Membership.GetView()
	targets := rankTargets(view, key)
	asked := listLikelyHolders(targets)
	if index := slices.IndexFunc(targets, func(t target) bool { return t.ID == file.writer }); index >= len(asked) {
		asked = append(asked, targets[index])
	}
	asked = slices.DeleteFunc(asked, func(t target) bool { return t.ID == view.Self })
	for _, err := range s.queryTargets(ctx, query{route: uploadRoutePath}, key, asked) {
		if err == nil {
			return true
		}
	}
	return false
}

func (s *Spool) serveUploadQuery(_ http.ResponseWriter, _ *http.Request, key string) error {
	if _, exists := s.uploads.Load(key); !exists {
		return ErrNotFound
	}
	return nil
}
