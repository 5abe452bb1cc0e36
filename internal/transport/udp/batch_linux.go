package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batcher calls recvmmsg and sendmmsg itself, because x/net's wrappers allocate
// an address for every datagram.
type batcher struct {
	raw     syscall.RawConn
	ipv4    bool // the socket's family is AF_INET
	in, out vector
	readNow func(fd uintptr)
}

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	n uint32
}

// sockaddr has room for a sockaddr_in or a sockaddr_in6.
type sockaddr [unix.SizeofSockaddrInet6]byte

// vector is the argument and the result of one direction's system call.
type vector struct {
	headers []mmsghdr
	buffers []unix.Iovec
	addrs   []sockaddr
	notes   []control
	todo    []mmsghdr
	done    int
	errno   syscall.Errno
	call    func(fd uintptr) bool
}

func (b *batcher) init(conn *net.UDPConn) (err error) {
	local := conn.LocalAddr().(*net.UDPAddr).IP
	b.ipv4 = len(local) == net.IPv4len
	b.in.call = func(fd uintptr) bool { return b.in.syscall(unix.SYS_RECVMMSG, fd) != unix.EAGAIN }
	b.out.call = func(fd uintptr) bool { _ = b.out.syscall(unix.SYS_SENDMMSG, fd); return true }
	b.readNow = func(fd uintptr) { b.in.call(fd) }
	if b.raw, err = conn.SyscallConn(); err != nil {
		return err
	}
	return b.raw.Control(func(fd uintptr) { askForControl(int(fd), b.ipv4, local.IsUnspecified()) })
}

// syscall skips the runtime's bookkeeping, since the socket never blocks.
func (v *vector) syscall(number, fd uintptr) syscall.Errno {
	n, _, errno := unix.RawSyscall6(number, fd, uintptr(unsafe.Pointer(&v.todo[0])), uintptr(len(v.todo)), 0, 0, 0)
	v.done, v.errno = max(int(n), 0), errno
	return errno
}

func (v *vector) reserve(n int) {
	if len(v.headers) < n {
		v.headers, v.buffers, v.addrs, v.notes = make([]mmsghdr, n), make([]unix.Iovec, n), make([]sockaddr, n), make([]control, n)
		for i := range v.headers {
			v.headers[i].Name, v.headers[i].Iov, v.headers[i].Iovlen = &v.addrs[i][0], &v.buffers[i], 1
		}
	}
	v.todo = v.headers[:n]
}

func (v *vector) point(i int, data []byte) {
	v.buffers[i].Base = unsafe.SliceData(data)
	v.buffers[i].SetLen(len(data))
	v.headers[i].Namelen = unix.SizeofSockaddrInet6
}

func (b *batcher) read(batch []Datagram) (int, error) {
	v := &b.in
	v.reserve(len(batch))
	for i, d := range batch {
		v.point(i, d.Data[:cap(d.Data)])
		v.notes[i].attach(&v.headers[i].Msghdr, int(unsafe.Sizeof(control{})))
	}
	err := b.raw.Read(v.call)
	// Past a deadline the runtime does not look, but a late reader must see what has come.
	if errors.Is(err, os.ErrDeadlineExceeded) && b.raw.Control(b.readNow) == nil && v.errno != unix.EAGAIN {
		err = nil
	}
	if err != nil {
		return 0, err
	}
	if v.errno != 0 {
		return 0, v.errno
	}
	now := time.Now()
	for i := range v.done {
		batch[i] = Datagram{Addr: v.addrs[i].get(), Data: batch[i].Data[:v.headers[i].n]}
		readControl(&v.headers[i].Msghdr, now, &batch[i])
	}
	return v.done, nil
}

func (b *batcher) write(batch []Datagram) {
	v := &b.out
	v.reserve(len(batch))
	for i, d := range batch {
		v.point(i, d.Data)
		v.addrs[i].set(d.Addr, b.ipv4)
		v.notes[i].leaveFrom(&v.headers[i].Msghdr, d.Local, b.ipv4)
	}
	for len(v.todo) > 0 && b.raw.Write(v.call) == nil {
		v.todo = v.todo[max(v.done, 1):] // a datagram that fails is dropped
	}
}

func (s *sockaddr) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(s[2:])
	if binary.NativeEndian.Uint16(s[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(s[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(s[8:])).Unmap(), port)
}

func (s *sockaddr) set(addr netip.AddrPort, ipv4 bool) {
	*s = sockaddr{}
	binary.BigEndian.PutUint16(s[2:], addr.Port())
	ip := addr.Addr().As16()
	if ipv4 && addr.Addr().Is4() {
		binary.NativeEndian.PutUint16(s[:], unix.AF_INET)
		copy(s[4:], ip[12:])
		return
	}
	binary.NativeEndian.PutUint16(s[:], unix.AF_INET6)
	copy(s[8:], ip[:])
}
