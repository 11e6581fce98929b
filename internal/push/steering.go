package push

import "time"

// diversionDuration is how long a publisher stays away from a server that has a low weight.
const diversionDuration = time.Minute

// selectNextServer chooses the server for the request after one that was answered. The share of a
// server's publishers that stays is its weight, and the others try it again after diversionDuration.
func (p *Publisher) selectNextServer(answered Attempt) {
	p.serverIndex = answered.serverIndex
	switch {
	case answered.serverWeight < p.minServerWeight:
		p.divertedFrom, p.divertedAt = p.serverIndex, time.Now()
		p.serverIndex = (p.serverIndex + 1) % len(p.options.Servers)
	case !p.divertedAt.IsZero() && time.Since(p.divertedAt) >= diversionDuration:
		p.serverIndex, p.divertedAt = p.divertedFrom, time.Time{}
	}
}
