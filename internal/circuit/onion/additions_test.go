package onion

import (
	"slices"
	"testing"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
)

// The build is written here as a later release might, with every unknown flag set and something added in every place.
func TestBuildsAndRepliesTakeAdditions(t *testing.T) {
	added, secret, forward := []byte{3, 'n', 'e', 'w'}, crypt.Secret{1}, crypt.Secret{2}
	seal := func(role string, to *Responder, parts ...[]byte) []byte {
		return testkit.Must(crypt.Initiate(prologue(role, to.ID), nil, to.Keys[0].Public).Write(nil, slices.Concat(parts...)))
	}
	epoch, leg := be.AppendUint64(nil, 7), Leg{2, 5}
	hello := seal("exit", exit, epoch, secret[:], []byte{0xfe}, added, []byte("\x03a:1"), make([]byte, MaxDestination-3))
	head := append(leg.head(250, 0xf8|againFlag), added...)
	token := (&Request{secret: secret}).token(&Join{head: head})
	create := append([]byte{0xff}, seal("middle", middle, epoch, forward[:], exit.ID[:], added, head, token[:], hello)...)

	x := testkit.Must(ParseExtend(slices.Concat(leg.head(250, 0xfe), epoch, middle.ID[:], added, create)))
	order, _, err := middle.OpenCreate(x.Create)
	if err != nil || x.Leg != leg || x.Again || x.Middle != middle.ID || !IsRepair(x.Create) || order.Exit != exit.ID || order.Forward != forward {
		t.Fatalf("the entry read %+v, and the middle %v", x.Leg, err)
	}
	j := testkit.Must(ParseJoin(order.Join))
	told, _, err := exit.OpenJoin(&j)
	if err != nil || !j.Again || j.Moved || j.Test || told.Epoch != 7 || told.Destination != "a:1" || told.Persist || !told.Admits(&j) {
		t.Errorf("the exit read %+v, %v", told, err)
	}

	reply := Verdict{Code: reason.Code(200)}.Encode()
	reply[2] = 0xfe
	copy(reply[shortVerdict-spareBytes:], "new news")
	if v, err := ParseVerdict(reply); err != nil || v.Code != 200 || v.Early {
		t.Errorf("the client read %+v, %v", v, err)
	}
}
