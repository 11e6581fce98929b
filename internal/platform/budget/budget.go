// Package budget limits extra work, such as retries and handshakes, to a share of the useful work.
package budget

import "sync/atomic"

// Budget allows one use per successesPerUse successes, beyond a reserve that successes refill. An overload
// or an outage has few successes, so it exhausts the budget. All methods may be called concurrently.
type Budget struct {
	successesPerUse, maxDebt int64
	debt                     atomic.Int64 // In successes.
}

// New returns a budget with a full reserve of reservedUseCount uses.
func New(successesPerUse, reservedUseCount int) *Budget {
	return &Budget{successesPerUse: int64(successesPerUse), maxDebt: int64(successesPerUse * reservedUseCount)}
}

// RecordSuccess counts one unit of useful work.
func (b *Budget) RecordSuccess() {
	for debt := b.debt.Load(); debt > 0 && !b.debt.CompareAndSwap(debt, debt-1); {
		debt = b.debt.Load()
	}
}

// TryWithdraw reports whether one use is allowed now, and if so, counts it.
func (b *Budget) TryWithdraw() bool {
	for debt := b.debt.Load(); debt+b.successesPerUse <= b.maxDebt; debt = b.debt.Load() {
		if b.debt.CompareAndSwap(debt, debt+b.successesPerUse) {
			return true
		}
	}
	return false
}
