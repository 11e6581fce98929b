package redundancy

// HoldsQuorum reports whether a group loses its majority with the members in domain. memberDomains has the host or zone of each member.
func HoldsQuorum(memberDomains []string, domain string) bool {
	lostCount := 0
	for _, other := range memberDomains {
		if other == domain {
			lostCount++
		}
	}
	return lostCount > 0 && 2*lostCount >= len(memberDomains)
}
