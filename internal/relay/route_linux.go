package relay

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// routedHere asks the kernel whether it would deliver a TCP connection to this machine. A local route makes
// it do so for a whole prefix, which no list of addresses shows, and a rule can pick such a route by protocol and port.
func routedHere(to netip.AddrPort) (bool, error) {
	const loopbackIndex = 1
	answer, err := askRoute(to)
	if err != nil {
		return false, err
	}
	var route unix.RtMsg
	if _, err := binary.Decode(answer.Data, binary.NativeEndian, &route); err != nil {
		return false, err
	}
	attributes, err := syscall.ParseNetlinkRouteAttr(answer)
	return route.Type != unix.RTN_UNICAST || slices.ContainsFunc(attributes, func(a syscall.NetlinkRouteAttr) bool {
		return a.Attr.Type == unix.RTA_OIF && binary.NativeEndian.Uint32(a.Value) == loopbackIndex
	}), err
}

func askRoute(to netip.AddrPort) (*syscall.NetlinkMessage, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, routeRequest(to)); err != nil {
		return nil, err
	}
	buffer := make([]byte, 1<<10)
	n, _, err := unix.Recvfrom(fd, buffer, unix.MSG_DONTWAIT) // the kernel has answered within the write
	if err != nil {
		return nil, err
	}
	answers, err := syscall.ParseNetlinkMessage(buffer[:n])
	if err != nil || len(answers) == 0 || answers[0].Header.Type != unix.RTM_NEWROUTE {
		return nil, errors.Join(errors.New("no route"), err)
	}
	return &answers[0], nil
}

func routeRequest(to netip.AddrPort) []byte {
	route := unix.RtMsg{Family: unix.AF_INET6, Dst_len: uint8(to.Addr().BitLen())}
	if to.Addr().Is4() {
		route.Family = unix.AF_INET
	}
	body := slices.Concat(native(route), routeAttr(unix.RTA_DST, to.Addr().AsSlice()...),
		routeAttr(unix.RTA_IP_PROTO, unix.IPPROTO_TCP), routeAttr(unix.RTA_DPORT, binary.BigEndian.AppendUint16(nil, to.Port())...))
	return append(native(unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(body)), Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST}), body...)
}

func routeAttr(kind uint16, value ...byte) []byte {
	padding := make([]byte, -len(value)&(unix.RTA_ALIGNTO-1))
	return slices.Concat(native(unix.RtAttr{Len: uint16(unix.SizeofRtAttr + len(value)), Type: kind}), value, padding)
}

func native(header any) []byte {
	encoded, _ := binary.Append(nil, binary.NativeEndian, header) // its size is fixed
	return encoded
}
