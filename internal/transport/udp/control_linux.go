package udp

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// control has room for a datagram's control messages: a stamp and a local address.
type control struct {
	header unix.Cmsghdr
	data   [16 + unix.SizeofCmsghdr + unix.SizeofInet6Pktinfo]byte
}

// askForControl has the kernel say when each datagram arrived and, at a socket that
// serves all the host's addresses, at which. Links work without either.
func askForControl(fd int, ipv4, wildcard bool) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	if wildcard && ipv4 {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	} else if wildcard {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
}

func (c *control) attach(message *unix.Msghdr, size int) {
	message.Control = (*byte)(unsafe.Pointer(c))
	message.SetControllen(size)
}

// readControl puts what a received message's control messages say into d.
func readControl(message *unix.Msghdr, now time.Time, d *Datagram) {
	const longestWait = time.Hour // any more is a clock that has been set
	for rest := unsafe.Slice(message.Control, message.Controllen); len(rest) >= unix.SizeofCmsghdr; {
		header, data, next, err := unix.ParseOneSocketControlMessage(rest)
		switch rest = next; {
		case err != nil:
			return
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS && len(data) == int(unsafe.Sizeof(unix.Timespec{})):
			if waited := time.Duration(now.UnixNano() - (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()); waited >= 0 && waited < longestWait {
				d.Arrived = now.Add(-waited) // a stamp has no monotonic clock
			}
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) == unix.SizeofInet4Pktinfo:
			d.Local = netip.AddrFrom4([4]byte(data[4:]))
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) == unix.SizeofInet6Pktinfo:
			d.Local = netip.AddrFrom16([16]byte(data)).Unmap()
		}
	}
}

func (c *control) leaveFrom(message *unix.Msghdr, local netip.Addr, ipv4 bool) {
	message.Control, message.Controllen = nil, 0
	if !local.IsValid() {
		return
	}
	ip, size := local.As16(), unix.SizeofInet6Pktinfo
	*c = control{header: unix.Cmsghdr{Level: unix.IPPROTO_IPV6, Type: unix.IPV6_PKTINFO}}
	if ipv4 {
		c.header, size = unix.Cmsghdr{Level: unix.IPPROTO_IP, Type: unix.IP_PKTINFO}, unix.SizeofInet4Pktinfo
		copy(c.data[4:], ip[12:])
	} else {
		copy(c.data[:], ip[:])
	}
	c.header.SetLen(unix.CmsgLen(size))
	c.attach(message, unix.CmsgLen(size))
}
