package link

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flynn/noise"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// The ticket and the cookie are left out: only the responder that made them reads them.
func TestVectors(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		v := testkit.NewVectors(t, "testdata/vectors.txt", "A client's link, as internal/transport/link/FORMAT.md specifies it. Values are hexadecimal.")
		v.Note("responder's private key", serverKey.Secret[:])
		v.Draw("link id", "initiator's private key", "initiator's ephemeral key", "responder's ephemeral key")
		r.connect()
		hello, welcome, open := r.first(typeHello).Data, r.first(typeWelcome).Data, r.first(typeOpen).Data
		welcome = welcome[:welcomeSize-ticketSize]
		v.Note("Hello", hello)
		v.Note("Welcome, before its ticket", welcome)
		v.Note("Open, before the ticket", open[:prefixSize])
		v.Note("Open, after the ticket", open[prefixSize+ticketSize:])
		forward, backward := plainNoise(t, hello, welcome)
		v.Note("forward secret", forward[:])
		v.Note("backward secret", backward[:])

		// What a live link reports depends on its tuning, so this packet is made by hand. The responder must take it.
		const circuit, counter = 7, 0x0102
		c := r.client.Cells.New(cell.Data, circuit).Append([]byte("lantern")...)
		text := (&report{
			stamp: 0x1234, largest: 1, run: 1, ranges: []byte{0, 2, 0, 5}, ackDelay: 15 * ms, wait: 120 * ms, queue: 160 * ms,
			grants: [classes]float64{50_000, 2_500_000}, held: [classes]bool{false, true}, weight: 3,
		}).append(nil)
		v.Note("report: stamp 0x1234, largest 1, run 1, then a gap of 2 and a run of 5, delay 15 ms, wait 120 ms, queue 160 ms, grants 50,000 and 2,500,000, bulk held, weight 3", text)
		v.Note("cell: Data on circuit 7, \"lantern\"", c.Encode(nil))
		spares := r.client.link.aliases.known[formerAliases+1:]
		for i, spare := range spares[:2] {
			v.Note(fmt.Sprintf("alias %d: id, forward offset, backward offset", i+1), be.AppendUint32(be.AppendUint32(be.AppendUint32(nil, spare.id), spare.up), spare.down))
			header := be.AppendUint32(appendPrefix(nil, typeSealed, spare.id), counter+uint32(i)+spare.up)
			packet := append(header, r.client.link.out.key.Seal(counter+uint64(i), c.Encode(slices.Clone(text)), header)...)
			v.Note(fmt.Sprintf("that report and cell, sealed forward under alias %d and counter %#x", i+1, counter+i), packet)
			r.wire.Inject(memnet.Packet{From: r.client.socket.LocalAddr(), To: r.server.socket.LocalAddr(), Data: bytes.Clone(packet)})
			r.pass(time.Millisecond)
			if len(r.server.arrivals[circuit]) != i+1 || !opensPlainly(forward, counter+uint64(i), packet) {
				t.Errorf("packet %d did not open", i)
			}
		}
		next := r.client.link.out.key.Next()
		v.Note("that report, sealed by the next key under counter 2^23, with no associated data", next.Seal(1<<phaseBits, slices.Clone(text), nil))

		for _, asked := range [][]byte{append([]byte{typeSealed, 1, 2, 3, 4}, bytes.Repeat([]byte{0xab}, sealedSize)...), {0x10, 1, 2, 3, 4}} {
			r.wire.Inject(memnet.Packet{From: stranger, To: r.server.socket.LocalAddr(), Data: bytes.Clone(asked)})
			r.pass(time.Millisecond)
			answers := r.packets(func(p memnet.Packet) bool { return p.To == stranger })
			v.Note(fmt.Sprintf("answer to %x", asked), answers[len(answers)-1].Data)
		}
	})
}

// plainNoise plays the initiator with nothing of ours, and returns the link's keys.
func plainNoise(t *testing.T, hello, welcome []byte) (forward, backward [32]byte) {
	static, ephemeral := testkit.Drawn("initiator's private key"), testkit.Drawn("initiator's ephemeral key")
	state := testkit.Must(noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256), Pattern: noise.HandshakeIK,
		Initiator: true, Prologue: append([]byte("lanternpost link 3"), hello[1:prefixSize]...), Random: bytes.NewReader(ephemeral[:]),
		StaticKeypair: testkit.Must(noise.DH25519.GenerateKeypair(bytes.NewReader(static[:]))), PeerStatic: serverKey.Public[:],
	}))
	first, _, _, _ := state.WriteMessage(nil, make([]byte, helloRoom))
	_, out, in, err := state.ReadMessage(nil, welcome[prefixSize:])
	if err != nil || !bytes.HasPrefix(hello[prefixSize:], first) {
		t.Fatalf("the handshake is not Noise IK: %v", err)
	}
	return out.UnsafeKey(), in.UnsafeKey()
}

func opensPlainly(secret [32]byte, counter uint64, packet []byte) bool {
	key := testkit.Must(hkdf.Expand(sha256.New, secret[:], "lanternpost link key", 32))
	gcm := testkit.Must(cipher.NewGCM(testkit.Must(aes.NewCipher(key))))
	_, err := gcm.Open(nil, be.AppendUint64(make([]byte, 4), counter), packet[clearSize:], packet[:clearSize])
	return err == nil
}
