package scale

import "golang.org/x/sys/cpu"

var hasInstructions = cpu.X86.HasAVX2

// filterLines computes a line of target from each pairCount pairs. width is at least stripSize.
//
//go:noescape
func filterLines(target, source *Plane, width int, pairs []linePair, pairCount int)

// transpose takes the size of source, which it rounds up to 32 columns and 16 rows.
//
//go:noescape
func transpose(target, source *Plane, width, height int)
