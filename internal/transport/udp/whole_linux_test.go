package udp

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheKernelMayFragmentOnlyWhatEveryPathMustCarry(t *testing.T) {
	s, err := open(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for _, step := range []struct {
		size int
		fits bool
		mode int
	}{
		{BaseDatagram + 1, false, unix.IP_PMTUDISC_PROBE},
		{BaseDatagram, true, unix.IP_PMTUDISC_PROBE},
		{smallDatagram, false, unix.IP_PMTUDISC_PROBE},
		{BaseDatagram, false, unix.IP_PMTUDISC_WANT},
		{BaseDatagram + 1, true, unix.IP_PMTUDISC_PROBE},
	} {
		s.Write([]Datagram{{Addr: s.LocalAddr(), Data: make([]byte, step.size), Fits: step.fits}})
		_ = s.raw.Control(func(fd uintptr) {
			if mode, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER); mode != step.mode {
				t.Errorf("%+v: the mode is %d, %v", step, mode, err)
			}
		})
	}
}
