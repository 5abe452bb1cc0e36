package desk

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/inboxtest"
	"lanternpost/lanterntest"
)

var (
	relays            *lanterntest.Network
	alice, bob, carol = testkit.Must(seal.NewKey("alice")), testkit.Must(seal.NewKey("bob")), testkit.Must(seal.NewKey("carol"))
	cards             = seal.Cards{alice.Card(), bob.Card(), carol.Card()}
)

func TestMain(m *testing.M) {
	relays = testkit.Must(lanterntest.Start(context.Background(), lanterntest.Options{}))
	m.Run()
	testkit.Must(0, relays.Close())
}

// newsroom is an inbox with three reporters.
type newsroom struct {
	testing.TB
	ctx        context.Context
	inbox      *inbox.Inbox
	dir, place string
	capacity   inbox.Size
	api        string
	handler    http.Handler
	fault      atomic.Pointer[fault]
	calls      atomic.Int64 // to the API
	roundTrip  time.Duration
	client     *lanternpost.Client
}

// fault reports whether it has answered a call in the inbox's place.
type fault func(http.ResponseWriter, *http.Request) bool

func (n *newsroom) inject(f fault) { n.fault.Store(&f) }

func unavailable(w http.ResponseWriter) bool {
	http.Error(w, `{"code":"unavailable"}`, http.StatusServiceUnavailable)
	return true
}

func newNewsroom(t testing.TB) *newsroom {
	n := &newsroom{TB: t, ctx: t.Context(), dir: t.TempDir(), place: testkit.ServerAddress(), client: testkit.Must(lanternpost.New(relays.Config))}
	n.startInbox()
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.calls.Add(1)
		time.Sleep(n.roundTrip)
		if fault := n.fault.Load(); fault == nil || !(*fault)(w, r) {
			n.handler.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() { api.Close(); _ = errors.Join(n.client.Close(), n.inbox.Close()) })
	n.api = api.URL
	return n
}

func (n *newsroom) startInbox() {
	n.inbox = testkit.Must(inbox.Open(n.ctx, inbox.Config{Dir: n.dir, Capacity: n.capacity}))
	testkit.Must(0, inboxtest.GoOn(n.ctx, n.inbox))
	testkit.StartServing(testkit.Must(net.Listen("tcp", n.place)), n.inbox.Serve)
	n.handler = n.inbox.Handler("")
}

// source is one conversation with the newsroom.
type source struct {
	*lanternpost.Conversation
	n    *newsroom
	id   inbox.StreamID
	name string
}

func (n *newsroom) newSource() *source {
	invited := invitation.Invitation{Inbox: n.inbox.Key() + "@" + n.place, Reporters: cards, Authorities: []network.Authority{{Key: n.inbox.Key()[:64], Address: "127.0.0.1:1"}}}
	text, _, err := invited.Encode()
	s := &source{n: n, Conversation: testkit.Must(n.client.OpenConversation(lanternpost.ConversationConfig{
		OnLoss: func(loss *lanternpost.Loss) error { return loss },
		Path:   filepath.Join(n.TempDir(), "conversation.toml"), Invitation: testkit.Must(lanternpost.ParseInvitation(testkit.Must(text, err))),
	}))}
	n.Cleanup(func() { _ = s.Close() })
	testkit.Must(0, s.id.UnmarshalText([]byte(s.ID())))
	s.name = reporter.NameOf(s.id)
	return s
}

// send takes a reporter or "" for all, a text, and the names of files, each of which holds its name.
func (s *source) send(reader, text string, files ...string) *source {
	letter := lanternpost.Letter{Key: testkit.NewKey(), For: reader, Text: []byte(text)}
	for _, name := range files {
		letter.Files = append(letter.Files, lanternpost.Enclosure{Name: name, Content: strings.NewReader(name)})
	}
	testkit.Must(s.Queue(letter))
	testkit.Must(0, s.Flush(testkit.Context(s.n)))
	return s
}

// expectReplies compares all that the source gets, whether it can open it or not.
func (s *source) expectReplies(want string) {
	s.n.Helper()
	var got []string
	testkit.Must(0, s.Receive(testkit.Context(s.n), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, All: true, Into: s.n.TempDir()}, func(r lanternpost.Received) error {
		if r.File != nil {
			r.Body = []byte(r.File.Name)
		}
		if !r.Withdrawn {
			got = append(got, r.From+": "+string(r.Body))
		}
		return nil
	}))
	if strings.Join(got, " | ") != want {
		s.n.Errorf("the source got %q, want %q", got, want)
	}
}

// seat is a reporter's folder and desk.
type seat struct {
	*reporter.Desk
	n   *newsroom
	key *seal.Key
	dir string
}

func (n *newsroom) seat(key *seal.Key, mayDelete bool) *seat {
	s := &seat{n: n, key: key, dir: n.TempDir()}
	testkit.Must(0, reporter.SetColleagues(s.dir, cards))
	remote := inbox.NewRemote(n.api, testkit.Must(n.inbox.AddToken(n.ctx, key.Card().Name, mayDelete)))
	s.Desk = testkit.Must(reporter.OpenDesk(s.dir, remote, key))
	return s
}

func (s *seat) reopen() {
	testkit.Must(0, s.Save())
	s.Desk = testkit.Must(reporter.OpenDesk(s.dir, s.Remote, s.key))
}

// check is `reporter check` of an invitation with some cards.
func (s *seat) check(cards ...seal.Card) {
	testkit.Must(0, reporter.SetColleagues(s.dir, cards))
	s.reopen()
}

func (s *seat) list() []reporter.Listed {
	testkit.Must(0, s.Refresh(s.n.ctx))
	own, _ := s.Sources()
	return own
}

// expect compares all that the reporter can read of a source.
func (s *seat) expect(of *source, want string) {
	s.n.Helper()
	s.list()
	var got []string
	for _, e := range s.Thread(of.id).History(s.n.ctx).Entries {
		switch {
		case e.Hidden != nil:
			got = append(got, "?")
		case e.File != nil:
			got = append(got, e.File.Name)
		case e.Note != nil && e.Note.Turn > 0:
			got = append(got, e.By+">"+e.Note.Owner)
		default:
			got = append(got, strings.TrimPrefix(e.By+": "+string(e.Text), ": "))
		}
	}
	if strings.Join(got, " | ") != want {
		s.n.Errorf("%s reads %q, want %q", s.Name(), strings.Join(got, " | "), want)
	}
}

func (s *seat) serve() (_ *Server, stop func()) {
	server := testkit.Must(Listen(s.Desk))
	ctx, cancel := context.WithCancel(s.n.ctx)
	var serving sync.WaitGroup
	serving.Go(func() { testkit.Must(0, server.Serve(ctx)) })
	stop = func() { cancel(); serving.Wait() }
	s.n.Cleanup(stop)
	return server, stop
}
