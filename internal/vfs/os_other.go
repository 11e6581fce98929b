//go:build !linux

package vfs

const directFlag = 0

func (f osFile) Allocate(size int64) error { return f.Truncate(size) }
