package spool

// Drains and restarts leave a file with more than two copies, and evidence may stay for weeks. A holder drops its copy
// in three steps: it marks the copy, two other holders verify theirs, and it removes the copy if the mark is still set.
// Every answer that a server could count on clears the mark. So no copy counts for another's drop, or for a drain, and
// then disappears by a drop that was already under way. That holds for any views; the ranking only avoids conflicts.

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// retainedCopyCount copies suffice for redundancy.Full.
const retainedCopyCount = 2

// selectRetainedHolders returns the first pair of the ranked holders that is at redundancy.Full, or nil.
func selectRetainedHolders(holders []target) []target {
	for index, first := range holders {
		for _, second := range holders[index+1:] {
			if (redundancy.Spread{}).Add(first.location).Add(second.location).GetLevel() == redundancy.Full {
				return []target{first, second}
			}
		}
	}
	return nil
}

// dropSurplusCopy removes file if all of retained, which are other servers, confirm their copies.
func (r *repairer) dropSurplusCopy(ctx context.Context, file *localFile, retained []target) error {
	if err := r.limiter.WaitForBytes(ctx, int(file.size)); err != nil { // Each of them reads its copy.
		return err
	}
	r.disk.mutex.Lock()
	file.isBeingDropped = true
	r.disk.mutex.Unlock()
	for t, err := range r.queryTargets(ctx, verificationQuery, file.key, retained) {
		if err != nil {
			return fmt.Errorf("verify the copy on %s: %w", t.Name, err)
		}
	}
	if err := r.disk.removeFile(file, func() bool { return file.isBeingDropped }); err != nil {
		return err
	} else if remaining, _ := r.disk.findFile(file.key); remaining == file {
		return errors.New("a request for the surplus copy has canceled its drop")
	}
	return nil
}

// serveVerification succeeds if this server's copy is intact and will stay, so that the sender may drop its own.
func (s *Spool) serveVerification(_ http.ResponseWriter, r *http.Request, key string) error {
	file, err := s.disk.retainFile(key)
	if err != nil {
		return err
	} else if err := s.disk.verifyFile(r.Context(), file); err != nil {
		return err
	}
	current := s.getSituation()
	if !current.countsSelf {
		return errors.New("this server is not eligible for copies, or its disk fails")
	}
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	// A survey with another view may have counted the sender's copy, and would apply again if the view changed back.
	if file.survey.servers != current.servers {
		file.survey = survey{reportCount: file.survey.reportCount}
	}
	file.survey.reportCount++
	return nil
}
