package relay

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// routedHere asks the kernel whether it would deliver addr's packets to this machine. A local
// route makes it do so for a whole prefix, which no list of addresses shows.
func routedHere(addr netip.Addr) (bool, error) {
	const loopbackIndex = 1
	answer, err := askRoute(addr)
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

func askRoute(addr netip.Addr) (*syscall.NetlinkMessage, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, routeRequest(addr)); err != nil {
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

func routeRequest(addr netip.Addr) []byte {
	family, size := uint8(unix.AF_INET6), uint16(unix.SizeofRtAttr+addr.BitLen()/8)
	if addr.Is4() {
		family = unix.AF_INET
	}
	head, _ := binary.Append(nil, binary.NativeEndian, struct { // its size is fixed
		Header      unix.NlMsghdr
		Route       unix.RtMsg
		Destination unix.RtAttr
	}{
		unix.NlMsghdr{Len: unix.SizeofNlMsghdr + unix.SizeofRtMsg + uint32(size), Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST},
		unix.RtMsg{Family: family, Dst_len: uint8(addr.BitLen())},
		unix.RtAttr{Len: size, Type: unix.RTA_DST},
	})
	return append(head, addr.AsSlice()...)
}
