package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const partVersion = 2

// Part is the result of one Checker. It can be sent as JSON.
type Part struct {
	Version       int
	PlaylistNames []string
	Verdict       history.Verdict // Of the rules that need no other part.
	Boundaries    []Boundary
}

// Merge applies the rules that span parts and returns the verdict of the run. The parts share a
// clock, and each channel's events are all in one part.
func Merge(parts ...*Part) (history.Verdict, error) {
	if len(parts) == 0 {
		return history.Verdict{}, errors.New("merge needs at least 1 checker part, got 0")
	}
	names := parts[0].PlaylistNames
	steps := listBoundarySteps(len(names) - 1)
	for index, part := range parts {
		if part.Version != partVersion || len(names) < 2 || !slices.Equal(part.PlaylistNames, names) || len(part.Boundaries) != len(steps) {
			return history.Verdict{}, fmt.Errorf("checker part %d has version %d and playlists %v, expected %d and %v", index, part.Version, part.PlaylistNames, partVersion, names)
		}
	}
	var violations violationLog
	for index, boundary := range newBoundaries(len(steps)) {
		for _, part := range parts {
			boundary.merge(part.Boundaries[index])
		}
		boundary.check(&violations, names, steps[index])
	}
	verdicts := []history.Verdict{{
		Violations: violations.violations, KindCounts: violations.kindCounts, Coverage: history.Coverage{ViolationCount: violations.count()},
	}}
	for _, part := range parts {
		verdicts = append(verdicts, part.Verdict)
	}
	return combineVerdicts(verdicts), nil
}

func combineVerdicts(verdicts []history.Verdict) history.Verdict {
	combined := history.Verdict{KindCounts: map[string]int64{}}
	for _, verdict := range verdicts {
		combined.Violations = append(combined.Violations, verdict.Violations...)
		combined.Coverage.Add(verdict.Coverage)
		for name, count := range verdict.KindCounts {
			combined.KindCounts[name] += count
		}
	}
	slices.SortStableFunc(combined.Violations, func(a, b history.Violation) int { return cmp.Compare(a.TimeSeconds, b.TimeSeconds) })
	keptCounts := map[string]int{}
	combined.Violations = slices.DeleteFunc(combined.Violations, func(v history.Violation) bool {
		keptCounts[v.Kind]++
		return keptCounts[v.Kind] > maxViolationsPerKind
	})
	return combined
}
