package encryption

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func newServer(t testing.TB, identity *keys.Identity) (*Server, *Prekey) {
	server := testkit.Must(NewServer(identity, time.Now))
	t.Cleanup(server.Close)
	return server, PrekeyFor([][]byte{testkit.Must(server.Prekey())}, identity.ID(), "", time.Now())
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
			conn, sent := testkit.Must(StartEarly(source, identity.ID(), prekey, func(bool) { declined.Store(true) })), []byte{}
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
	testkit.Must(testkit.Must(StartEarly(source, inbox, prekey, nil)).Write([]byte("secret")))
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
		head, _, _ := message.Decode[opening](flight)
		start := len(message.Encode(nil, &head))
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
			conn := testkit.Must(StartEarly(source, identity.ID(), prekey, nil))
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
		conn := testkit.Must(StartEarly(source, identity.ID(), prekey, nil))
		testkit.Must(conn.Write([]byte("a")))
		if conn.AwaitHandshake() == nil {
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
	f.Add(append(message.Encode(nil, &opening{Kind: opensEarlyData, HelloSize: 1}), make([]byte, 40)...))
	f.Add([]byte{22, 3, tls.VersionTLS10 & 0xff, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		near, far := net.Pipe()
		near.Close()
		if read := <-echo(server, readingFrom{far, bytes.NewReader(input)}); len(read) > 0 {
			t.Errorf("read %q", read)
		}
	})
}

// trickling sends a kilobyte in every ten seconds.
type trickling struct{ net.Conn }

func (c trickling) Write(p []byte) (written int, _ error) {
	for cell := range slices.Chunk(p, 1000) {
		time.Sleep(10 * time.Second)
		n, err := c.Conn.Write(cell)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func TestEarlyDataMayTakeMinutesIfItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		server, prekey := newServer(t, identity)
		source, inbox, closeBoth := sockets()
		defer closeBoth()
		go func() {
			conn := testkit.Must(StartEarly(trickling{source}, identity.ID(), prekey, nil))
			for range 10 {
				if _, err := conn.Write(make([]byte, 1500)); err != nil {
					return
				}
			}
		}()
		conn := testkit.Must(server.Accept(inbox))
		defer conn.Close()
		if n, err := io.ReadFull(conn, make([]byte, 15_000)); err != nil {
			t.Errorf("after %d bytes: %v", n, err)
		}
	})
}
