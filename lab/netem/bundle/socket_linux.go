package bundle

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	readBatch, writeBatch = 32, 256
	// bufferBytes is a socket's queue each way. It holds what comes in about a fifth of a second.
	bufferBytes = 32 << 20
)

// socket is a UDP socket that the runtime's poller does not know, so that no packet wakes a thread.
type socket struct {
	fd       int
	in, out  vector
	buffers  *[readBatch][1 << 16]byte
	messages []message
}

type message struct {
	from netip.Addr
	train
}

// vector is the argument of recvmmsg or sendmmsg.
type vector struct {
	headers []mmsghdr
	parts   []parts
}

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	n uint32
}

// parts is what a header points to. The control message gives a train's stride.
type parts struct {
	data    unix.Iovec
	addr    unix.RawSockaddrInet4
	control struct {
		unix.Cmsghdr
		stride [4]byte
	}
}

func (p *parts) port() []byte { return (*[2]byte)(unsafe.Pointer(&p.addr.Port))[:] }

func newVector(n int) vector {
	v := vector{make([]mmsghdr, n), make([]parts, n)}
	for i := range v.parts {
		p := &v.parts[i]
		v.headers[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&p.addr)), Namelen: unix.SizeofSockaddrInet4, Iov: &p.data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&p.control))}
	}
	return v
}

func (v vector) point(i int, data []byte) {
	v.parts[i].data.Base = unsafe.SliceData(data)
	v.parts[i].data.SetLen(len(data))
}

// call returns how many of the first n messages it moved. It skips the runtime's bookkeeping, since the socket never blocks.
func (v vector) call(number uintptr, fd, n int) int {
	moved, _, _ := unix.RawSyscall6(number, uintptr(fd), uintptr(unsafe.Pointer(&v.headers[0])), uintptr(n), 0, 0, 0)
	return max(int(moved), 0)
}

func listen(addr netip.AddrPort) (*socket, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	s := &socket{fd: fd, in: newVector(readBatch), out: newVector(writeBatch), buffers: new([readBatch][1 << 16]byte)}
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, bufferBytes) // only root may pass the system's limit
	}
	if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}); err != nil {
		s.close()
		return nil, fmt.Errorf("listening on %v: %w", addr, err)
	}
	return s, nil
}

// acceptTrains has the kernel hand over a train in one message.
func (s *socket) acceptTrains() error { return unix.SetsockoptInt(s.fd, unix.SOL_UDP, unix.UDP_GRO, 1) }

func (s *socket) close() { _ = unix.Close(s.fd) }

// receive returns up to readBatch messages without waiting. They last until its next call.
func (s *socket) receive() []message {
	for i := range s.buffers {
		s.in.point(i, s.buffers[i][:])
		s.in.headers[i].SetControllen(unix.CmsgSpace(4))
	}
	s.messages = s.messages[:0]
	for i := range s.in.call(unix.SYS_RECVMMSG, s.fd, readBatch) {
		h, p := &s.in.headers[i], &s.in.parts[i]
		t := train{binary.BigEndian.Uint16(p.port()), int(h.n), s.buffers[i][:h.n]}
		if h.Controllen > 0 {
			t.stride = int(binary.NativeEndian.Uint32(p.control.stride[:]))
		}
		s.messages = append(s.messages, message{netip.AddrFrom4(p.addr.Addr), t})
	}
	return s.messages
}

// send sends each train to its port at one address, and drops those that the kernel refuses.
func (s *socket) send(to netip.Addr, trains []train) {
	for len(trains) > 0 {
		n := min(len(trains), writeBatch)
		for i, t := range trains[:n] {
			p := &s.out.parts[i]
			s.out.point(i, t.data)
			p.addr.Family, p.addr.Addr = unix.AF_INET, to.As4()
			binary.BigEndian.PutUint16(p.port(), t.port)
			s.out.headers[i].SetControllen(0)
			if len(t.data) > t.stride {
				p.control.Level, p.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
				p.control.SetLen(unix.CmsgLen(2))
				binary.NativeEndian.PutUint16(p.control.stride[:], uint16(t.stride))
				s.out.headers[i].SetControllen(unix.CmsgSpace(2))
			}
		}
		trains = trains[max(s.out.call(unix.SYS_SENDMMSG, s.fd, n), 1):]
	}
}

// overflows returns how many messages have found the socket's queue full.
func (s *socket) overflows() int64 {
	var counts [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(counts))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&counts)), uintptr(unsafe.Pointer(&size)), 0)
	return int64(counts[unix.SK_MEMINFO_DROPS])
}
