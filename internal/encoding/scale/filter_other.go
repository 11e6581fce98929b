//go:build !amd64

package scale

// Without the instructions no Scaler exists, so these functions are never called.
const hasInstructions = false

func filterLines(_, _ *Plane, _ int, _ []linePair, _ int) {}

func transpose(_, _ *Plane, _, _ int) {}
