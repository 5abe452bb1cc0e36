package relayd

import (
	"context"
	"net"
	"net/netip"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/udp"
)

// DialEntry is a directory.EntryDialer, which asks as a client would.
// That is how a relay finds the authorities again once all that it knew of have gone.
func DialEntry(ctx context.Context, tracker *directory.Tracker, entry *consensus.Relay) (net.Conn, error) {
	return DialEntryFrom(ctx, netip.Addr{}, tracker, entry)
}

// DialEntryFrom is DialEntry from one local address, or from any if that is invalid.
func DialEntryFrom(ctx context.Context, local netip.Addr, tracker *directory.Tracker, entry *consensus.Relay) (net.Conn, error) {
	socket, err := udp.Listen(netip.AddrPortFrom(local, 0))
	if err != nil {
		return nil, err
	}
	visitor := client.New(client.Config{Socket: socket, Directory: tracker})
	context.AfterFunc(ctx, visitor.Close)
	user, err := visitor.NewUser("")
	if err != nil {
		return nil, err
	}
	return user.DialMirrorAt(*entry)
}

// dialEntry counts the traffic too.
func (d *daemon) dialEntry(ctx context.Context, tracker *directory.Tracker, entry *consensus.Relay) (net.Conn, error) {
	conn, err := DialEntry(ctx, tracker, entry)
	if err != nil {
		return nil, err
	}
	return d.directory.count(conn), nil
}
