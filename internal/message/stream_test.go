package message

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
)

const roundTrip = 400 * time.Millisecond

// script is an inbox on simulated time, a round trip away. answer chooses the
// frames that answer a message on the nth circuit.
type script struct {
	answer func(circuit int, position Position) []Frame
	refuse func(circuit int) error
	// greet, if set, answers the hello on the nth circuit.
	greet func(circuit int, conn net.Conn)
	// The source knows a prekey, and if stale, one that the inbox has lost.
	prekeyed, stale, alone bool
	markless               bool // it sends no mark but what greet does
	// begin, if set, changes the state that the stream is opened with.
	begin      func(*State)
	onCircuits bool
	keepAlive  time.Duration
	sleep      *Sleep
	hung       atomic.Bool  // it answers no ping
	asks       atomic.Int32 // of its circuits

	mu       sync.Mutex
	dialed   []time.Time
	hellos   []Greeting
	arrivals []uint64
	pings    int
	kept     uint64
}

var names = Additions(nil).WithNames()

func savedFrame(position Position) Frame {
	return Frame{Kind: KindSaved, Payload: Entry{Item: MessageItem(position)}.AppendTo(nil)}
}

func receipt(_ int, position Position) []Frame {
	return []Frame{savedFrame(position), {Kind: KindReceipt, Fields: position}}
}

func (s *script) open(t *testing.T) *Stream {
	identity := keys.Generate()
	server, prekey := newServer(t, identity)
	if s.stale {
		server, _ = newServer(t, identity)
		server.Alone = s.alone
	} else if !s.prekeyed {
		prekey = nil
	}
	route := Route{KeepAlive: s.keepAlive, Sleep: s.sleep, Listed: listing(prekey)}
	route.Dial = func(context.Context, string) (net.Conn, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dialed = append(s.dialed, time.Now())
		if s.refuse != nil {
			if err := s.refuse(len(s.dialed)); err != nil {
				return nil, err
			}
		}
		near, far := net.Pipe()
		go s.serve(server, delay(far), len(s.dialed))
		if s.onCircuits {
			return onCircuit{aging: aging{Conn: near, dialed: time.Now()}, asks: &s.asks}, nil
		}
		return aging{Conn: near, dialed: time.Now()}, nil
	}
	state := NewState(Address{}, time.Now())
	if s.begin != nil {
		s.begin(&state)
	}
	state.Inbox = Address{identity.ID(), "inbox.test:1"}
	stream := OpenAt(t.Context(), state, route)
	t.Cleanup(func() {
		stream.Close()
		time.Sleep(time.Minute) // for the writes in flight
	})
	return stream
}

// listing returns a consensus with a prekey, unless that is nil.
func listing(prekey *Prekey) func(context.Context) ([][]byte, time.Time, error) {
	return func(context.Context) (listed [][]byte, _ time.Time, _ error) {
		if prekey != nil {
			listed = append(listed, prekey.encoded)
		}
		return listed, time.Now(), nil
	}
}

// aging is a connection that expires after ten minutes.
type aging struct {
	net.Conn
	direct
	dialed time.Time
}

func (a aging) Expired() bool { return time.Since(a.dialed) > 10*time.Minute }

func (s *script) serve(server *Server, raw net.Conn, circuit int) {
	defer raw.Close()
	conn, err := server.Accept(raw)
	if err != nil {
		return
	}
	var last Position
	for {
		kind, body, err := ReadFrame(conn, func(int) error { return nil })
		if err != nil {
			return
		}
		if kind == KindHello {
			hello, err := ParseHello(conn, body)
			if err != nil {
				return
			}
			last = hello.Saved
			s.mu.Lock()
			s.hellos = append(s.hellos, hello)
			s.mu.Unlock()
			if !s.markless {
				_ = WriteFrames(conn, Replacement{}.Frame())
			}
			if s.greet != nil {
				s.greet(circuit, conn)
			} else {
				_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{}, Payload: names})
			}
			continue
		} else if kind == KindProgress {
			progress, _, _ := Decode[Progress](body)
			s.mu.Lock()
			s.kept = progress.Kept
			s.mu.Unlock()
			continue
		} else if kind == KindFetch {
			continue
		} else if kind == KindPing {
			s.mu.Lock()
			s.pings++
			s.mu.Unlock()
			if !s.hung.Load() {
				_ = WriteFrames(conn, Frame{Kind: KindPong})
			}
			continue
		}
		last = Position{last.Number + 1, Hash(body)}
		s.mu.Lock()
		s.arrivals = append(s.arrivals, last.Number)
		s.mu.Unlock()
		_ = WriteFrames(conn, s.answer(circuit, last)...)
	}
}

// delayed holds each write for a round trip, without holding up the next.
type delayed struct {
	net.Conn
	writes chan func()
}

func delay(conn net.Conn) net.Conn {
	d := delayed{conn, make(chan func(), 4*WindowCount)}
	go func() {
		for write := range d.writes {
			write()
		}
	}()
	return d
}

