package shedding

import "math"

// loadCurve relates the workers' work to the servers' load along the shed order, from the full ladders to the lowest renditions.
// A server's CPU time follows the number of objects and its link their bytes: 720p60 is 73% of the default ladder's
// work, but one of four objects. So a step's load is the mean of its shares of the objects and of the work, which stands for the bytes.
type loadCurve []loadPoint

// loadPoint has the work per second that is admitted, and the share of the sheddable load that this leaves.
type loadPoint struct{ work, share float64 }

func (d *demandTable) buildLoadCurve() loadCurve {
	type saving struct{ work, shedWork, objects float64 }
	var savings []saving
	var total saving
	for _, isProtected := range []bool{false, true} {
		for _, step := range d.listSteps() {
			var sum saving
			for _, group := range d.groups {
				work, applies := group.computeSaving(step)
				if !applies || group.Rank.IsProtected != isProtected {
					continue
				}
				if sum.work += work; step.Action == ActionShed { // The work of the lowest rendition stands for the group's size.
					sum.shedWork, sum.objects = sum.shedWork+work, sum.objects+float64(group.Work[0])
				}
			}
			savings, total.shedWork, total.objects = append(savings, sum), total.shedWork+sum.shedWork, total.objects+sum.objects
		}
	}
	point := loadPoint{share: 1}
	for _, group := range d.groups {
		point.work += sumWork(group.Work)
	}
	curve := loadCurve{point}
	for _, s := range savings {
		point.work -= s.work
		point.share -= (s.shedWork/max(total.shedWork, math.SmallestNonzeroFloat64) + s.objects/max(total.objects, math.SmallestNonzeroFloat64)) / 2
		curve = append(curve, point)
	}
	return curve
}

// findWork returns the most work that leaves share of the load. It is 0 if share is.
func (c loadCurve) findWork(share float64) float64 {
	if share <= 0 {
		return 0
	}
	return c.interpolate(share, func(p loadPoint) (x, y float64) { return p.share, p.work })
}

// findShare returns the share of the load that work leaves.
func (c loadCurve) findShare(work float64) float64 {
	return c.interpolate(work, func(p loadPoint) (x, y float64) { return p.work, p.share })
}

func (c loadCurve) interpolate(target float64, getCoordinates func(loadPoint) (x, y float64)) float64 {
	previousX, previousY := getCoordinates(c[0])
	for _, point := range c[1:] {
		if previousX <= target {
			break
		}
		x, y := getCoordinates(point)
		if x < target {
			return y + (previousY-y)*(target-x)/(previousX-x)
		}
		previousX, previousY = x, y
	}
	return previousY
}
