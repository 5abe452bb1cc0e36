package message

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func newServer(t testing.TB, identity *keys.Identity) (*Server, *Prekey) {
	server := testkit.Must(NewServer(identity, time.Now))
	t.Cleanup(server.Close)
	return server, PrekeyFor([][]byte{testkit.Must(server.Prekey())}, identity.ID(), "", time.Now())
}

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
			inbox.answer = func(int, Position) []Frame { return []Frame{{Kind: KindRefusal, Fields: Refusal{Code: ErrQuota}}} }
			if err := send(t, inbox.open(t)).Wait(t.Context()); !errors.Is(err, want) || !errors.Is(err, ErrQuota) {
				t.Errorf("stale %v: %v", inbox.stale, err)
			}
		})
	}
}

// The exit may have had the message saved before the restart, and the service may have banned the stream for it.
func TestARefusalAfterARestartDoesNotDenyAnEarlyCopy(t *testing.T) {
	for _, code := range []Code{ErrBanned, ErrFull, ErrExpired, ErrLost} {
		for inbox, want := range map[*script]error{{prekeyed: true}: ErrRefused, {stale: true, alone: true}: ErrUnknown} {
			synctest.Test(t, func(t *testing.T) {
				inbox.answer = func(int, Position) []Frame {
					return []Frame{{Kind: KindRefusal, Fields: Refusal{Code: code}, Payload: Additions{}.WithRemains(Remains{})}}
				}
				inbox.greet = func(circuit int, conn net.Conn) {
					if code == ErrLost && circuit == 1 {
						refuse(conn, ErrRecall, nil)
					} else {
						_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{}, Payload: names})
					}
				}
				if err := send(t, inbox.open(t)).Wait(t.Context()); !errors.Is(err, want) || !errors.Is(err, code) {
					t.Errorf("stale %v: %v", inbox.stale, err)
				}
			})
		}
	}
}

func TestOnlyAnInboxsOwnLivePrekeyIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		server, _ := newServer(t, identity)
		other, _ := newServer(t, keys.Generate())
		first, foreign := testkit.Must(server.Prekey()), testkit.Must(other.Prekey())
		time.Sleep(prekeyOffered)
		second, id := testkit.Must(server.Prekey()), identity.ID()
		forged := slices.Concat(foreign[:1], id[:], foreign[1+len(id):])
		if found := PrekeyFor([][]byte{nil, forged, second[:100], second, first, foreign}, id, "", time.Now()); !bytes.Equal(found.encoded, second) {
			t.Error("the newest was not chosen")
		}
		if PrekeyFor([][]byte{forged, foreign}, id, "", time.Now()) != nil || PrekeyFor([][]byte{second}, id, "", time.Now().Add(-2*prekeySkew)) != nil {
			t.Error("a forged or postdated prekey was chosen")
		}
		time.Sleep(PrekeyLifetime - prekeyOffered)
		synctest.Wait()
		if PrekeyFor([][]byte{first}, id, "", time.Now()) != nil || len(server.prekeys.held) != 1 {
			t.Error("a prekey outlived its lifetime")
		}
	})
}

// socket is one end of a connection whose writes never block.
type socket struct {
	net.Conn
	writes chan []byte
	edit   func(nth int, p []byte) []byte // what the exit makes of each write
	count  int
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn, writes: make(chan []byte, 1000), edit: func(_ int, p []byte) []byte { return p }}
	go func() {
		for p := range s.writes {
			_, _ = conn.Write(p)
		}
	}()
	return s
}

func (s *socket) Write(p []byte) (int, error) {
	s.count++
	s.writes <- s.edit(s.count, bytes.Clone(p))
	return len(p), nil
}

func sockets() (source, inbox *socket, closeBoth func()) {
	near, far := net.Pipe()
	source, inbox = newSocket(near), newSocket(far)
	return source, inbox, func() {
		near.Close()
		time.Sleep(2 * earlyTimeout)
		close(source.writes)
		close(inbox.writes)
	}
}

// echo returns what the inbox read.
func echo(server *Server, raw net.Conn) <-chan []byte {
	read := make(chan []byte, 1)
	go func() {
		var all bytes.Buffer
		if conn, err := server.Accept(raw); err == nil {
			_, _ = io.Copy(conn, io.TeeReader(conn, &all))
		}
		raw.Close()
		read <- all.Bytes()
	}()
	return read
}

