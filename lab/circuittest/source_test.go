package circuittest

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/netem"
)

// shortestTerm is a time within which a stream makes one draw, with a minute to spare.
const shortestTerm = path.TermLife*4/5 - time.Minute

// hostInbox runs an inbox that acknowledges every message, unless it hangs.
func (n *Network) hostInbox(hangs *atomic.Bool) message.Address {
	return n.hostInboxThat(func() bool { return !hangs.Load() })
}

func (n *Network) hostInboxThat(answers func() bool) message.Address {
	return n.hostInboxGreeting(answers, func(net.Conn) message.Additions { return nil })
}

// hostInboxGreeting asks greet for the additions of each connection's welcome.
func (n *Network) hostInboxGreeting(answers func() bool, greet func(net.Conn) message.Additions) message.Address {
	identity := keys.Generate()
	config := testkit.Must(message.ServerTLS(identity))
	return message.Address{Key: identity.ID(), HostPort: n.Host(func(raw net.Conn) {
		conn, mark := tls.Server(raw, config), message.Replacement{}.Frame()
		var untold []byte // a receipt comes with an entry for each message that it covers
		for last := (message.Position{}); ; {
			kind, body, err := message.ReadFrame(conn, func(int) error { return nil })
			if err != nil {
				return
			}
			answer := []message.Frame{{Kind: message.KindPong}}
			switch kind {
			case message.KindHello:
				hello, _, _ := message.Decode[message.Hello](body)
				last, answer = hello.Saved, []message.Frame{mark, {Kind: message.KindWelcome, Fields: message.Welcome{}, Payload: greet(raw).WithNames()}}
			case message.KindMessage:
				last = message.Position{Number: last.Number + 1, Hash: message.Hash(body)}
				untold = message.Entry{Item: message.MessageItem(last)}.AppendTo(untold)
				answer = []message.Frame{mark, {Kind: message.KindSaved, Payload: untold}, {Kind: message.KindReceipt, Fields: last}}
			}
			if !answers() {
				continue
			} else if message.WriteFrames(conn, answer...) != nil {
				return
			} else if kind == message.KindMessage {
				untold = nil
			}
		}
	})}
}

// source is a user who writes to an inbox, and notes its circuits and which exit brings each receipt.
type source struct {
	network     *Network
	file        string
	inbox       message.Address
	prekeys     [][]byte
	keepAlive   time.Duration
	sleep       message.Sleep
	line        *netem.Link
	client      *client.Client
	user        *client.User
	stream      *message.Stream
	library     *lanternpost.Stream // which sends in its place, if it is set
	lastExit    atomic.Pointer[keys.ID]
	lastCircuit atomic.Pointer[client.Conn]
	connections atomic.Int32
	// mutesSuccessors drops all that is written to any circuit but the first, and keeps none as a spare, so that none can take its place.
	mutesSuccessors atomic.Bool

	mu      sync.Mutex
	dialled []*client.Conn
}

type notedConn struct {
	*client.Connection
	source *source
}

func (c notedConn) Read(p []byte) (int, error) {
	n, err := c.Connection.Read(p)
	if n > 0 {
		c.source.lastExit.Store(new(c.Path().Exit.ID))
		c.source.lastCircuit.Store(c.Conn)
	}
	return n, err
}

func (c notedConn) muted() bool {
	return c.source.mutesSuccessors.Load() && c.Conn != c.source.circuits()[0]
}

func (c notedConn) Keep(ctx context.Context) {
	if !c.muted() {
		c.Connection.Keep(ctx)
	}
}

func (c notedConn) Write(p []byte) (int, error) {
	if c.muted() {
		return len(p), nil
	}
	return c.Connection.Write(p)
}

func (n *Network) newSource(t *testing.T, inbox message.Address) *source {
	s := &source{network: n, file: filepath.Join(t.TempDir(), "entry"), inbox: inbox}
	s.start(t)
	t.Cleanup(s.stop)
	return s
}

// start is a new run of the program, which remembers only its file.
func (s *source) start(t *testing.T) {
	socket, line := s.network.Socket(100)
	s.line = line
	s.client = client.New(client.Config{Socket: socket, Directory: s.network.Directory})
	s.user = testkit.Must(s.client.NewUser(s.file))
	session := s.user.NewSession()
	dial := func(ctx context.Context, hostPort string) (net.Conn, error) {
		conn, err := session.Connect(ctx, hostPort)
		if err != nil {
			return nil, err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.connections.Add(1); conn.Fresh() {
			s.dialled = append(s.dialled, conn.Conn)
		}
		return notedConn{conn, s}, nil
	}
	listed := func(context.Context) ([][]byte, time.Time, error) { return s.prekeys, time.Now(), nil }
	route := message.Route{Dial: dial, Listed: listed, KeepAlive: cmp.Or(s.keepAlive, client.DefaultKeepAlive), Sleep: &s.sleep}
	s.stream = message.OpenAt(t.Context(), message.NewState(s.inbox, time.Now()), route)
}

// useEarlyData fetches the inbox's prekey, as the authorities would, and starts the program again.
func (s *source) useEarlyData(t *testing.T) {
	conn := dial(t, s.user.NewSession(), s.inbox.HostPort)
	prekey := testkit.Must(message.FetchPrekey(conn, time.Now()))
	s.stop()
	s.prekeys, s.dialled = [][]byte{prekey}, nil
	s.start(t)
}

func (s *source) stop() {
	_ = s.stream.Close()
	s.client.Close()
}

// send reports whether a message was saved within a time.
func (s *source) send(t *testing.T, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if s.library != nil {
		delivery, err := s.library.Send(ctx, []byte("hello"))
		return err == nil && delivery.Wait(ctx) == nil
	}
	delivery, err := s.stream.Send(ctx, []byte("hello"))
	return err == nil && delivery.Wait(ctx) == nil
}

func (s *source) connected() bool {
	status, _ := s.stream.Status()
	return status.Connected && !s.user.Offline()
}

// circuits returns all that the source has dialled, oldest first.
func (s *source) circuits() []*client.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.dialled)
}

func (s *source) exitsShown() int {
	exits := map[keys.ID]bool{}
	for _, conn := range s.circuits() {
		exits[conn.Path().Exit.ID] = true
	}
	return len(exits)
}

// keptFirstCircuit reports whether the stream is still on the circuit that it began with.
func (s *source) keptFirstCircuit() bool {
	first, last := s.circuits()[0], s.lastCircuit.Load()
	return first.Fate() == client.Open && (last == nil || last == first)
}

// entriesIn reads the entries that a user's file holds, in order.
func entriesIn(file string) (ids []keys.ID) {
	var state struct{ Entries []struct{ ID keys.ID } }
	testkit.Must(0, json.Unmarshal(testkit.Must(os.ReadFile(file)), &state))
	for _, entry := range state.Entries {
		ids = append(ids, entry.ID)
	}
	return ids
}
