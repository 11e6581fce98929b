package scale

import "golang.org/x/sys/cpu"

var hasInstructions = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VNNI && cpu.X86.HasBMI2

// filterColumns sets each sample of target to the weighted sum of its column in the source's rows.
//
//go:noescape
func filterColumns(target, source []byte, stride int, pairs []rowPair)

// filterRow fills target from row, of which it reads a vector from each block's start plus 0, 4, 8 and so on for the groups.
//
//go:noescape
func filterRow(target, row []byte, blockStarts []int64, tables []byte, blockWidth, groupCount int)
