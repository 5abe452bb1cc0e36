package onion

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/flynn/noise"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
)

func TestVectors(t *testing.T) {
	v := testkit.NewVectors(t, "testdata/vectors.txt",
		"A leg to inbox.example:443 in epoch 3: slot 2, generation 1, share 250. See internal/circuit/FORMAT.md. Values are hexadecimal.")
	v.Note("middle's identity", middle.ID[:])
	v.Note("middle's private onion key", middle.Keys[0].Secret[:])
	v.Note("exit's identity", exit.ID[:])
	v.Note("exit's private onion key", exit.Keys[1].Secret[:])
	v.Draw("request's secret", "outer forward key", "draw for the early layer's counter", "draw for the outer layer's counter",
		"client's ephemeral key for the exit", "client's ephemeral key for the middle")
	leg := Leg{Slot: 2, Generation: 1}
	b := newBuild(t, sample, Join{Leg: leg, Share: 250})
	extend := Extend{Leg: leg, Share: 250, Epoch: sample.Epoch, Middle: middle.ID, Create: b.create}
	v.Note("Extend, which ends with the Create", extend.Encode())
	v.Note("Join", b.order.Join)
	v.Note("leg's label", []byte{leg.Label()})
	checkPlainNoise(t, "middle", middle, 0, b.create[1:], b.order.Join)
	checkPlainNoise(t, "exit", exit, 1, b.join.hello, []byte(sample.Destination))

	reply := func(role string, answer Answer, pending *Pending, verdict Verdict) Keys {
		v.Draw(role + "'s ephemeral key")
		body, made, _ := answer.Seal(verdict)
		if _, opened, err := pending.Open(body); err != nil || opened != made {
			t.Fatalf("the %s's reply: %v", role, err)
		}
		v.Note(role+"'s verdict", verdict.Encode())
		v.Note(role+"'s reply", body)
		v.Note(role+"'s forward key", made.Forward[:])
		v.Note(role+"'s backward key", made.Backward[:])
		return made
	}
	reply("middle", b.atMiddle, &b.pending, Verdict{})
	inner := reply("exit", b.last, &b.Exit, Verdict{Early: true, Uptime: 2 * time.Second})
	v.Note("verdict: overloaded, retry after 1.5 s", Verdict{Code: reason.Overloaded, RetryAfter: 1500 * time.Millisecond}.Encode())

	wrap := func(name string, innerKey crypt.Secret) {
		var pool cell.Pool
		c := pool.New(cell.Data, 0).Append([]byte("lantern")...)
		b.Inner.Seal(c)
		v.Note(`a Data cell's body "lantern", under the `+name+" layer", c.Body())
		b.Outer.Seal(c)
		v.Note("that, under the outer layer", c.Body())
		for _, key := range []crypt.Secret{b.order.Forward, innerKey} {
			opener := NewOpener(key)
			opener.Open(c)
		}
		if string(c.Body()) != "lantern" {
			t.Errorf("the relays read %q under the %s layer", c.Body(), name)
		}
	}
	early := b.told.EarlyKey()
	v.Note("early key", early[:])
	wrap("early", early)
	v.Draw("draw for the inner layer's counter")
	b.Inner = NewSealer(inner.Forward)
	wrap("inner", inner.Forward)
}

// checkPlainNoise opens a build's message with nothing of ours.
func checkPlainNoise(t *testing.T, role string, to *Responder, key int, message, holds []byte) {
	state := testkit.Must(noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256), Pattern: noise.HandshakeNK,
		Prologue:      slices.Concat([]byte("lanternpost circuit 3 "+role), to.ID[:]),
		StaticKeypair: testkit.Must(noise.DH25519.GenerateKeypair(bytes.NewReader(to.Keys[key].Secret[:]))),
	}))
	if text, _, _, err := state.ReadMessage(nil, message); err != nil || !bytes.Contains(text, holds) {
		t.Errorf("the %s's message is not Noise NK: %v", role, err)
	}
}