func TestBytesArriveWholeAcrossTheEndOfEarlyData(t *testing.T) {
	identity := keys.Generate()
	rapid.Check(t, func(r *rapid.T) {
		sizes, stale := rapid.SliceOfN(rapid.IntRange(1, earlyAllowance+100), 1, 5).Draw(r, "sizes"), rapid.Bool().Draw(r, "stale")
		rapid.SyncTest(r, func(r *rapid.T) {
			server := testkit.Must(NewServer(identity, time.Now))
			defer server.Close()
			prekey := PrekeyFor([][]byte{testkit.Must(server.Prekey())}, identity.ID(), "", time.Now())
			if stale {
				server.Close()
			}
			source, inbox, closeBoth := sockets()
			defer closeBoth()
			echo(server, inbox)
			var declined atomic.Bool
			conn, sent := testkit.Must(startEarly(source, identity.ID(), prekey, func(bool) { declined.Store(true) })), []byte{}
			for _, size := range sizes {
				sent = append(sent, testkit.Random(size)...)
				testkit.Must(conn.Write(sent[len(sent)-size:]))
			}
			got := make([]byte, len(sent))
			if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) || declined.Load() != stale {
				r.Fatalf("declined %v: %v", declined.Load(), err)
			}
		})
	})
}

// firstFlight returns a source's first write, which holds "secret".
func firstFlight(inbox keys.ID, prekey *Prekey) (flight []byte) {
	source, _, closeBoth := sockets()
	defer closeBoth()
	source.edit = func(nth int, p []byte) []byte {
		if nth == 1 {
			flight = p
		}
		return nil
	}
	testkit.Must(testkit.Must(startEarly(source, inbox, prekey, nil)).Write([]byte("secret")))
	return flight
}

func TestAnExitCanNeitherReplayEarlyDataNorCarryOnFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		server, prekey := newServer(t, identity)
		deliver := func(flight []byte) string {
			source, inbox, closeBoth := sockets()
			read := echo(server, inbox)
			testkit.Must(source.Write(flight))
			synctest.Wait()
			closeBoth()
			return string(<-read)
		}
		flight, exits := firstFlight(identity.ID(), prekey), firstFlight(identity.ID(), prekey)
		head, _, _ := Decode[opening](flight)
		start := len(Encode(nil, &head))
		end := start + int(head.HelloSize)
		spliced := deliver(slices.Concat(flight[:start], exits[start:end], flight[end:]))
		if once, again := deliver(flight), deliver(flight); spliced != "" || once != "secret" || again != "" {
			t.Errorf("the inbox read %q under the exit's ClientHello, then %q, then %q", spliced, once, again)
		}
	})
}

func TestAnExitCannotCutARecordOutOfEarlyData(t *testing.T) {
	for _, upward := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			identity := keys.Generate()
			server, prekey := newServer(t, identity)
			source, inbox, closeBoth := sockets()
			defer closeBoth()
			map[bool]*socket{true: source, false: inbox}[upward].edit = func(nth int, p []byte) []byte {
				if nth == 2 {
					return nil
				}
				return p
			}
			conn := testkit.Must(startEarly(source, identity.ID(), prekey, nil))
			testkit.Must(conn.Write([]byte("a")))
			testkit.Must(conn.Write([]byte("b")))
			echo(server, inbox)
			synctest.Wait()
			_, _ = conn.Write([]byte("c"))
			_ = source.SetReadDeadline(time.Now().Add(time.Second))
			if got, _ := io.ReadAll(conn); !bytes.HasPrefix([]byte("abc"), got) {
				t.Errorf("upward %v: read %q", upward, got)
			}
		})
	}
}

func TestAnExitCannotPassALivePrekeyOffAsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		server, prekey := newServer(t, identity)
		server.Alone = true
		source, inbox, closeBoth := sockets()
		defer closeBoth()
		source.edit = func(_ int, p []byte) []byte {
			p[1]++ // the prekey's ID
			return p
		}
		echo(server, inbox)
		conn := testkit.Must(startEarly(source, identity.ID(), prekey, nil))
		testkit.Must(conn.Write([]byte("a")))
		if conn.awaitHandshake() == nil {
			t.Error("the handshake succeeded")
		}
	})
}

func TestEarlyDataDoesNotStandInForTheHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		server, prekey := newServer(t, identity)
		source, inbox, closeBoth := sockets()
		defer closeBoth()
		testkit.Must(source.Write(firstFlight(identity.ID(), prekey)))
		conn, start := testkit.Must(server.Accept(inbox)), time.Now()
		if n, err := conn.Write(make([]byte, 2*earlyAllowance)); n != earlyAllowance || err == nil || time.Since(start) != earlyTimeout {
			t.Errorf("wrote %d bytes in %v: %v", n, time.Since(start), err)
		}
	})
}

// Without a prekey's private half, or a whole handshake, no bytes become data.
func FuzzAccept(f *testing.F) {
	identity := keys.Generate()
	server, _ := newServer(f, identity)
	f.Add([]byte{opensPrekeyRequest})
	f.Add(append(Encode(nil, &opening{Kind: opensEarlyData, HelloSize: 1}), make([]byte, 40)...))
	f.Add([]byte{22, 3, tls.VersionTLS10 & 0xff, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		near, far := net.Pipe()
		near.Close()
		if read := <-echo(server, readingFrom{far, bytes.NewReader(input)}); len(read) > 0 {
			t.Errorf("read %q", read)
		}
	})
}
