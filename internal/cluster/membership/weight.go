package membership

import "github.com/pocket-arena/sparecast/internal/cluster"

// SetDerating announces this server's weight at once.
func (t *Tracker) SetDerating(derating cluster.Derating) {
	t.announce(func() { t.self.server.Derating = derating })
}
