package spool

// Every holder raises its files to redundancy.Full on its own, by the rules of the live store. A copy counts as
// missing from a change of the servers until a survey has found the other, and from a start until it is read back.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/transfer"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/bytelimit"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

const (
	// writeGrace is how long the writer of a file has to store its other copy.
	writeGrace = timing.Failover
	// surveyInterval is how often a file's other copy is looked for while no server fails or reports damage.
	surveyInterval      = 10 * timing.Housekeeping
	parallelRepairCount = 32
	// minRefusalCount consecutive repairs must find no room before that is reported. Concurrent copies of a file reserve it twice.
	minRefusalCount = 3
)

// survey is what a holder last found out about a file's other copies.
type survey struct {
	servers    string // The result of describeServers for which it holds.
	isComplete bool   // Nothing remains to be done by this holder.
	// retryDelay is 0 unless the repair has failed.
	retryDelay time.Duration
	dueAt      time.Time
	// refusalCount counts the consecutive repairs, with these servers, that every target has refused with ErrFull.
	refusalCount int
	// reportCount counts the other holders' reports that they drop their copies. Each voids the survey in progress.
	reportCount int
}

// describeServers returns a text that changes whenever a copy may have been lost.
func describeServers(view *cluster.View) string {
	var text []byte
	for _, server := range view.ListEligible(0) {
		text = fmt.Appendf(text, "%s:%d ", server.ID, server.StartRevision)
	}
	return strconv.FormatUint(object.ComputeChecksum(text), 16)
}

// situation is what the surveys of one server depend on.
type situation struct {
	view        *cluster.View
	viewChanged <-chan struct{}
	servers     string
	// countsSelf is false if this server's copies must be replaced: it drains, or its disk fails.
	countsSelf bool
}

func (s *Spool) getSituation() (current situation) {
	current.view, current.viewChanged = s.options.Membership.GetView()
	current.countsSelf = current.view.GetSelf().IsEligible() && (s.options.IsDiskFailing == nil || !s.options.IsDiskFailing())
	if current.servers = describeServers(current.view); !current.countsSelf {
		current.servers += " without this one"
	}
	return current
}

func (c *situation) isBeingWritten(file *localFile) bool {
	return file.writerServers == c.servers && time.Since(file.storedAt) < writeGrace
}

// awaitsFirstSurvey reports whether nothing casts doubt on a file's write yet. That survey is only due after writeGrace.
func (c *situation) awaitsFirstSurvey(file *localFile) bool {
	return file.writerServers == c.servers && file.survey == survey{} && time.Since(file.storedAt) < 2*writeGrace
}

// CountUnderReplicated returns the number of local files that are not known to be at redundancy.Full on eligible
// servers, or whose local copy waits for its verification.
func (s *Spool) CountUnderReplicated() int {
	s.disk.mutex.Lock()
	fileCount := len(s.disk.files)
	s.disk.mutex.Unlock()
	// The scrubber records damage before it counts the copy as done, so it is read first.
	unverifiedCount, current := s.scrubber.CountUnverified(fileCount), s.getSituation()
	return max(unverifiedCount, len(s.disk.listFiles(func(file *localFile) bool {
		isInDoubt := file.survey.servers != current.servers || !file.survey.isComplete
		return file.damage != nil || isInDoubt && !current.isBeingWritten(file) && !current.awaitsFirstSurvey(file)
	})))
}

// CountFilesWithoutRoom returns the number of under-replicated local files for whose further copy no server has room.
func (s *Spool) CountFilesWithoutRoom() int {
	current := s.getSituation()
	return len(s.disk.listFiles(func(file *localFile) bool {
		return file.survey.servers == current.servers && file.survey.refusalCount >= minRefusalCount
	}))
}

// CountCorruptions returns the number of local copies in which this process has found a wrong checksum.
func (s *Spool) CountCorruptions() int64 { return s.disk.corruptionCount.Load() }

func (s *Spool) listIntactFiles() []*localFile {
	return s.disk.listFiles(func(file *localFile) bool { return file.damage == nil })
}

func (s *Spool) scrubFile(ctx context.Context, file *localFile) (readSize int, isDamaged bool, err error) {
	err = s.disk.verifyFile(ctx, file)
	if current, damage := s.disk.findFile(file.key); current != file || damage != nil {
		return int(file.size), false, nil // reportDamage has requested an urgent pass.
	}
	return int(file.size), false, err
}

