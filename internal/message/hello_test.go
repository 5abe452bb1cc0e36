package message

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

// earlyText returns what an inbox can read of a stream before any handshake is over, which is
// what its prekey would expose.
func earlyText(t *testing.T, edit func(*State, *Route)) (State, []byte) {
	identity := keys.Generate()
	server, prekey := newServer(t, identity)
	source, inbox, closeBoth := sockets()
	inbox.edit = func(int, []byte) []byte { return nil }
	read := echo(server, inbox)
	state := NewState(Address{identity.ID(), "inbox.test:1"}, time.Now())
	route := Route{Listed: listing(prekey), Dial: func(context.Context, string) (net.Conn, error) { return source, nil }}
	edit(&state, &route)
	stream := OpenAt(t.Context(), state, route)
	send(t, stream)
	synctest.Wait()
	stream.Close()
	closeBoth()
	return state, <-read
}

func TestEarlyDataNeverHoldsAStreamsSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, text := earlyText(t, func(*State, *Route) {})
		if !bytes.Contains(text, []byte("text")) || bytes.Contains(text, state.Secret[:]) {
			t.Errorf("the early data was %q", text)
		}
		for name, edit := range map[string]func(*State, *Route){
			"a stream of version 2":  func(state *State, _ *Route) { state.Name = StreamID{} },
			"an app that wants none": func(_ *State, route *Route) { route.NoEarlyData = true },
		} {
			if _, text := earlyText(t, edit); len(text) > 0 {
				t.Errorf("%s sent early data", name)
			}
		}
	})
}

func TestASourceSkipsWhatALaterInboxAdds(t *testing.T) {
	future := Additions(nil).With(200, []byte("from the future"))
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: func(circuit int, position Position) []Frame {
			if circuit == 1 {
				return []Frame{{Kind: KindRefusal, Fields: Refusal{Code: firstTemporary + 9}, Payload: future}}
			}
			return []Frame{{Kind: 200, Payload: future}, {Kind: KindWelcome, Fields: Welcome{}, Payload: future.WithNames()}, savedFrame(position), {Kind: KindReceipt, Fields: position, Payload: future}}
		}}
		timeToSave(t, inbox.open(t))

		final := &script{answer: func(int, Position) []Frame { return []Frame{{Kind: KindRefusal, Fields: Refusal{Code: 100}}} }}
		if err := send(t, final.open(t)).Wait(t.Context()); !errors.Is(err, ErrRefused) {
			t.Errorf("a final refusal of a later version gave %v", err)
		}
	})
}

func TestAStateOfVersion2OpensWithItsID(t *testing.T) {
	const text = "lanternpost-stream-v2:jV2CHsfH7Yu7xkHlnIfqPa6V0wsv4GAd2riEbKjwqUkAAAAAAABSxAAAAAAAAAAHgdCD3skRp0OqAW1IxjGaZAAAAAAAAAADAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDBAdGlwcy5leGFtcGxlLm9yZzo3NDAwkDcS_Q"
	state := testkit.Must(ParseState(text))
	if again := testkit.Must(ParseState(state.Text())); again != state || state.ID().String() != "fc6b53bd15f37c25ea914eea6055af96" || state.Saved.Number != 7 || state.Received() != 3 {
		t.Errorf("got the stream %v, at message %d and reply %d", state.ID(), state.Saved.Number, state.Received())
	}
}

func TestAProofOfWorkDoesNotTellHowFastTheDeviceIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		challenge := Challenge{Bits: 12}
		stream := &channel{ctx: t.Context(), state: NewState(Address{}, time.Now()), challenge: &challenge}
		stream.meetChallenge()
		first := stream.state.Work
		if first < 1<<24 || !challenge.Met(stream.state.ID(), first) {
			t.Errorf("the nonce %d counts the tries, or is no answer", first)
		}
		// Hashing takes no simulated time, so this is the fastest device that there can be.
		stream.challenge = &Challenge{Seed: [16]byte{1}, Bits: 12}
		start := time.Now()
		stream.meetChallenge()
		if took, want := time.Since(start), time.Duration(stream.state.Work-first)*time.Second/workRate; took != want {
			t.Errorf("the answer took %v, and a slow phone's %v", took, want)
		}
	})
}

// Whatever a hello holds, it names a stream only to someone who has that stream's secret.
func FuzzParseHello(f *testing.F) {
	state := NewState(Address{}, time.Unix(0, 0))
	frame := state.HelloFrame(&declined{openingDigest: openingDigest{1}})
	f.Add(append(Encode(nil, frame.Fields), frame.Payload...))
	f.Fuzz(func(t *testing.T, body []byte) {
		if hello, err := ParseHello(&declined{openingDigest: openingDigest{2}}, body); err == nil && hello.Stream == state.ID() {
			t.Error("a hello for another connection was taken")
		}
	})
}

func FuzzParsePrekey(f *testing.F) {
	identity, now := keys.FromSeed([32]byte{1}), time.Unix(0, 0)
	genuine := signPrekey(identity, now.Add(time.Hour), make([]byte, prekeyPublicSize), Process{Place: "one.test:1"})
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if found := PrekeyFor([][]byte{encoded}, identity.ID(), "one.test:1", now) != nil; found != bytes.Equal(encoded, genuine) {
			t.Errorf("found: %v", found)
		}
	})
}
