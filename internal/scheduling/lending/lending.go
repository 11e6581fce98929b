// Package lending describes the workers and what they lend, for the admin API.
package lending

// CoreSeconds is slot time. A slot is one core.
type CoreSeconds struct {
	// Lent counts the slots that workers offered while they were heard.
	Lent float64 `json:"lent"`
	// Used went into results that arrived in time, and Discarded into all others.
	Used      float64 `json:"used"`
	Discarded float64 `json:"discarded"`
}

// Add returns c plus share of other.
func (c CoreSeconds) Add(other CoreSeconds, share float64) CoreSeconds {
	return CoreSeconds{c.Lent + share*other.Lent, c.Used + share*other.Used, c.Discarded + share*other.Discarded}
}

// Worker is one attached process.
type Worker struct {
	ID               string `json:"id"` // POOL/NAME/INSTANCE, by which workers are sorted.
	Name             string `json:"name"`
	Pool             string `json:"pool"`
	Server           string `json:"server"`
	State            string `json:"state"` // active, silent, leaving or on_trial.
	SlotCount        int    `json:"slot_count"`
	JobCount         int    `json:"job_count"`
	Encoder          string `json:"encoder"`
	FallbackReason   string `json:"fallback_reason,omitempty"`
	ConnectedSeconds int    `json:"connected_seconds"`
}

// WorkerQuery selects at most Limit workers, which is positive, with an ID above After. An empty Pool or Search matches all.
type WorkerQuery struct {
	Pool, Search, After string
	Limit               int
}

// WorkerPage is one server's answer to a WorkerQuery.
type WorkerPage struct {
	Workers []Worker
	Total   int // Regardless of After and Limit.
	HasMore bool
}
