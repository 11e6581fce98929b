package spool

// Class says which part of the quota a file may use. The values are stored, and a key always has the same one.
type Class string

// Classes.
const (
	ClassMedia Class = ""
	// ClassIndex files say which others exist. They have a share beyond Quota.Bytes.
	ClassIndex    Class = "index"
	ClassEvidence Class = "evidence"
)

const (
	indexReserveDivisor = 20
	// drainPercent is the share of a limit up to which a drain may add copies. The rest is for new files and for repair.
	drainPercent = 90
)

// Quota bounds one server's copies.
type Quota struct {
	Bytes int64
	// EvidenceBytes is further space that only ClassEvidence may use. It uses that first.
	EvidenceBytes int64
}

type usage struct {
	totalBytes, evidenceBytes int64
}

func (u *usage) addBytes(size int64, class Class) {
	if u.totalBytes += size; class == ClassEvidence {
		u.evidenceBytes += size
	}
}

// computeLimit returns the highest totalBytes that a file of class may cause.
func (q Quota) computeLimit(used usage, class Class) int64 {
	limit := q.Bytes + min(used.evidenceBytes, q.EvidenceBytes)
	if class == ClassEvidence {
		limit = q.Bytes + q.EvidenceBytes
	}
	if class != ClassMedia {
		limit += q.Bytes / indexReserveDivisor
	}
	return limit
}
