package page

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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
	relays     *lanterntest.Network
	alice, bob = testkit.Must(seal.NewKey("alice")), testkit.Must(seal.NewKey("bob"))
)

func TestMain(m *testing.M) {
	relays = testkit.Must(lanterntest.Start(context.Background(), lanterntest.Options{}))
	m.Run()
	testkit.Must(0, relays.Close())
}

// newsroom is an inbox, and the server of one source.
type newsroom struct {
	testing.TB
	inbox            *inbox.Inbox
	dir, place, home string
	client           *lanternpost.Client
	invitation       string
	cfg              Config
	server           *Server
	stop             func()
}

func newNewsroom(t testing.TB, reporters ...*seal.Key) *newsroom {
	n := &newsroom{TB: t, place: testkit.ServerAddress(), home: t.TempDir()}
	n.startInbox(t.TempDir())
	invited := invitation.Invitation{Inbox: n.inbox.Key() + "@" + n.place, Authorities: []network.Authority{{Key: n.inbox.Key()[:64], Address: "127.0.0.1:1"}}}
	for _, key := range reporters {
		invited.Reporters = append(invited.Reporters, key.Card())
	}
	text, _, err := invited.Encode()
	cfg := relays.Config
	cfg.KeepAlive = time.Second
	client := testkit.Must(lanternpost.New(cfg))
	t.Cleanup(func() { _ = client.Close() })
	n.client, n.invitation = client, testkit.Must(text, err)
	connect := func(*lanternpost.Invitation, bool) (*lanternpost.Client, error) { return client, nil }
	n.cfg = Config{Connect: connect, ParseInvitation: lanternpost.ParseInvitation, Explain: error.Error, EraseState: func() error { return nil }, Conversation: lanternpost.ConversationConfig{
		Path: filepath.Join(n.home, "conversation.toml"), Invitation: testkit.Must(lanternpost.ParseInvitation(n.invitation)),
	}}
	n.start()
	return n
}

// begun is newNewsroom with an open conversation.
func begun(t testing.TB, reporters ...*seal.Key) *newsroom {
	n := newNewsroom(t, reporters...)
	n.call(200, "POST /api/open", "{}")
	return n
}

func (n *newsroom) start() {
	server := testkit.Must(Listen(n.cfg))
	server.linger = testkit.Patience
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { testkit.Must(server.Serve(ctx)) })
	n.server, n.stop = server, func() { cancel(); serving.Wait() }
	n.Cleanup(n.stop)
}

func (n *newsroom) restart() { n.stop(); n.start() }

func (n *newsroom) startInbox(dir string) {
	in := testkit.Must(inbox.Open(n.Context(), inbox.Config{Dir: dir}))
	n.Cleanup(func() { _ = in.Close() })
	listener := testkit.Must(net.Listen("tcp", n.place))
	testkit.Must(0, inboxtest.GoOn(n.Context(), in))
	testkit.StartServing(listener, in.Serve)
	n.inbox, n.dir = in, dir
}

