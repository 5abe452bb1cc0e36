package relayd

import (
	"context"
	"net"
	"net/netip"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/udp"
)

// dialEntry opens a stream for the consensus to an entry, as a client would. It lasts until ctx ends.
// That is how a relay finds the authorities again once all that it knew of have gone.
func (d *daemon) dialEntry(ctx context.Context, entry *consensus.Relay) (net.Conn, error) {
	socket, err := udp.Listen(netip.AddrPort{})
	if err != nil {
		return nil, err
	}
	visitor := client.New(client.Config{Socket: socket, Directory: d.tracker})
	context.AfterFunc(ctx, visitor.Close)
	user, err := visitor.NewUser("")
	if err != nil {
		return nil, err
	}
	conn, err := user.DialMirrorAt(*entry)
	if err != nil {
		return nil, err
	}
	return d.directory.count(conn), nil
}