func (d delayed) Write(p []byte) (int, error) {
	due, p := time.Now().Add(roundTrip), bytes.Clone(p)
	d.writes <- func() {
		time.Sleep(time.Until(due))
		_, _ = d.Conn.Write(p)
	}
	return len(p), nil
}

func (d delayed) Close() error {
	close(d.writes)
	return d.Conn.Close()
}

func send(t *testing.T, stream *Stream) *Delivery {
	delivery, err := stream.Send(t.Context(), []byte("text"))
	if err != nil {
		t.Fatal(err)
	}
	return delivery
}

func timeToSave(t *testing.T, stream *Stream) time.Duration {
	start := time.Now()
	if err := send(t, stream).Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	return time.Since(start)
}

func TestOnlyTheFirstMessageWaitsForAHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt}
		stream := inbox.open(t)
		if cold := timeToSave(t, stream); cold != 2*roundTrip {
			t.Errorf("a cold message took %v", cold)
		}
		if time.Sleep(time.Hour); len(inbox.dialed) != 1 {
			t.Errorf("an idle stream dialled %d times", len(inbox.dialed))
		}
		for range 60 {
			if warm := timeToSave(t, stream); warm != roundTrip {
				t.Fatalf("a warm message took %v", warm)
			}
			time.Sleep(time.Minute)
		}
		if count := len(inbox.dialed); count < 5 || count > 14 {
			t.Errorf("an hour of chat used %d circuits", count)
		}
	})
}

func TestBusyStreamDrainsBeforeItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt}
		stream := inbox.open(t)
		const count = 5000
		for range count {
			send(t, stream)
			time.Sleep(roundTrip * 3 / 4)
		}
		if err := stream.Flush(t.Context()); err != nil || len(inbox.dialed) < 2 || len(inbox.arrivals) != count {
			t.Errorf("%d arrivals over %d circuits, %v", len(inbox.arrivals), len(inbox.dialed), err)
		}
	})
}

func TestExpiredCircuitEndsThoughItsSuccessorFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt, refuse: func(circuit int) error {
			if circuit > 1 {
				return &reason.Error{Code: reason.PathLost}
			}
			return nil
		}}
		stream := inbox.open(t)
		for range 60 {
			send(t, stream)
			time.Sleep(time.Minute)
		}
		inbox.mu.Lock()
		defer inbox.mu.Unlock()
		if len(inbox.arrivals) > 12 {
			t.Errorf("the first circuit carried %d minutes of messages", len(inbox.arrivals))
		}
	})
}

func TestSilentCircuitIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: func(circuit int, position Position) []Frame {
			return receipt(circuit, position)[:2*min(circuit-1, 1)]
		}}
		if took := timeToSave(t, inbox.open(t)); took > longPatience+5*roundTrip || !slices.Equal(inbox.arrivals, []uint64{1, 1}) {
			t.Errorf("took %v, with arrivals %v", took, inbox.arrivals)
		}
	})
}

func TestRedialPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: receipt, refuse: func(circuit int) error {
			if circuit == 2 {
				return &reason.Error{Code: reason.Overloaded, RetryAfter: 20 * time.Second}
			} else if circuit < 15 {
				return &reason.Error{Code: reason.ExitLost}
			}
			return nil
		}}
		timeToSave(t, inbox.open(t))
		pause := func(after int) time.Duration { return inbox.dialed[after].Sub(inbox.dialed[after-1]) }
		if pause(1) != 0 || pause(2) < 20*time.Second || pause(3) > time.Second || pause(14) < maxBackoff/2 || pause(14) > maxBackoff {
			t.Errorf("paused %v, %v, %v and at last %v", pause(1), pause(2), pause(3), pause(14))
		}
	})
}

