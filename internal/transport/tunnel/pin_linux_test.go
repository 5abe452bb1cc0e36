package tunnel

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/testkit/exact"
	"lanternpost/internal/transport/udp"
)

func ip(t *testing.T, commands string) {
	t.Helper()
	run := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	run.Stdin = strings.NewReader(commands)
	if out, err := run.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// tap returns a function that reports whether an interface has sent some bytes since the last call.
func tap(t *testing.T, name string) func(sent []byte) bool {
	all := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
	fd := must(unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { _ = unix.Close(fd) })
	must(0, unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: all, Ifindex: must(net.InterfaceByName(name)).Index}))
	return func(sent []byte) (seen bool) {
		packet := make([]byte, 2000)
		for n, err := unix.Read(fd, packet); err == nil; n, err = unix.Read(fd, packet) {
			seen = seen || bytes.Contains(packet[:n], sent)
		}
		return seen
	}
}

// lateSocket does something just before it hands a batch to the kernel.
type lateSocket struct {
	udp.Socket
	before *func()
}

func (s lateSocket) Write(batch []udp.Datagram) {
	(*s.before)()
	s.Socket.Write(batch)
}

// The interfaces exist only in a namespace of the test's own, and lead nowhere.
func TestARouteThatChangesAfterTheLastLookTakesNoDatagram(t *testing.T) {
	const entry4, entry6 = "192.0.2.7:443", "[2001:db8::7]:443"
	const split4, split6 = "route add 192.0.2.7 dev cell", "route add 2001:db8::7 dev cell"
	for name, test := range map[string]struct{ entry, move, next string }{
		"another interface":         {entry4, "route add default dev cell metric 1", "cell"},
		"another interface, IPv6":   {entry6, "route add ::/0 dev cell metric 1", "cell"},
		"the first goes down":       {entry4, "link set wifi down", "cell"},
		"the first goes down, IPv6": {entry6, "link set wifi down", "cell"},
		"a rule, as of a VPN":       {entry4, "route add default dev cell table 9\nrule add lookup 9", "cell"},
		"for one entry":             {entry4, split4, "cell"},
		"for one entry, IPv6":       {entry6, split6, "cell"},
		"another address":           {entry4, "addr add 10.0.0.2/24 dev wifi\naddr del 192.168.7.2/24 dev wifi", "wifi"},
	} {
		t.Run(name, func(t *testing.T) {
			exact.NeedsRealTime()
			runtime.LockOSThread() // for good, so that the thread ends with the test
			if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
				t.Skip("it needs a network namespace:", err)
			}
			ip(t, `link set lo up
link add wifi type veth peer name router
link add cell type veth peer name tower
link set router up
link set tower up
link set wifi arp off up
link set cell arp off up
addr add 192.168.7.2/24 dev wifi
addr add 192.168.9.2/24 dev cell
addr add 2001:db8:7::2/64 dev wifi nodad
addr add 2001:db8:9::2/64 dev cell nodad
route add default dev wifi metric 10
route add default dev cell metric 20
route add ::/0 dev wifi metric 10
route add ::/0 dev cell metric 20`)
			taps := map[string]func([]byte) bool{"wifi": tap(t, "wifi"), "cell": tap(t, "cell")}
			before := func() {}
			listen := func() (udp.Socket, error) { return lateSocket{must(udp.Listen(netip.AddrPort{})), &before}, nil }
			s := Wrap(must(listen()), Config{Listen: listen, Changed: func() {}})
			defer s.Close()
			reaches := func(name string) bool {
				payload := []byte("a link's id")
				taps[name](payload)
				s.Write([]udp.Datagram{{Addr: netip.MustParseAddrPort(test.entry), Data: payload}})
				return taps[name](payload)
			}
			first, notice := s.LocalAddr(), sourceLife
			if test.move == split4 || test.move == split6 { // the looks go to another entry, whose route stays
				other := netip.AddrPortFrom(netip.MustParseAddrPort(test.entry).Addr().Next(), 443)
				s.Write([]udp.Datagram{{Addr: other, Data: []byte("another id")}})
				notice = pinLife
			}
			if !reaches("wifi") {
				t.Fatal("the first network has seen nothing")
			}
			before = func() { ip(t, test.move) }
			if reaches(test.next) {
				t.Error("the new network has seen a datagram from the old port")
			}
			before = func() {}
			if time.Sleep(notice); notice == pinLife && reaches(test.next) && s.LocalAddr() == first {
				t.Error("once its pin was over, the entry has been sent a datagram from the old port")
			}
			if !reaches(test.next) || s.LocalAddr() == first {
				t.Error("the next datagram has not gone to the new network from a new port")
			}
		})
	}
}
