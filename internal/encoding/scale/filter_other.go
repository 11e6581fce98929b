//go:build !amd64

package scale

// Without the instructions no Scaler exists, so the filters are never called.
const hasInstructions = false

func filterColumns([]byte, []byte, int, []rowPair) {}

func filterRow([]byte, []byte, []int64, []byte, int, int) {}
