package shedding

import "slices"

// DemandGroup is the demand of channels of one class that are adjacent in rank.
type DemandGroup struct {
	Rank Rank `json:"rank"` // Of the median channel.
	// Work is the work per second that the renditions of each of Report.PixelRates add to the lower ones.
	// It may end early.
	Work []float32 `json:"work"`
	// EconomyWork is Work with economy settings. It is empty if the encoder has none.
	EconomyWork []float32 `json:"economy_work,omitempty"`
	// SlowWork is the work per second that media.EffortSlow adds on the channels that may have it.
	SlowWork float32 `json:"slow_work,omitempty"`
}

// getCheapestWork returns the work that applies once renditions are shed.
func (g *DemandGroup) getCheapestWork() []float32 {
	if len(g.EconomyWork) > 0 {
		return g.EconomyWork
	}
	return g.Work
}

func sumWork[T float32 | float64](work []T) (sum float64) {
	for _, value := range work {
		sum += float64(value)
	}
	return sum
}

// keyedGroup is a group with the PixelRates of its report.
type keyedGroup struct {
	*DemandGroup
	pixelRates []int64
}

// computeSaving returns the work per second that step removes from the group, and whether it affects the group.
func (g keyedGroup) computeSaving(step Line) (saving float64, applies bool) {
	if step.Action == ActionEconomy {
		return sumWork(g.Work) - sumWork(g.EconomyWork), len(g.EconomyWork) > 0
	}
	work := g.getCheapestWork()
	if index, found := slices.BinarySearch(g.pixelRates, step.PixelRate); found && index < len(work) && work[index] > 0 {
		return float64(work[index]), true
	}
	return 0, false
}

// demandTable has the groups of any number of reports.
type demandTable struct {
	groups     []keyedGroup
	pixelRates []int64
}

func (d *demandTable) addReport(report *Report) {
	for index := range report.Groups {
		d.groups = append(d.groups, keyedGroup{&report.Groups[index], report.PixelRates})
	}
	d.pixelRates = mergePixelRates(d.pixelRates, report.PixelRates)
}

// mergePixelRates inserts rates into sorted, which has each rate once.
func mergePixelRates(sorted, rates []int64) []int64 {
	for _, rate := range rates {
		if index, found := slices.BinarySearch(sorted, rate); !found {
			sorted = slices.Insert(sorted, index, rate)
		}
	}
	return sorted
}

func (d *demandTable) sortGroups() {
	slices.SortStableFunc(d.groups, func(a, b keyedGroup) int { return a.Rank.Compare(b.Rank) })
}

// listSteps returns the steps of one class in their order, without a rank.
func (d *demandTable) listSteps() []Line {
	steps := []Line{{Action: ActionEconomy}}
	for _, rate := range slices.Backward(d.pixelRates) {
		if rate > 0 {
			steps = append(steps, Line{Action: ActionShed, PixelRate: rate})
		}
	}
	return steps
}

// findLine returns the first line in the order that admits at most budget. If even the lowest renditions
// exceed the budget, the line sheds all others.
func (d *demandTable) findLine(budget float64) (line Line) {
	d.sortGroups()
	var admitted float64
	for _, group := range d.groups {
		admitted += sumWork(group.Work)
	}
	protectedStart, _ := slices.BinarySearchFunc(d.groups, Rank{IsProtected: true}, func(g keyedGroup, r Rank) int { return compareProtection(g.Rank, r) })
	for _, class := range [][]keyedGroup{d.groups[:protectedStart], d.groups[protectedStart:]} {
		for _, step := range d.listSteps() {
			var isStarted bool
			for _, group := range class {
				if admitted <= budget {
					return line
				}
				if saving, applies := group.computeSaving(step); applies {
					step.Rank = group.Rank
					line, admitted, isStarted = step, admitted-saving, true
				}
			}
			if isStarted {
				line.Rank = getTopRank(line.Rank.IsProtected)
			}
		}
	}
	return line
}

// findLine is demandTable.findLine for one server's channels.
func (r *Report) findLine(budget float64) Line {
	var demand demandTable
	demand.addReport(r)
	return demand.findLine(budget)
}
