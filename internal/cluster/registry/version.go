package registry

import (
	"errors"
	"fmt"
	"slices"
)

// Errors of conditional writes.
var (
	ErrPreconditionFailed   = errors.New("precondition failed")
	ErrPreconditionRequired = errors.New("precondition required")
)

// Version orders the accepted writes of one channel, pool or drain. It is 0 before the first.
//
// A record that was committed at revision R has a version of at most R * versionsPerRevision, and has
// exactly that if it stores none. So the version also rises when a server of release 0.3 writes the record.
type Version int64

// versionsPerRevision exceeds the number of writes in one commit.
const versionsPerRevision = 2 * maxBatchKeyCount

// versionStamp identifies the last accepted write of a record.
type versionStamp struct {
	Version   Version `json:"version,omitempty"`
	RequestID string  `json:"request_id,omitempty"`
}

func (s *versionStamp) setRevision(revision int64) {
	if s.Version == 0 {
		s.Version = Version(revision * versionsPerRevision)
	}
}

// createStamp returns the successor of previous. It starts from the head's revision, so a name whose
// tombstone has expired repeats no version.
func (d *draft) createStamp(previous versionStamp, requestID string) versionStamp {
	return versionStamp{max(previous.Version, Version(d.revisions[headKey]*versionsPerRevision)) + 1, requestID}
}

// Precondition restricts a write to the state that its sender has seen. The zero value allows any state.
type Precondition struct {
	// Versions, unless nil, must contain the record's version. That of a tombstone, or 0, matches too.
	Versions []Version
	// RequiresPresence and RequiresAbsence count a tombstone as absent.
	RequiresPresence, RequiresAbsence bool
	// RequestID, if set, is the same in all attempts of one write, and in no other write.
	RequestID string
}

func (p Precondition) isSet() bool {
	return p.Versions != nil || p.RequiresPresence || p.RequiresAbsence
}

// isRetryOf reports whether an earlier attempt of the request is the record's last write. The retry
// then succeeds and writes nothing.
func (p Precondition) isRetryOf(stamp versionStamp) bool {
	return p.RequestID != "" && p.RequestID == stamp.RequestID
}

// check evaluates the precondition for the record that subject names. guardedAction, unless empty,
// describes a write that would do harm if it applied late, and so needs a precondition.
func (p Precondition) check(subject string, version Version, exists bool, guardedAction string) error {
	switch {
	case p.RequiresAbsence && exists:
		return fmt.Errorf("%w: %s exists", ErrPreconditionFailed, subject)
	case p.RequiresPresence && !exists:
		return fmt.Errorf("%w: %s does not exist", ErrPreconditionFailed, subject)
	case p.Versions != nil && !slices.Contains(p.Versions, version):
		return fmt.Errorf(`%w: %s has changed, and its ETag is "%d"; read it again before you repeat the write`, ErrPreconditionFailed, subject, version)
	case guardedAction != "" && !p.isSet():
		return fmt.Errorf("%w: to %s %s, read it and send its ETag in If-Match", ErrPreconditionRequired, guardedAction, subject)
	}
	return nil
}