func (s *Spool) reportDamage(key string, err error) {
	s.options.Logger.Error("a copy in the spool is damaged", "key", key, "error", err)
	s.scrubber.RequestUrgentPass()
}

// repairer is the state of RunRepair.
type repairer struct {
	*Spool
	isNeeded func(ctx context.Context, key string) bool
	limiter  *bytelimit.Limiter
	window   transfer.Window
}

// RunRepair reads the local copies back, and restores the other copy of each after a server has failed, restarted, begun
// to drain or reported damage, until ctx ends. It drops surplus copies. isNeeded says whether a file may still be missing from the archive.
func (s *Spool) RunRepair(ctx context.Context, isNeeded func(ctx context.Context, key string) bool) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.scrubber.Run(ctx) })
	r := repairer{s, isNeeded, bytelimit.New(bytelimit.DefaultRepairRate), transfer.NewWindow()}
	monotonic.Repeat(ctx, timing.Report, func() { r.runPass(ctx) })
}

func (r *repairer) runPass(ctx context.Context) {
	current := r.getSituation()
	// A server that is cut off would find every file lacking. A slow one leaves the repair to the other holders.
	if !current.view.HasQuorum || !current.view.GetSelf().IsResponsive() {
		return
	}
	var group errgroup.Group
	defer group.Wait() //nolint:errcheck // No task returns an error.
	group.SetLimit(parallelRepairCount)
	now := time.Now()
	for _, file := range r.disk.listFiles(func(file *localFile) bool {
		isDue := file.survey.servers != current.servers || !now.Before(file.survey.dueAt)
		return file.damage != nil && (isDue || file.survey.retryDelay == 0) || isDue && !current.isBeingWritten(file)
	}) {
		select {
		case <-current.viewChanged: // The copies in progress continue.
			return
		case <-ctx.Done():
			return
		default:
		}
		group.Go(func() error {
			r.surveyFile(ctx, &current, file)
			return nil
		})
	}
}

// surveyFile repairs a file, and records when to look at it again.
func (r *repairer) surveyFile(ctx context.Context, current *situation, file *localFile) {
	r.disk.mutex.Lock()
	previous, damage := file.survey, file.damage
	r.disk.mutex.Unlock()
	next, err := survey{servers: current.servers, dueAt: time.Now().Add(surveyInterval), reportCount: previous.reportCount}, error(nil)
	if damage != nil && r.disk.verifyFile(ctx, file) != nil { // A disk's error may have been temporary.
		next.dueAt, err = time.Now(), r.dropDamagedCopy(ctx, file)
	} else {
		next.isComplete, err = r.repairFile(ctx, current, file)
	}
	if err != nil {
		r.options.Logger.Debug("repair of a spooled file failed", "key", file.key, "error", err)
		next.retryDelay = min(max(2*previous.retryDelay, timing.Failure), timing.Session)
		next.dueAt = time.Now().Add(next.retryDelay)
	}
	if errors.Is(err, ErrFull) {
		if next.refusalCount = 1; previous.servers == next.servers {
			next.refusalCount += previous.refusalCount
		}
	}
	r.disk.mutex.Lock()
	defer r.disk.mutex.Unlock()
	if file.survey.reportCount == previous.reportCount {
		file.survey = next
	}
}

// dropDamagedCopy removes a copy once another holder has verified its own and taken over the repair. Without
// one, it keeps an unreadable copy, and a corrupt one until no server can have another.
func (r *repairer) dropDamagedCopy(ctx context.Context, file *localFile) error {
	err := r.useHolder(ctx, query{route: routePath, reportsDamage: true}, file.key, func(target) error { return nil })
	if err != nil && r.isNeeded(ctx, file.key) {
		if !errors.Is(err, ErrNotFound) { // This server has answered too, and denies only a corrupt copy.
			return err
		}
		r.options.Logger.Error("a spooled file is lost, because it has no intact copy", "key", file.key)
	}
	return r.disk.removeFile(file, func() bool { return file.damage != nil })
}

