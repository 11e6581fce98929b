package spool

// A file's holders, and its writer, could all upload it to the archive at once. So they ask each other
// first. That only saves bandwidth: two uploads of one file are harmless.

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
)

// uploadClaim is pending while its server asks the others. Whoever sets isDecided first decides whether it is granted.
type uploadClaim struct{ isDecided atomic.Bool }

func (s *Spool) addClaim(key string, claim *uploadClaim) (end func(), isFirst bool) {
	if _, exists := s.uploads.LoadOrStore(key, claim); exists {
		return func() {}, false
	}
	return func() { s.uploads.CompareAndDelete(key, claim) }, true
}

// BeginUpload announces that this server uploads a file that is not in the spool yet, until it calls end.
func (s *Spool) BeginUpload(key string) (end func()) {
	claim := new(uploadClaim)
	claim.isDecided.Store(true)
	end, _ = s.addClaim(key, claim)
	return end
}

// ClaimUpload is BeginUpload for a local file, unless this server, the writer or a likely holder uploads it. Of
// two concurrent claims, that of the lower server ID is granted. The caller calls end in either case.
func (s *Spool) ClaimUpload(ctx context.Context, key string) (end func(), isGranted bool) {
	claim := new(uploadClaim)
	end, isFirst := s.addClaim(key, claim)
	file, _ := s.disk.findFile(key)
	if !isFirst || file == nil {
		return end, false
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
			return end, false
		}
	}
	return end, claim.isDecided.CompareAndSwap(false, true)
}

// serveUploadQuery succeeds if the sender must leave the upload to this server.
func (s *Spool) serveUploadQuery(_ http.ResponseWriter, r *http.Request, key string) error {
	claim, exists := s.uploads.Load(key)
	if !exists {
		return ErrNotFound
	}
	if view, _ := s.options.Membership.GetView(); parseSender(r) < view.Self && claim.(*uploadClaim).isDecided.CompareAndSwap(false, true) {
		s.uploads.CompareAndDelete(key, claim)
		return ErrNotFound
	}
	return nil
}
