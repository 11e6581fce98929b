package replica

// Hedges, retries and repair add load when it is least affordable. So each has one budget, as a share of
// the operations that have succeeded recently (journal/storage-budgets.md).

import (
	"math"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// budgetHalfLife is the time in which the budgets forget half of the useful and of the extra operations.
const budgetHalfLife = timing.Failure

// expense is a kind of extra operation.
type expense int

const (
	expenseHedge  expense = iota // A request to another server while the first is late.
	expenseRetry                 // A put to another server after an overloaded one has refused it.
	expenseRepair                // A repaired copy while writes are congested.
	expenseCount
)

// allowance limits an expense to minCount operations plus share of the useful ones.
type allowance struct{ minCount, share float64 }

// Both allowances apply to the same count, so what can be shed never uses up that of sources, of the
// lowest rendition and of workers' inputs.
var (
	sheddableAllowance = allowance{minCount: 16, share: 0.1}
	essentialAllowance = allowance{minCount: 64, share: 0.5}
)

// busyLinksAllowance is for repair. All holders repair at once, so a minCount of 16 would add a third to the writes of a
// server with 20 channels, and fill links that were 70% full (journal/full-links.md).
var busyLinksAllowance = allowance{minCount: 1, share: 0.05}

// budgets counts the recent operations of one server. The zero value has its whole allowances.
type budgets struct {
	mutex       sync.Mutex
	usefulCount float64
	spentCounts [expenseCount]float64
	decayedAt   time.Duration
}

// decayCounts requires b.mutex.
func (b *budgets) decayCounts() {
	now := monotonic.Now()
	if elapsed := (now - b.decayedAt).Abs(); elapsed >= budgetHalfLife/16 {
		factor := math.Exp2(-elapsed.Seconds() / budgetHalfLife.Seconds())
		b.usefulCount, b.decayedAt = b.usefulCount*factor, now
		for kind := range b.spentCounts {
			b.spentCounts[kind] *= factor
		}
	}
}

// recordSuccess counts a completed write or fetch.
func (b *budgets) recordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.decayCounts()
	b.usefulCount++
}

// isIdle reports whether no operation has succeeded recently.
func (b *budgets) isIdle() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.decayCounts()
	return b.usefulCount < 1
}

// trySpend reports whether one more operation of the kind is within limit, and counts it if so.
func (b *budgets) trySpend(kind expense, limit allowance) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.decayCounts()
	if b.spentCounts[kind] >= limit.minCount+limit.share*b.usefulCount {
		return false
	}
	b.spentCounts[kind]++
	return true
}

// isOverloadError compares the text, because a peer sends nothing else.
func isOverloadError(err error) bool {
	for _, cause := range []error{store.ErrBusy, buffer.ErrExhausted, errStreamBusy, errOverdue} {
		if strings.Contains(err.Error(), cause.Error()) {
			return true
		}
	}
	return false
}

// admitPut reports whether w may add a put. One that replaces a late or overloaded server is charged to its budget.
func (w *replication) admitPut() bool {
	var dueCounts [expenseCount]int
	for _, p := range w.puts {
		if p.state == putLate {
			dueCounts[expenseHedge]++
		} else if p.state == putFailed && isOverloadError(p.err) {
			dueCounts[expenseRetry]++
		}
	}
	limit := sheddableAllowance
	if w.level == priority.Highest {
		limit = essentialAllowance
	}
	for kind := range expenseCount {
		if dueCounts[kind] > w.paidCounts[kind] {
			if !w.budgets.trySpend(kind, limit) {
				w.budgetRetryAt = monotonic.Now() + min(w.hedgeDelay, timing.Failure/2)
				return false
			}
			w.paidCounts[kind]++
			break
		}
	}
	return true
}