func (n *newsroom) backUp() (restore func()) {
	backup := n.TempDir()
	testkit.Must(0, errors.Join(n.inbox.Close(), os.CopyFS(backup, os.DirFS(n.dir))))
	testkit.Must(0, filepath.WalkDir(backup, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
	n.startInbox(n.dir)
	return func() { testkit.Must(0, n.inbox.Close()); n.startInbox(backup) }
}

// request takes headers in pairs, and has the token unless they replace it.
func (n *newsroom) request(line string, body io.Reader, headers ...string) (status int, answer []byte) {
	method, path, _ := strings.Cut(line, " ")
	request := testkit.Must(http.NewRequestWithContext(testkit.Context(n), method, n.server.URL()+path, body))
	request.Header.Set("Authorization", "Bearer "+n.server.Token())
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	return response.StatusCode, testkit.Must(io.ReadAll(response.Body))
}

const formType = "multipart/form-data; boundary=between"

func formOf(parts ...string) string {
	const start = "--between\r\nContent-Disposition: form-data; name=part\r\n\r\n"
	return start + strings.Join(parts, "\r\n"+start) + "\r\n--between--"
}

func kindOf(body string) string {
	if strings.HasPrefix(body, "-") {
		return formType
	}
	return "application/json"
}

// call returns the answer as an entry, in case it is one.
func (n *newsroom) call(want int, line, body string) (e entry) {
	n.Helper()
	if status, answer := n.request(line, strings.NewReader(body), "Content-Type", kindOf(body)); status != want || json.Unmarshal(answer, &e) != nil {
		n.Errorf("%s with %.300q gave %d %.300s, want %d", line, body, status, answer, want)
	}
	return e
}

func textLetter(text string) string { return fmt.Sprintf(`{"key":%q,"text":%q}`, rand.Text(), text) }

// await follows the state as a caller would, and puts its entries together.
func (n *newsroom) await(what string, done func(v view) bool) (v view) {
	n.Helper()
	testkit.Eventually(n, what, func() bool {
		_, answer := n.request(fmt.Sprint("GET /api/state?after=", v.Version), nil)
		var next view
		testkit.Must(0, json.Unmarshal(answer, &next))
		for _, e := range next.Entries {
			if known := v.find(e.Letter, e.Reply); known != nil {
				*known = e
			} else {
				v.Entries = append(v.Entries, e)
			}
		}
		next.Entries = v.Entries
		v = next
		return done(v)
	})
	return v
}

// reply returns the first, the second or a later one, or nil.
func (v view) reply(place int) *entry {
	replies := slices.DeleteFunc(slices.Clone(v.Entries), func(e entry) bool { return e.Reply == "" })
	if slices.SortFunc(replies, func(a, b entry) int { return int(a.Order) - int(b.Order) }); place > len(replies) {
		return nil
	}
	return &replies[place-1]
}

func (n *newsroom) acknowledge(place int) {
	n.Helper()
	v := n.await("the reply is listed", func(v view) bool { return v.reply(place) != nil })
	n.call(200, "POST /api/replies/"+v.reply(place).Reply+"/seen", "")
}

func (n *newsroom) awaitStatuses(want ...string) view {
	n.Helper()
	return n.await(fmt.Sprint(want), func(v view) bool {
		return slices.EqualFunc(v.Entries, want, func(e entry, status string) bool { return e.Status == status })
	})
}

func (n *newsroom) stream() (id inbox.StreamID) {
	testkit.Must(0, n.server.whileOpen(func() error { return id.UnmarshalText([]byte(n.server.talk.ID())) }))
	return id
}

func (n *newsroom) threadOf(key *seal.Key) *reporter.Thread {
	token := rand.Text()
	api := httptest.NewServer(n.inbox.Handler(token))
	n.Cleanup(api.Close)
	return reporter.NewThread(inbox.NewRemote(api.URL, token), key, n.stream())
}

// expectTips compares all that a reporter can open, repeats included.
func (n *newsroom) expectTips(key *seal.Key, want ...string) {
	n.Helper()
	var tips []string
	thread := n.threadOf(key)
	for _, m := range testkit.Must(n.inbox.ReadStream(n.Context(), n.stream(), inbox.Ref{}, 0)) {
		if tip, err := thread.Open(n.Context(), m); errors.Is(err, seal.ErrForOthers) {
			continue
		} else if testkit.Must(tip, err).File != nil {
			tips = append(tips, tip.File.Name+": "+string(testkit.Must(os.ReadFile(testkit.Must(thread.Save(n.Context(), m.Ref, n.TempDir()))))))
		} else {
			tips = append(tips, string(tip.Text))
		}
	}
	if !slices.Equal(tips, want) {
		n.Fatalf("%s has %.80q, want %.80q", key.Card().Name, tips, want)
	}
}

func (n *newsroom) expectEmptyHome() {
	n.Helper()
	if left := testkit.Must(os.ReadDir(n.home)); len(left) > 0 {
		n.Errorf("left: %v", left)
	}
}
