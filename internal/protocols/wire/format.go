package wire

import "sync/atomic"

const (
	// LatestVersion is the highest format version that this release reads and writes.
	LatestVersion = 5
	// MinWrittenVersion is the lowest format version that this release writes, so it cannot run beside a server
	// that reads only earlier ones. It reads stored data of every version.
	MinWrittenVersion = 3
)

// Format holds the cluster's format version: the one in which a server writes to the metadata store and
// sends to other servers. It only rises, and only once every server can read the higher version.
// The zero Format has MinWrittenVersion. A nil Format, as in a simulation, has LatestVersion.
type Format struct{ version atomic.Uint32 }

// GetVersion returns the version to pass to Append.
func (f *Format) GetVersion() byte {
	if f == nil {
		return LatestVersion
	}
	return byte(max(MinWrittenVersion, f.version.Load()))
}

// Raise records that the cluster has reached version. A lower version has no effect.
func (f *Format) Raise(version byte) {
	for f != nil {
		if current := f.version.Load(); current >= uint32(version) || f.version.CompareAndSwap(current, uint32(version)) {
			return
		}
	}
}
