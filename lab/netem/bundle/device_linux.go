package bundle

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// device is a network interface whose packets the switch reads and writes. It goes when it is closed.
type device struct {
	fd     int
	buffer [packetMTU + LabelSize]byte
}

func openDevice(addr netip.Addr, anySocket int) (*device, error) {
	const name, queuedPackets = "bundles", 20000
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("bundling TCP needs root and /dev/net/tun: %w", err)
	}
	set := func(fd int, setting uint, fill func(*unix.Ifreq)) error {
		request, _ := unix.NewIfreq(name) // the name is short
		fill(request)
		return unix.IoctlIfreq(fd, setting, request)
	}
	err = errors.Join(
		set(fd, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) }),
		set(anySocket, unix.SIOCSIFMTU, func(r *unix.Ifreq) { r.SetUint32(packetMTU) }),
		set(anySocket, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(queuedPackets) }),
		set(anySocket, unix.SIOCSIFADDR, func(r *unix.Ifreq) { _ = r.SetInet4Addr(addr.AsSlice()) }),
		set(anySocket, unix.SIOCSIFNETMASK, func(r *unix.Ifreq) { _ = r.SetInet4Addr(net.CIDRMask(TCPAddresses.Bits(), 32)) }),
		set(anySocket, unix.SIOCSIFFLAGS, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }),
	)
	if err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("making the interface %s: %w", name, err)
	}
	return &device{fd: fd}, nil
}

func (d *device) close() { _ = unix.Close(d.fd) }

// call skips the runtime's bookkeeping, since the device never blocks.
func (d *device) call(number uintptr, packet []byte) int {
	moved, _, _ := unix.RawSyscall(number, uintptr(d.fd), uintptr(unsafe.Pointer(unsafe.SliceData(packet))), uintptr(len(packet)))
	return max(int(moved), 0)
}

// read returns the next packet, which lasts until its next call, or an empty one.
func (d *device) read() []byte { return d.buffer[:d.call(unix.SYS_READ, d.buffer[:packetMTU])] }

func (d *device) write(packet []byte) { d.call(unix.SYS_WRITE, packet) }
