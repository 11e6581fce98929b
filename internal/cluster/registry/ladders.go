package registry

import "fmt"

// checkLadder refuses a channel's ladder that does not exist. An empty name is the default ladder.
func (d *draft) checkLadder(name string) error {
	if name != "" {
		return fmt.Errorf("%w: ladder %q does not exist; create it with PUT /v1/ladders/{name}", ErrInvalidArgument, name)
	}
	return nil
}
