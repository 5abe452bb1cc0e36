package sourceside

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
	"lanternpost/internal/testkit"
)

func TestAPrekeySavesARoundTripAndAStaleOneCostsNone(t *testing.T) {
	for inbox, want := range map[*script]time.Duration{{prekeyed: true}: roundTrip, {stale: true}: 2 * roundTrip} {
		synctest.Test(t, func(t *testing.T) {
			inbox.answer = receipt
			stream := inbox.open(t)
			time.Sleep(roundTrip / 4) // the app stores the state first
			cold, warm := timeToSave(t, stream), timeToSave(t, stream)
			if cold > want || warm != roundTrip || !slices.Equal(inbox.arrivals, []uint64{1, 2}) {
				t.Errorf("stale %v: took %v and %v, with arrivals %v", inbox.stale, cold, warm, inbox.arrivals)
			}
		})
	}
}

// The exit may keep a copy, for the process that holds the prekey.
func TestAMessageIsRefusedOnlyIfItsEarlyCopyIsSpent(t *testing.T) {
	for inbox, want := range map[*script]error{{prekeyed: true}: ErrRefused, {stale: true}: ErrUnknown, {stale: true, alone: true}: ErrRefused} {
		synctest.Test(t, func(t *testing.T) {
			inbox.answer = func(int, message.Position) []message.Frame {
				return []message.Frame{{Kind: message.KindRefusal, Fields: message.Refusal{Code: message.ErrQuota}}}
			}
			if err := send(t, inbox.open(t)).Wait(t.Context()); !errors.Is(err, want) || !errors.Is(err, message.ErrQuota) {
				t.Errorf("stale %v: %v", inbox.stale, err)
			}
		})
	}
}

// The exit may have had the message saved before the restart, and the service may have banned the stream for it.
func TestARefusalAfterARestartDoesNotDenyAnEarlyCopy(t *testing.T) {
	for _, code := range []message.Code{message.ErrBanned, message.ErrFull, message.ErrExpired, message.ErrLost} {
		for inbox, want := range map[*script]error{{prekeyed: true}: ErrRefused, {stale: true, alone: true}: ErrUnknown} {
			synctest.Test(t, func(t *testing.T) {
				inbox.answer = func(int, message.Position) []message.Frame {
					return []message.Frame{{Kind: message.KindRefusal, Fields: message.Refusal{Code: code}, Payload: message.Additions{}.WithRemains(message.Remains{})}}
				}
				inbox.greet = func(circuit int, conn net.Conn) {
					if code == message.ErrLost && circuit == 1 {
						refuse(conn, message.ErrRecall, nil)
					} else {
						_ = message.WriteFrames(conn, message.Frame{Kind: message.KindWelcome, Fields: message.Welcome{}})
					}
				}
				if err := send(t, inbox.open(t)).Wait(t.Context()); !errors.Is(err, want) || !errors.Is(err, code) {
					t.Errorf("stale %v: %v", inbox.stale, err)
				}
			})
		}
	}
}

// unheard is a connection whose writes go nowhere.
type unheard struct{ net.Conn }

func (unheard) Write(p []byte) (int, error) { return len(p), nil }

// earlyText returns what an inbox can read of a stream before any handshake is over, which is
// what its prekey would expose.
func earlyText(t *testing.T, edit func(*State, *Route)) (State, []byte) {
	identity := keys.Generate()
	server, prekey := inboxAt(t, identity, "")
	source, inbox := net.Pipe()
	read := make(chan []byte, 1)
	go func() {
		var text []byte
		if conn, err := server.Accept(unheard{inbox}); err == nil {
			text, _ = io.ReadAll(conn)
		}
		read <- text
	}()
	state := NewState(message.Address{Key: identity.ID(), HostPort: "inbox.test:1"}, time.Now())
	route := Route{Listed: listing(prekey), Dial: func(context.Context, string) (net.Conn, error) { return source, nil }}
	edit(&state, &route)
	stream := OpenAt(t.Context(), state, route)
	send(t, stream)
	synctest.Wait()
	stream.Close()
	return state, <-read
}

func TestEarlyDataNeverHoldsAStreamsSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, text := earlyText(t, func(*State, *Route) {})
		if !bytes.Contains(text, []byte("text")) || bytes.Contains(text, state.Secret[:]) {
			t.Errorf("the early data was %q", text)
		}
		for name, edit := range map[string]func(*State, *Route){
			"a stream of version 2":  func(state *State, _ *Route) { state.Name = message.StreamID{} },
			"an app that wants none": func(_ *State, route *Route) { route.NoEarlyData = true },
		} {
			if _, text := earlyText(t, edit); len(text) > 0 {
				t.Errorf("%s sent early data", name)
			}
		}
	})
}

// inboxAt returns a process of an inbox, and its prekey as a consensus lists it.
func inboxAt(t testing.TB, identity *keys.Identity, place string) (*encryption.Server, []byte) {
	server := testkit.Must(encryption.NewServer(identity, time.Now))
	t.Cleanup(server.Close)
	server.Place = place
	return server, testkit.Must(server.Prekey())
}
