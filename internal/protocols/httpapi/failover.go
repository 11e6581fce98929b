package httpapi

import (
	"math/rand/v2"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// MaxHedgeQueryWait is how long a server holds a publisher's query for a hedge while no failure explains the delay.
const MaxHedgeQueryWait = timing.Failure / 2

// DrawPreconnectDelay returns the time from a client's arrival at one server to its connection to the next.
// It spreads the handshakes of a mass start, and lets a takeover end first.
func DrawPreconnectDelay() time.Duration { return timing.Failover + rand.N(timing.Session) }
