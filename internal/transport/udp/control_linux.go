package udp

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// control has room for a datagram's control messages: a stamp, a local address and a train's segment size.
type control struct {
	_    [0]unix.Cmsghdr // for its alignment
	data [3*unix.SizeofCmsghdr + 16 + 24 + 8]byte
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

func (c *control) start() *byte { return &c.data[0] }

// readControl puts what a received message's control messages say into d. If the
// message is a train, it returns the size of the datagrams.
func readControl(message *unix.Msghdr, now time.Time, d *Datagram) (segment int) {
	const longestWait = time.Hour // any more is a clock that has been set
	for rest := unsafe.Slice(message.Control, message.Controllen); len(rest) >= unix.SizeofCmsghdr; {
		header, data, next, err := unix.ParseOneSocketControlMessage(rest)
		switch rest = next; {
		case err != nil:
			return segment
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS && len(data) == int(unsafe.Sizeof(unix.Timespec{})):
			if waited := time.Duration(now.UnixNano() - (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()); waited >= 0 && waited < longestWait {
				d.Arrived = now.Add(-waited) // a stamp has no monotonic clock
			}
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) == unix.SizeofInet4Pktinfo:
			d.Local = netip.AddrFrom4([4]byte(data[4:]))
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) == unix.SizeofInet6Pktinfo:
			d.Local = netip.AddrFrom16([16]byte(data)).Unmap()
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO && len(data) == 4:
			segment = int(binary.NativeEndian.Uint32(data))
		}
	}
	return segment
}

// addControl appends a control message, and returns its cleared data.
func addControl(message *unix.Msghdr, level, kind int32, size int) []byte {
	room := (*control)(unsafe.Pointer(message.Control)).data[message.Controllen:][:unix.CmsgSpace(size)]
	clear(room)
	header := (*unix.Cmsghdr)(unsafe.Pointer(&room[0]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	message.SetControllen(int(message.Controllen) + len(room))
	return room[unix.CmsgLen(0):]
}

func leaveFrom(message *unix.Msghdr, d *Datagram, ipv4 bool) {
	switch ip := d.Local.As16(); {
	case !d.Local.IsValid() && d.Interface == 0:
	case ipv4:
		info := addControl(message, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)
		binary.NativeEndian.PutUint32(info, d.Interface)
		copy(info[4:], ip[12:])
	default:
		info := addControl(message, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)
		copy(info, ip[:])
		binary.NativeEndian.PutUint32(info[len(ip):], d.Interface)
	}
}
