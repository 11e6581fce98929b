package resident

import (
	"bytes"
	"time"
)

const (
	// MaxLogSize is how much of a process's log is kept.
	MaxLogSize = 1024
	// PipeCloseTimeout bounds the wait for pipes that a child of an ended process still holds.
	PipeCloseTimeout = 5 * time.Second
)

// LogTail is an io.Writer that keeps the last MaxLogSize bytes.
type LogTail struct{ Data []byte }

func (l *LogTail) Write(data []byte) (int, error) {
	l.Data = append(l.Data, data...)
	l.Data = l.Data[max(0, len(l.Data)-MaxLogSize):]
	return len(data), nil
}

// GetText returns the log without surrounding white space.
func (l *LogTail) GetText() string { return string(bytes.TrimSpace(l.Data)) }
