package probe

import (
	"cmp"
	"context"
	"errors"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// Hail returns nil if a relay answers through an entry. It asks the relay to be the middle of a circuit whose exit is no exit.
// A relay that runs refuses that as ExitLost under its own seal, which no entry can forge, and keeps nothing.
func Hail(ctx context.Context, c *client.Client, entry, relay consensus.Relay) error {
	user, err := c.NewUser("")
	if err != nil {
		return err
	}
	defer user.Close()
	conn, err := user.DialPath(ctx, path.Path{Entry: entry, Legs: []path.Leg{{Middle: relay, Share: 1000}}, Exit: entry}, "nowhere.invalid:1")
	if err != nil {
		return err
	}
	defer conn.Abort()
	if err = conn.Established(ctx); errors.Is(err, reason.ExitLost) {
		return nil
	}
	return cmp.Or(err, errors.New("the relay took an entry for an exit"))
}
