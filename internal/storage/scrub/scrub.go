// Package scrub reads a disk's copies back, for the object store and for the archive's spool.
//
// A routine pass is slow, and changes no status. A disk that this process has not written, or on
// which a copy was damaged, needs an urgent pass: all its copies count as unverified until that pass
// has read them, at the repair rate.
package scrub

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/bytelimit"
)

// routineDivisor divides the rate of an urgent pass into that of a routine one.
const routineDivisor = 16

// Unit is what one verification reads.
type Unit interface{ CountObjects() int }

// Options configure a Scrubber.
type Options[U Unit] struct {
	// ListUnits covers all copies, in the order of their verification.
	ListUnits func() []U
	// VerifyUnit returns the number of bytes that it has read, and whether it has passed damaged copies
	// to repair. After an error the unit is still unverified.
	VerifyUnit func(context.Context, U) (readSize int, isDamaged bool, err error)
	// BytesPerSecond bounds an urgent pass.
	BytesPerSecond int64
	// Interval is the least time between the starts of two routine passes.
	Interval time.Duration
}

// Scrubber is safe for concurrent use.
type Scrubber[U Unit] struct {
	options         Options[U]
	unverifiedCount atomic.Int64
	// urgentPassCount is the number of urgent passes that were requested and have not begun.
	urgentPassCount atomic.Int64
	urgentPassDue   chan struct{}
}

// New returns a scrubber whose first pass is urgent.
func New[U Unit](options Options[U]) *Scrubber[U] {
	s := &Scrubber[U]{options: options, urgentPassDue: make(chan struct{}, 1)}
	s.RequestUrgentPass()
	return s
}

// RequestUrgentPass makes all copies count as unverified.
func (s *Scrubber[U]) RequestUrgentPass() {
	s.urgentPassCount.Add(1)
	notify.Send(s.urgentPassDue)
}

// CountUnverified returns how many of objectCount stored copies wait for an urgent pass.
func (s *Scrubber[U]) CountUnverified(objectCount int) int {
	if s.urgentPassCount.Load() > 0 {
		return objectCount
	}
	return int(s.unverifiedCount.Load())
}

// Run returns when ctx ends.
func (s *Scrubber[U]) Run(ctx context.Context) {
	urgent, routine := bytelimit.New(float64(s.options.BytesPerSecond)), bytelimit.New(float64(s.options.BytesPerSecond)/routineDivisor)
	for {
		routinePassDue := time.After(s.options.Interval)
		if s.urgentPassCount.Load() > 0 {
			s.runUrgentPass(ctx, urgent)
		} else {
			s.runRoutinePass(ctx, routine)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.urgentPassDue:
		case <-routinePassDue:
		}
	}
}

func (s *Scrubber[U]) verifyUnit(ctx context.Context, limiter *bytelimit.Limiter, unit U) (isDamaged bool, err error) {
	readSize, isDamaged, err := s.options.VerifyUnit(ctx, unit)
	return isDamaged, errors.Join(err, limiter.WaitForBytes(ctx, readSize))
}

func (s *Scrubber[U]) runRoutinePass(ctx context.Context, limiter *bytelimit.Limiter) {
	for _, unit := range s.options.ListUnits() {
		if s.urgentPassCount.Load() > 0 || ctx.Err() != nil {
			return
		}
		if isDamaged, err := s.verifyUnit(ctx, limiter, unit); isDamaged || err != nil && !errors.Is(err, buffer.ErrExhausted) {
			s.RequestUrgentPass()
		}
	}
}

// runUrgentPass returns once every copy has been verified, been passed to repair or expired.
func (s *Scrubber[U]) runUrgentPass(ctx context.Context, limiter *bytelimit.Limiter) {
	requestCount, units := s.urgentPassCount.Load(), s.options.ListUnits()
	for _, unit := range units {
		s.unverifiedCount.Add(int64(unit.CountObjects()))
	}
	s.urgentPassCount.Add(-requestCount)
	for len(units) > 0 && ctx.Err() == nil {
		var remaining []U
		for _, unit := range units {
			if _, err := s.verifyUnit(ctx, limiter, unit); err == nil {
				s.unverifiedCount.Add(-int64(unit.CountObjects()))
			} else if remaining = append(remaining, unit); ctx.Err() != nil {
				return
			}
		}
		if units = remaining; len(units) > 0 {
			monotonic.Sleep(ctx, timing.Failure)
		}
	}
}
