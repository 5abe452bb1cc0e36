package routing

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// To returns the route for a destination and an IP protocol, since a rule can pick one by protocol and port. It sends nothing.
func To(to netip.AddrPort, protocol byte) (route Route, err error) {
	const loopbackIndex = 1
	answer, err := askRoute(to, protocol)
	if err != nil {
		return Route{}, err
	}
	var header unix.RtMsg
	if _, err := binary.Decode(answer.Data, binary.NativeEndian, &header); err != nil {
		return Route{}, err
	}
	attributes, err := syscall.ParseNetlinkRouteAttr(answer)
	for _, a := range attributes {
		switch a.Attr.Type {
		case unix.RTA_OIF:
			route.Interface = binary.NativeEndian.Uint32(a.Value)
		case unix.RTA_PREFSRC:
			route.Source, _ = netip.AddrFromSlice(a.Value)
		}
	}
	route.Leaves = header.Type == unix.RTN_UNICAST && route.Interface != loopbackIndex
	return route, err
}

func askRoute(to netip.AddrPort, protocol byte) (*syscall.NetlinkMessage, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, routeRequest(to, protocol)); err != nil {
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

func routeRequest(to netip.AddrPort, protocol byte) []byte {
	route := unix.RtMsg{Family: unix.AF_INET6, Dst_len: uint8(to.Addr().BitLen())}
	if to.Addr().Is4() {
		route.Family = unix.AF_INET
	}
	body := slices.Concat(native(route), routeAttr(unix.RTA_DST, to.Addr().AsSlice()...),
		routeAttr(unix.RTA_IP_PROTO, protocol), routeAttr(unix.RTA_DPORT, binary.BigEndian.AppendUint16(nil, to.Port())...))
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
