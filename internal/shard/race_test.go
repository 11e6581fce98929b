//go:build race

package shard

import "runtime"

// In Go 1.26, all timers of a synctest bubble share one context of the race detector, which crashes
// if two threads run expired tickers at once. It finds races on one processor too.
func init() { runtime.GOMAXPROCS(1) }
