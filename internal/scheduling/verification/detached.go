package verification

import (
	"maps"
	"time"
)

// detachedWorkers holds the due times of workers whose results arrive at a server that does not have their session.
type detachedWorkers struct {
	dueTimes  map[string]time.Duration
	cleanedAt time.Duration
}

// StartDetachedCheck is StartCheck for a worker without a session on this server. That is normal for a few seconds
// after a failover, when checks would only add load, so the first is due after about half an Interval.
func (p *Policy) StartDetachedCheck(now time.Duration, name string) *Check {
	detached := &p.detached
	if now-detached.cleanedAt > Interval {
		maps.DeleteFunc(detached.dueTimes, func(_ string, dueAt time.Duration) bool { return now-dueAt > Interval })
		detached.cleanedAt = now
	}
	dueAt, isKnown := detached.dueTimes[name]
	if !isKnown {
		detached.dueTimes[name] = now + p.drawInterval(now)/2
	}
	if !isKnown || now < dueAt || !p.takeToken(now, false) {
		return nil
	}
	detached.dueTimes[name] = now + p.drawInterval(now)
	return p.StartTrialCheck(name)
}