func TestOutcomes(t *testing.T) {
	refusal := func(code Code) []Frame { return []Frame{{Kind: KindRefusal, Fields: Refusal{Code: code}}} }
	for name, test := range map[string]struct {
		answer        func(int, Position) []Frame
		outcome, also error
	}{
		"refused on its only circuit": {func(int, Position) []Frame { return refusal(ErrFull) }, ErrRefused, ErrFull},
		"refused, but an earlier copy may yet arrive": {func(circuit int, _ Position) []Frame {
			return refusal([]Code{ErrBusy, ErrFull}[circuit-1])
		}, ErrUnknown, ErrFull},
		"a receipt for other text":  {func(_ int, p Position) []Frame { return receipt(0, Position{Number: p.Number}) }, ErrUnknown, ErrProtocol},
		"a receipt from the future": {func(_ int, p Position) []Frame { return receipt(0, Position{9, p.Hash}) }, ErrUnknown, ErrProtocol},
		"more replies than the window": {func(int, Position) (frames []Frame) {
			for number := range uint64(WindowCount + 1) {
				frames = append(frames, Frame{Kind: KindReply, Fields: Position{Number: number + 1}})
			}
			return frames
		}, ErrUnknown, ErrProtocol},
	} {
		synctest.Test(t, func(t *testing.T) {
			stream := (&script{answer: test.answer}).open(t)
			err := send(t, stream).Wait(t.Context())
			if !errors.Is(err, test.outcome) || !errors.Is(err, test.also) || !errors.Is(stream.Flush(t.Context()), err) || !errors.Is(stream.Close(), err) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}

func TestFullQueuePushesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := (&script{refuse: func(int) error { return reason.NoPath }}).open(t)
		for range WindowCount {
			send(t, stream)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := stream.Send(ctx, nil); !errors.Is(err, ErrRefused) || !errors.Is(err, reason.NoPath) {
			t.Errorf("Send gave %v", err)
		}
		if err := stream.Flush(ctx); !errors.Is(err, ErrUnknown) {
			t.Errorf("Flush gave %v", err)
		}
		if err := stream.Close(); !errors.Is(err, ErrRefused) { // none ever left
			t.Errorf("Close gave %v", err)
		}
	})
}

// The vector in FORMAT.md.
func TestVector(t *testing.T) {
	var secret Secret
	got := fmt.Sprintf("%s %s %x", IDOfKey(secret.SigningKey().ID()), IDOf(secret, 21000), NewChain(secret, AttachmentID{}).Next(Position{}, []byte("hello")).Hash)
	if want := "e752c7267b577e9d3d23c956c2caf39d 7f578435d77b301e9f86a89ee7404565 26771e5881014caf84ff1df7ff2b628e"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestFramesSurviveTheWire(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var frames []Frame
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 3*ChunkSize), 0, 5).Draw(t, "sizes") {
			frames = append(frames, Frame{Kind: KindReply, Fields: Position{Number: uint64(size)}, Payload: bytes.Repeat([]byte{1, 2, byte(size)}, size/3)})
		}
		var wire bytes.Buffer
		_ = WriteFrames(&wire, frames...)
		for _, want := range frames {
			kind, body, err := ReadFrame(&wire, func(int) error { return nil })
			position, payload, _ := Decode[Position](body)
			if err != nil || kind != want.Kind || position != want.Fields || !bytes.Equal(payload, want.Payload) {
				t.Fatalf("got kind %d at %v, %v", kind, position, err)
			}
		}
	})
}

// Whatever an inbox sends, a message counts as saved only by its own receipt.
func FuzzInboxFrames(f *testing.F) {
	saved := NewChain(Secret{}, AttachmentID{}).Next(Position{}, nil)
	var seed bytes.Buffer
	_ = WriteFrames(&seed, Replacement{Newest: Mark{Count: 1}}.Frame(), Frame{Kind: KindWelcome, Fields: Welcome{}, Payload: names.With(TagMoveTo, []byte("new.test:1"))},
		Frame{Kind: KindReply, Fields: Position{Number: 1}, Payload: []byte("x")},
		Frame{Kind: KindFile, Fields: Position{Number: 2}, Payload: append(Encode(nil, int64(5)), "name"...)},
		savedFrame(saved), Frame{Kind: KindReceipt, Fields: saved}, Frame{Kind: KindRefusal, Fields: Refusal{Code: ErrWork}, Payload: Additions(nil).With(TagChallenge, Encode(nil, Challenge{}))})
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		s := newStream(t.Context(), State{}, Route{})
		delivery, _ := s.Send(t.Context(), nil)
		c := &connection{channel: &s.channel, circuit: direct{}, ctx: s.ctx}
		s.carrier, s.state.Replay, s.state.Skip = c, 1, 1
		defer s.cancel(nil)
		c.collect(nil, false)
		_ = c.read(bytes.NewReader(input))
		if delivery.settled() && delivery.outcome == nil && !bytes.Contains(input, Encode(nil, saved)) {
			t.Error("saved without a receipt")
		}
	})
}

func FuzzParseState(f *testing.F) {
	f.Add("\ufeff" + NewState(Address{HostPort: "[::1]:7400"}, time.Unix(0, 0)).Text() + "\r\n")
	f.Add(keys.ID{}.String() + "@Example.org:1")
	f.Fuzz(func(t *testing.T, text string) {
		if state, err := ParseState(text); err == nil {
			if again, err := ParseState(state.Text()); err != nil || again != state {
				t.Errorf("a state did not survive: %v", err)
			}
		}
		if address, err := ParseAddress(text); err == nil {
			if again, err := ParseAddress(address.String()); err != nil || again != address {
				t.Errorf("%v became %v, %v", address, again, err)
			}
		}
	})
}

func TestAStreamInUseIsBackSoonAfterItsInbox(t *testing.T) {
	for _, idleFor := range []time.Duration{0, 4 * time.Second, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			outage := idleFor + 5*time.Second
			back := time.Now().Add(outage)
			inbox := &script{answer: receipt, refuse: func(int) error {
				if time.Now().Before(back) {
					return &reason.Error{Code: reason.Unreachable}
				}
				return nil
			}}
			stream := inbox.open(t)
			time.Sleep(idleFor)
			timeToSave(t, stream)
			if late := time.Since(back) - 2*roundTrip; late > min(outage/outagePart, returnGap) || len(inbox.dialed) > 50+int(idleFor/(returnGap/2)) {
				t.Errorf("idle for %v: %v late, after %d dials", idleFor, late, len(inbox.dialed))
			}
		})
	}
}
