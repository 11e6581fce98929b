// Package notify wakes a goroutine that waits on a channel of capacity 1.
package notify

// Send makes one notification pending on signal. It never blocks, so notifications coalesce.
func Send(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
