package link

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// idleServer returns a server that does not run, and the packets that it sends.
func idleServer() (*node, *[]memnet.Packet) {
	wire, sent := new(memnet.Network), new([]memnet.Packet)
	wire.Filter(func(p memnet.Packet) bool { *sent = append(*sent, p); return false })
	return newNode(wire.Listen(wire.NewAddr()), &serverKey, 20e6), sent
}

func FuzzPacketFromAStranger(f *testing.F) {
	client, hellos := idleServer()
	client.do(func() { testkit.Must(client.Dial(stranger, serverKey.Public, testPolicy)) })
	f.Add((*hellos)[0].Data)
	for kind, size := range map[byte]int{typeWelcome: welcomeSize, typeOpen: prefixSize + ticketSize, typeSealed: sealedSize, typeReset: prefixSize + echoSize, typeCookie: prefixSize + cookieSize, typeHello - 0x10: welcomeSize} {
		f.Add(append([]byte{kind, 0, 0, 0, 1}, make([]byte, size-prefixSize)...))
		f.Add(append([]byte{kind, 0, 0, 0, 2}, make([]byte, size-prefixSize)...))
		f.Add(append([]byte{kind, 0, 0, 0, 3}, make([]byte, size-prefixSize)...))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		// Link 1 is open, and link 2 awaits its Welcome.
		server, sent := idleServer()
		peer := netip.MustParseAddrPort("10.1.1.1:1")
		server.do(func() {
			server.addLink(1, peer, [32]byte{}).setKeys(crypt.NewSecret(), crypt.NewSecret())
			opening := testkit.Must(server.Dial(peer, serverKey.Public, testPolicy))
			server.byID.set(2, opening)
			server.receive(stranger, packet[:min(len(packet), MaxPacket)])
		})
		replied := 0
		for _, p := range *sent {
			if p.To == stranger {
				replied += len(p.Data)
			}
		}
		if replied > len(packet) || server.Links() != 2 || len(server.spent)+len(server.arrivals)+server.Cells.InUse() > 0 {
			t.Fatalf("%d bytes got %d back, and left %d links", len(packet), replied, server.Links())
		}
	})
}

func FuzzReport(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, reportSize))
	f.Add([]byte{})
	f.Add((&report{ranges: []byte{0, 1, 0, 2}}).append(nil))
	f.Fuzz(func(t *testing.T, text []byte) {
		r, _ := parseReport(append(slices.Clip(text), make([]byte, reportSize)...))
		r.acks(uint64(len(text)) << 8)
		if again, _ := parseReport(r.append(nil)); !reflect.DeepEqual(again, r) || !(min(r.grants[0], r.grants[1]) > 0 && max(r.grants[0], r.grants[1]) < 1e12) {
			t.Fatalf("%+v came back as %+v", r, again)
		}
	})
}

// FuzzSealedPackets has an authenticated peer send any reports and cells, under any
// counters and at any times, to a link that is busy sending.
func FuzzSealedPackets(f *testing.F) {
	var pool cell.Pool
	for kind := range cell.Data + 1 {
		text := pool.New(kind, 0).Append(make([]byte, 8)...).Encode([]byte{0, 0, 0, 0, 0, 3, 0, 2, 1, 60, 2, 150, 0, 150, 0, 0xc1})
		f.Add(bytes.Repeat(append([]byte{1, 30, byte(len(text))}, text...), 4))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		server, sent := idleServer()
		secret, counter, queue := crypt.NewSecret(), uint64(0), new(Queue)
		key, peer := crypt.NewKey(secret), netip.MustParseAddrPort("10.1.1.1:1")
		server.do(func() {
			l := server.addLink(1, peer, [32]byte{})
			l.setKeys(secret, crypt.NewSecret())
			server.Accept(l)
		})
		fromStranger := 0
		for len(script) > 3 {
			step, pause, text := script[0], int(script[1]), script[3:min(3+int(script[2]), len(script))]
			script = script[3+len(text):]
			server.started = server.started.Add(-time.Duration(pause*pause) * 100 * time.Microsecond)
			server.send(nil, 0, 1, 100)
			server.send(queue, 1, 2, cell.MaxBody)
			counter += uint64(int8(step))
			header, from := be.AppendUint32(appendPrefix(nil, typeSealed, 1), uint32(counter)), peer
			packet := append(header, key.Seal(counter, bytes.Clone(text), header)...)
			if pause%8 == 7 {
				from, fromStranger = stranger, fromStranger+len(packet)
			}
			server.do(func() { server.receive(from, packet) })
		}
		for _, p := range *sent {
			if p.To == stranger {
				fromStranger -= len(p.Data)
			}
		}
		if _ = server.Close(); server.Cells.InUse() != 0 || len(server.closed) != 1 || fromStranger < 0 {
			t.Fatalf("%d cells leaked; closed with %v; %d bytes too many to a new address", server.Cells.InUse(), server.closed, -fromStranger)
		}
	})
}
