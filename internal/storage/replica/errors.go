package replica

import "errors"

// Errors that callers distinguish with errors.Is.
var (
	// ErrTruncated means that the body was empty, failed, or ended before WriteRequest.Size.
	ErrTruncated = errors.New("body is truncated")
	// ErrTooLarge means that the body exceeds WriteRequest.Size or media.MaxSegmentSize.
	ErrTooLarge = errors.New("body is too large")
	// ErrInvalid is returned together with the error of WriteRequest.Validate.
	ErrInvalid = errors.New("body is invalid")
	// ErrUnavailable means that a retry, possibly on another server, may succeed.
	ErrUnavailable = errors.New("storage is unavailable")
	// ErrNotFound means that the object has expired or that none of its holders has it.
	ErrNotFound = errors.New("object does not exist")
)