// acceptDamageReport verifies this server's copy, which then counts as the only one until its next survey.
func (s *Spool) acceptDamageReport(ctx context.Context, file *localFile) error {
	s.disk.mutex.Lock()
	file.survey = survey{reportCount: file.survey.reportCount + 1}
	s.disk.mutex.Unlock()
	return s.disk.streamFile(ctx, file.key, func(*io.SectionReader, uint64) error { return nil })
}

// repairFile returns false without an error if only other servers could raise the file's level, and true with
// an error if its copy may be surplus. The error wraps ErrFull only if every target lacks room.
func (r *repairer) repairFile(ctx context.Context, current *situation, file *localFile) (isComplete bool, err error) {
	view := current.view
	ranked := slices.DeleteFunc(rankTargets(view, file.key), func(t target) bool { return !t.IsEligible() || t.ID == view.Self && !current.countsSelf })
	selfIndex := slices.IndexFunc(ranked, func(t target) bool { return t.ID == view.Self })
	targets, isHolder := ranked, map[cluster.ServerID]bool{view.Self: true}
	var spread redundancy.Spread
	if selfIndex >= 0 {
		targets, spread = slices.Concat(ranked[:selfIndex], ranked[selfIndex+1:]), spread.Add(ranked[selfIndex].location)
	}
	var queryErr error
	for t, err := range r.queryTargets(ctx, copyQuery, file.key, listLikelyHolders(targets)) {
		if err == nil {
			spread, isHolder[t.ID] = spread.Add(t.location), true
		} else if !errors.Is(err, ErrNotFound) {
			queryErr = err
		}
		if spread.GetLevel() == redundancy.Full && selfIndex < retainedCopyCount {
			return true, nil
		}
	}
	if spread.GetLevel() == redundancy.Full {
		retained := selectRetainedHolders(slices.DeleteFunc(ranked, func(t target) bool { return !isHolder[t.ID] }))
		if retained == nil || slices.ContainsFunc(retained, func(t target) bool { return t.ID == view.Self }) {
			return true, queryErr
		}
		return true, r.dropSurplusCopy(ctx, file, retained)
	} else if !r.isNeeded(ctx, file.key) {
		return true, nil
	}
	header := putHeader{class: file.class, writerServers: describeServers(view), isForDrain: r.isCopyForDrain(ctx, current, file.key, spread)}
	spread, errs := addCopies(spread, targets, selectTarget, func(t target) error { return r.copyFile(ctx, t, file, header) })
	// Every server that would add a zone has just been tried.
	if spread.GetLevel() == redundancy.Full || redundancy.IsLeftToOthers(view.GetSelf(), spread, func(redundancy.Spread) bool { return false }) {
		return true, nil
	} else if index := slices.IndexFunc(errs, func(err error) bool { return !errors.Is(err, ErrFull) }); index >= 0 {
		return false, errs[index]
	}
	return false, errors.Join(errs...)
}

// isCopyForDrain reports whether a file, whose copies on eligible servers are in spread, lacks a copy only because
// its holder drains. Once that has stopped, the file needs the copy as after any failure.
func (r *repairer) isCopyForDrain(ctx context.Context, current *situation, key string, spread redundancy.Spread) bool {
	view := current.view
	// A slow server is not asked, since each file would wait for it.
	draining := slices.DeleteFunc(rankTargets(view, key), func(t target) bool { return t.State != cluster.StateDraining })
	for t, err := range r.queryTargets(ctx, copyQuery, key, draining) {
		if err == nil {
			spread = spread.Add(t.location)
		}
	}
	return spread.GetLevel() == redundancy.Full
}

func (r *repairer) copyFile(ctx context.Context, t target, file *localFile, header putHeader) error {
	release, err := r.window.Acquire(ctx, file.size)
	if err != nil {
		return err
	}
	defer release()
	// The server may be a holder after all. One that does not answer would not take the copy either.
	if err := r.sendQuery(ctx, t, copyQuery, file.key); !errors.Is(err, ErrNotFound) {
		return err
	} else if err := r.limiter.WaitForBytes(ctx, int(file.size)); err != nil {
		return err
	}
	return r.disk.streamFile(ctx, file.key, func(content *io.SectionReader, checksum uint64) error {
		header.checksum = checksum
		return r.putCopy(ctx, t, file.key, content, header)
	})
}
