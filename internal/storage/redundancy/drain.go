package redundancy

// Candidate is a server that might get a copy. cluster.Server implements it.
type Candidate interface {
	IsLive() bool
	IsDraining() bool
	IsSlow() bool
}

// IsRaisedBy reports whether a copy at location would be the first, or raise the level.
func (s Spread) IsRaisedBy(location Location) bool {
	return s.IsEmpty() || s.Add(location).GetLevel() > s.GetLevel()
}

// SelectLastResort returns the server for a write's next copy if no eligible one remains: a live one that drains and
// that isUseful accepts. Of three servers, one failure during a drain would otherwise leave only one. A slow server comes last.
func SelectLastResort[C Candidate](spread Spread, candidates []C, isUseful func(C) bool) (best C, isFound bool) {
	if spread.GetLevel() >= TwoHosts {
		return best, false
	}
	for _, c := range candidates {
		if isUseful(c) && c.IsLive() && c.IsDraining() && (!isFound || best.IsSlow()) {
			best, isFound = c, true
		}
	}
	return best, isFound
}

// IsLeftToOthers lets the drain of self end although the copies on eligible servers, in spread, are below Full. The
// remaining holders keep counting and repairing the object. canRepairFully says whether an available server would add a zone.
func IsLeftToOthers(self Candidate, spread Spread, canRepairFully func(Spread) bool) bool {
	return self.IsDraining() && spread.GetLevel() == TwoHosts && !canRepairFully(spread)
}
