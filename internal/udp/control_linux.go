package udp

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// control is a datagram's control messages, in the order that the kernel writes them.
type control struct {
	stampHeader unix.Cmsghdr
	stamp       unix.Timespec
	infoHeader  unix.Cmsghdr
	info        [unix.SizeofInet6Pktinfo]byte // or an in_pktinfo
}

// askForControl has the kernel say when each datagram arrived and, at a socket that
// serves all the host's addresses, at which.
func askForControl(fd int, ipv4, wildcard bool) error {
	err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	switch {
	case err != nil || !wildcard:
		return err
	case ipv4:
		return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

func (c *control) expect(message *unix.Msghdr) {
	message.Control = (*byte)(unsafe.Pointer(c))
	message.SetControllen(int(unsafe.Sizeof(*c)))
}

func (c *control) arrived(now time.Time) time.Time {
	return now.Add(-time.Duration(max(now.UnixNano()-c.stamp.Nano(), 0))) // a stamp has no monotonic clock
}

func (c *control) local() netip.Addr {
	switch c.infoHeader.Type {
	case unix.IP_PKTINFO:
		return netip.AddrFrom4([4]byte(c.info[4:]))
	case unix.IPV6_PKTINFO:
		return netip.AddrFrom16([16]byte(c.info[:])).Unmap()
	}
	return netip.Addr{}
}

func (c *control) leaveFrom(message *unix.Msghdr, local netip.Addr, ipv4 bool) {
	message.Control, message.Controllen = nil, 0
	if !local.IsValid() {
		return
	}
	ip, size := local.As16(), unix.SizeofInet6Pktinfo
	*c = control{infoHeader: unix.Cmsghdr{Level: unix.IPPROTO_IPV6, Type: unix.IPV6_PKTINFO}}
	if ipv4 {
		c.infoHeader, size = unix.Cmsghdr{Level: unix.IPPROTO_IP, Type: unix.IP_PKTINFO}, unix.SizeofInet4Pktinfo
		copy(c.info[4:], ip[12:])
	} else {
		copy(c.info[:], ip[:])
	}
	c.infoHeader.SetLen(unix.CmsgLen(size))
	message.Control = (*byte)(unsafe.Pointer(&c.infoHeader))
	message.SetControllen(unix.CmsgLen(size))
}
