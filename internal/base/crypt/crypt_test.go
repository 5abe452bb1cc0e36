package crypt

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/flynn/noise"
	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

func TestReplayTakesEachCounterOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var replay Replay
		var top uint64
		var seen []uint64
		steps := rapid.OneOf(rapid.Int64Range(-70, 70), rapid.Int64Range(-2*ReplaySpan, 2*ReplaySpan), rapid.Just[int64](1<<40))
		for _, step := range rapid.SliceOfN(steps, 1, 200).Draw(t, "steps") {
			counter := uint64(max(int64(top)+step, 0))
			fresh, accepted := !slices.Contains(seen, counter), replay.Accept(counter)
			if accepted && !fresh || !accepted && fresh && counter+ReplaySpan >= top {
				t.Fatalf("counter %d under %d: new %v, accepted %v", counter, top, fresh, accepted)
			}
			top, seen = max(top, counter), append(seen, counter)
		}
		if i := slices.IndexFunc(seen, replay.Accept); i >= 0 {
			t.Fatalf("counter %d was accepted again", seen[i])
		}
	})
}

func TestReplayTakesNoCounterTwiceAsItWidensAndNarrows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var replay Replay
		var top, forgotten uint64 // it may refuse counters under forgotten
		var seen []uint64
		span := uint64(ReplaySpan)
		steps := rapid.OneOf(rapid.Int64Range(-70, 70), rapid.Int64Range(-2*ReplaySpan, 2*ReplaySpan), rapid.Int64Range(-2*WideReplaySpan, WideReplaySpan))
		for _, step := range rapid.SliceOfN(steps, 1, 200).Draw(t, "steps") {
			switch rapid.IntRange(0, 9).Draw(t, "change") {
			case 0:
				replay.Narrow()
				span = ReplaySpan
			case 1, 2:
				replay.Widen()
				span = WideReplaySpan
			}
			counter := uint64(max(int64(top)+step, 0))
			forgotten = max(forgotten, top-min(top, span))
			fresh, accepted := !slices.Contains(seen, counter), replay.Accept(counter)
			if accepted && !fresh || !accepted && fresh && counter >= forgotten {
				t.Fatalf("counter %d under %d: new %v, accepted %v", counter, top, fresh, accepted)
			}
			top, seen = max(top, counter), append(seen, counter)
			forgotten = max(forgotten, top-min(top, span))
			if i := slices.IndexFunc(seen, replay.Accept); i >= 0 {
				t.Fatalf("counter %d was accepted again", seen[i])
			}
		}
	})
}

func TestKeyOpensOnlyWhatItSealed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text, counter := rapid.SliceOf(rapid.Byte()).Draw(t, "text"), rapid.Uint64().Draw(t, "counter")
		key, header := NewKey(NewSecret()), []byte("header")
		sealed := key.Seal(counter, bytes.Clone(text), header)
		key.Shrink()
		if got, ok := key.Open(counter, bytes.Clone(sealed), header); !ok || !bytes.Equal(got, text) {
			t.Fatal("it did not open")
		}
		next := key.Next()
		_, otherKey := next.Open(counter, bytes.Clone(sealed), header)
		_, otherCounter := key.Open(counter^1<<rapid.IntRange(0, 63).Draw(t, "bit"), bytes.Clone(sealed), header)
		_, otherHeader := key.Open(counter, bytes.Clone(sealed), nil)
		sealed[rapid.IntRange(0, len(sealed)-1).Draw(t, "place")] ^= 1
		if _, changed := key.Open(counter, sealed, header); otherKey || otherCounter || otherHeader || changed {
			t.Fatal("it opened under another key, counter or header, or after a change")
		}
	})
}

func TestHandshakeAgreesWithTheLibrarysOwnCurve(t *testing.T) {
	for _, pattern := range []noise.HandshakePattern{noise.HandshakeNK, noise.HandshakeIK} {
		mutual, responder, initiator := pattern.Name == "IK", NewPair(NewSecret()), NewPair(NewSecret())
		theirs := must(noise.NewHandshakeState(noise.Config{
			CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256),
			Pattern:     pattern, Initiator: true, Prologue: []byte("p"), PeerStatic: responder.Public[:],
			StaticKeypair: noise.DHKey{Private: initiator.Secret[:], Public: initiator.Public[:]},
		}))
		ours := Respond([]byte("p"), &responder, mutual)
		first, _, _, _ := theirs.WriteMessage(nil, []byte("hello"))
		if got, err := ours.Read(first); err != nil || string(got) != "hello" || mutual && ours.Peer() != initiator.Public {
			t.Fatalf("%s: read %q, %v", pattern.Name, got, err)
		}
		_, forward, backward, err := theirs.ReadMessage(nil, must(ours.Write(nil, nil)))
		if err != nil || forward.UnsafeKey() != ours.Forward || backward.UnsafeKey() != ours.Backward || ours.Forward == ours.Backward {
			t.Errorf("%s: the keys differ, %v", pattern.Name, err)
		}
	}
}

func FuzzRealReplyStillOpensAfterAForgedOne(f *testing.F) {
	f.Add(make([]byte, 48), true) // a key of low order
	f.Add(append([]byte{1}, make([]byte, 47)...), false)
	f.Add(bytes.Repeat([]byte{9}, 60), true)
	f.Add([]byte("short"), false)
	f.Fuzz(func(t *testing.T, forged []byte, mutual bool) {
		if len(forged) < PublicSize+TagSize {
			forged = append(forged, make([]byte, PublicSize+TagSize)...) // callers check the size
		}
		key, own := NewPair(NewSecret()), (*Pair)(nil)
		if mutual {
			own = new(NewPair(NewSecret()))
		}
		initiator, responder := Initiate(nil, own, key.Public), Respond(nil, &key, mutual)
		must(responder.Read(must(initiator.Write(nil, nil))))
		if _, err := initiator.Read(forged); err == nil {
			t.Fatal("a forged reply opened")
		}
		if _, err := initiator.Read(must(responder.Write(nil, nil))); err != nil || initiator.Forward != responder.Forward {
			t.Fatalf("the real reply: %v", err)
		}
	})
}

func TestSecretsNeverPrint(t *testing.T) {
	pair := NewPair(Secret(bytes.Repeat([]byte{0xab}, 32)))
	text := fmt.Sprintf("%v %x %d %+v %#v", pair.Secret, pair.Secret, pair.Secret, pair, pair)
	if strings.Contains(text, "abab") || strings.Contains(text, "171 171") || strings.Contains(text, "0xab, 0xab") {
		t.Error(text)
	}
}
