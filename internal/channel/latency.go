package channel

import "fmt"

// LatencyMode says whether a broadcast's segments have parts. The values are stored.
type LatencyMode string

// Latency modes. In a channel's settings, the zero value follows the cluster's default.
const (
	LatencyStandard LatencyMode = "standard"
	LatencyLow      LatencyMode = "low"
	// LatencyDefault, in an update, restores the zero value.
	LatencyDefault LatencyMode = "default"
)

// Validate accepts LatencyStandard and LatencyLow.
func (m LatencyMode) Validate() error {
	if m != LatencyStandard && m != LatencyLow {
		return fmt.Errorf("latency_mode is %.32q, expected %s or %s", m, LatencyStandard, LatencyLow)
	}
	return nil
}
