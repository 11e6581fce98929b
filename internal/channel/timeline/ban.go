package timeline

// A ban hides a channel's media for good. While it lasts, no server answers for the channel. After it, the
// origin refuses every object that is older than its end, and the owner withdraws the windows that list one.

// HasObjectBelow reports whether the window was opened with an object whose Key.Revision is below revision.
func (c *Channel) HasObjectBelow(revision int64) bool {
	return len(c.segments) > 0 && c.segments[0].Object.Revision < revision
}

// PrepareWithdrawal reports whether the window predates the end of a ban. Propose then withdraws it,
// and no request may be proposed before that.
func (c *Channel) PrepareWithdrawal(banEndRevision int64) (isPending bool) {
	if c.HasObjectBelow(banEndRevision) && c.settings.Format.GetVersion() >= 4 {
		c.isWithdrawing, c.wakeAt = true, 0
	}
	return c.isWithdrawing
}

func (c *Channel) proposeWithdrawal(records []Record) []Record {
	if c.hasRequestRecord { // That record, such as the seal of the open segment, is committed first.
		c.hasRequestRecord, c.wakeAt = false, 0
		return records
	}
	if !c.isEnded {
		records = append(records, Record{Kind: KindTimeout, Channel: c.id})
	}
	return append(records, Record{Kind: KindWithdraw, Channel: c.id})
}

func (c *Channel) applyWithdrawal() {
	c.applyTrim(c.GetNextSequence())
	c.nextDueSequence, c.endedWindows, c.isHeld, c.isWithdrawing = c.firstSequence, nil, false, false
}
