package wire

import "sync/atomic"

// LatestVersion is the highest format version that this release reads and writes.
const LatestVersion = 4

// Format holds the cluster's format version: the one in which a server writes to the metadata store and
// sends to other servers. It only rises, and only once every server can read the higher version.
// The zero Format has version 1. A nil Format, as in a simulation, has LatestVersion.
type Format struct{ version atomic.Uint32 }

// GetVersion returns the version to pass to Append.
func (f *Format) GetVersion() byte {
	if f == nil {
		return LatestVersion
	}
	return byte(max(1, f.version.Load()))
}

// Raise records that the cluster has reached version. A lower version has no effect.
func (f *Format) Raise(version byte) {
	for f != nil {
		if current := f.version.Load(); current >= uint32(version) || f.version.CompareAndSwap(current, uint32(version)) {
			return
		}
	}
}
