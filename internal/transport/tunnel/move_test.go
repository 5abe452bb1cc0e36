package tunnel

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/transport/udp"
)

// paperNetwork sends nothing. It notes where datagrams and tunnels would go, and its sockets read what the test gives them.
type paperNetwork struct {
	udp.Socket
	socket   *Socket
	arriving chan netip.AddrPort

	mu           sync.Mutex
	sentTo       []netip.AddrPort
	ports, moves int
	prefix       netip.Prefix
	source6      netip.Addr
	left         bool // as the last call of Moved said
}

var (
	paperEntry    = netip.MustParseAddrPort("192.0.2.7:443")
	officePrefix  = netip.MustParsePrefix("2001:db8:ff1:ce00:0:1234::/96")
	officeGateway = netip.AddrPortFrom(embed(officePrefix, paperEntry.Addr()), paperEntry.Port())
)

// newPaperNetwork has no IPv4 of its own, so only the IPv6 address shows a move.
func newPaperNetwork(t *testing.T) *paperNetwork {
	n := &paperNetwork{arriving: make(chan netip.AddrPort, 1), prefix: officePrefix, source6: netip.MustParseAddr("2001:db8:ff1::5")}
	n.socket = Wrap(n, Config{
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			n.Write([]udp.Datagram{{Addr: netip.MustParseAddrPort(address)}})
			return nil, errors.New("blocked")
		},
		NAT64: func(context.Context) (prefix netip.Prefix) {
			n.locked(func() { prefix = n.prefix })
			time.Sleep(150 * time.Millisecond)
			return prefix
		},
		Listen:  func() (udp.Socket, error) { n.locked(func() { n.ports++ }); return n, nil },
		Moved:   func(left bool) { n.locked(func() { n.moves, n.left = n.moves+1, left }); n.socket.Resume() },
		Changed: func() {},
	})
	n.socket.network.sourceTo = func(to netip.AddrPort) (source netip.Addr) {
		if to.Addr().Is6() {
			n.locked(func() { source = n.source6 })
		}
		return source
	}
	t.Cleanup(func() { _ = n.socket.Close() })
	return n
}

func (n *paperNetwork) locked(work func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	work()
}

func (n *paperNetwork) Write(batch []udp.Datagram) {
	n.locked(func() {
		for _, d := range batch {
			n.sentTo = append(n.sentTo, d.Addr)
		}
	})
}

func (n *paperNetwork) Read(batch []udp.Datagram) (int, error) {
	batch[0] = udp.Datagram{Addr: <-n.arriving, Data: []byte("answer")}
	return 1, nil
}

func (*paperNetwork) SetReadDeadline(time.Time) error { return nil }
func (*paperNetwork) LocalAddr() netip.AddrPort       { return netip.AddrPort{} }
func (*paperNetwork) Close() error                    { return nil }

const paperGap = 100 * time.Millisecond

func (n *paperNetwork) send(to netip.AddrPort, silence time.Duration) {
	n.socket.Report(to, Report{Silence: silence})
	n.socket.Write([]udp.Datagram{{Addr: to, Data: []byte("packet")}})
}

// sendUnanswered sends to the entry for a while, and also calls each at every step.
func (n *paperNetwork) sendUnanswered(length time.Duration, each func()) {
	for silence := time.Duration(0); silence <= length; silence += paperGap {
		time.Sleep(paperGap)
		n.send(paperEntry, silence)
		each()
	}
}

// An office's resolver names a NAT64 prefix in the office's own public range, another for each device.
func TestOneNetworksNAT64GatewayHearsNothingFromTheNext(t *testing.T) {
	atOffice := map[string]func(*paperNetwork){
		"it carried the link": func(n *paperNetwork) {
			n.sendUnanswered(7*paperGap, func() {})
			n.arriving <- officeGateway
			must(n.socket.Read(make([]udp.Datagram, 1)))
			n.send(paperEntry, 0)
		},
		"it was only named":     func(n *paperNetwork) { n.sendUnanswered(7*paperGap, func() {}) },
		"a tunnel was on trial": func(n *paperNetwork) { n.sendUnanswered(11*paperGap, func() {}) },
		"it was named too late": func(n *paperNetwork) { n.sendUnanswered(3*paperGap, func() {}) },
	}
	for name, stay := range atOffice {
		for _, told := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", told ", told), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := newPaperNetwork(t)
					stay(n)
					synctest.Wait()
					n.locked(func() { n.prefix, n.source6, n.sentTo = wellKnownPrefix, n.source6.Next(), nil })
					if told {
						n.socket.Reset()
						n.socket.Resume()
					}
					n.sendUnanswered(3*time.Second, func() {})
					n.locked(func() {
						if slices.Contains(n.sentTo, officeGateway) || !slices.Contains(n.sentTo, paperEntry) {
							t.Errorf("from home, packets went to %v", slices.Compact(n.sentTo))
						}
					})
				})
			})
		}
	}
}

func TestAPortThatStaysSilentIsLeftUnlessItWorksForOthers(t *testing.T) {
	other := netip.MustParseAddrPort("192.0.2.8:443")
	for othersWork, want := range map[bool]int{false: 3, true: 0} { // after 5, 15 and 35 s
		synctest.Test(t, func(t *testing.T) {
			n := newPaperNetwork(t)
			n.sendUnanswered(time.Minute, func() {
				if othersWork {
					n.send(other, 0)
				}
			})
			n.locked(func() {
				if n.ports != want || n.moves != want || n.left {
					t.Errorf("other entries answer: %v; %d new ports and %d calls of Moved, want %d", othersWork, n.ports, n.moves, want)
				}
			})
		})
	}
}

func TestNothingIsSentAfterAMoveUntilTheLinksKnowOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, known := newPaperNetwork(t), make(chan struct{})
		n.socket.config.Moved = func(bool) { <-known; n.socket.Resume() }
		entry := netip.MustParseAddrPort("[2001:db8::7]:443")
		sent := func() (count int) {
			time.Sleep(time.Millisecond)
			n.send(entry, 0)
			n.locked(func() { count, n.sentTo = len(n.sentTo), nil })
			return count
		}
		before := sent()
		n.locked(func() { n.source6 = n.source6.Next() })
		meanwhile := sent() + sent()
		close(known)
		if after := sent(); before != 1 || meanwhile != 0 || after != 1 || n.ports != 1 {
			t.Errorf("%d datagrams before the move, %d before the links knew and %d after, and %d new ports", before, meanwhile, after, n.ports)
		}
	})
}
