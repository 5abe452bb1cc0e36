package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
)

const readingToken = "a token of sixteen characters"

func (r *rig) serveAPI() (*httptest.Server, *Remote) {
	server := httptest.NewServer(r.Handler(readingToken))
	remote := NewRemote(server.URL, readingToken)
	r.t.Cleanup(func() {
		check(remote.Close())
		server.CloseClientConnections()
		server.Close()
	})
	return server, remote
}

// ask makes a call with no headers but the token and the first horizon.
func (r *rig) ask(method, path, body string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequestWithContext(r.ctx, method, "/v1/"+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Del("Content-Length")
	request.Header.Set(horizonHeader, firstHorizon)
	request.Header.Set("Authorization", "Bearer "+readingToken)
	r.Handler(readingToken).ServeHTTP(answer, request)
	return answer
}

// The manual's recipe: the service stores each message's ID with its action, and uses it as its reply's key.
func TestTheRecipeActsOnceAcrossRestores(t *testing.T) {
	r := newRestorable(t)
	acted, actions := map[MessageID]bool{}, ""
	serve := func() {
		_, remote := r.serveAPI()
		for page := must(remote.Next(r.ctx, "service", Step{})); len(page) > 0; page = must(remote.Next(r.ctx, "service", Step{Ack: Refs(page[:1])})) {
			if m := page[0]; !acted[m.ID] {
				acted[m.ID], actions = true, actions+contentOf(m)
			}
		}
	}
	source := r.source()
	check(r.send(source, "a"))
	unanswered := stored(source)
	r.backUp()
	for range 3 { // no receipt reaches the source, which sends the same again
		r.restore()
		source = r.resume(unanswered)
		check(r.send(source, "b", "b"))
		check(source.Attach(r.ctx, file("c", noise(10), "resume key")))
		check(source.Close())
		serve()
		r.passed.Add(int64(time.Minute))
	}
	if actions != "abbc" {
		t.Errorf("the service acted on %q", actions)
	}
}

// slowDB fails, but only after a while.
type slowDB struct {
	kv.DB
	failing *atomic.Bool
}

func (d slowDB) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	if !d.failing.Load() {
		return d.DB.Update(ctx, change)
	}
	_, err := d.Scan(ctx, nil, nil, 0)
	return err
}

func (d slowDB) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	if !d.failing.Load() {
		return d.DB.Scan(ctx, from, to, limit)
	}
	select {
	case <-time.After(1500 * time.Millisecond):
	case <-ctx.Done():
	}
	return nil, kv.ErrUnavailable
}

func TestWaitDoesNotTakeASilentStoreForAnEmptyOne(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	r := newRig(t, func() (kv.DB, error) { return slowDB{must(onDisk(vfs.NewMem())()), &failing}, nil }, Config{})
	if answer := r.ask(http.MethodPost, "consumers/a/next", `{"wait": 1}`); answer.Code != http.StatusOK || answer.Body.String() != "[]\n" {
		t.Errorf("an empty inbox gave %d %s", answer.Code, answer.Body)
	}
	check(r.send(r.source(), "unread"))
	failing.Store(true)
	if answer := r.ask(http.MethodPost, "consumers/a/next", `{"wait": 1}`); answer.Code != http.StatusServiceUnavailable {
		t.Errorf("a silent store gave %d %s", answer.Code, answer.Body)
	}
}

func TestTheAPIRefusesWhatTheManualRefuses(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.send(r.source(), "kept"))
	m := r.all()[0]
	stream, item := "streams/"+m.Stream.String(), fmt.Sprintf(`{"stream":"%s","body":""`, m.Stream)
	for _, call := range []struct {
		method, path, body string
		want               int
	}{
		{http.MethodDelete, fmt.Sprint("messages/", m.Ref, "1"), "", http.StatusBadRequest},
		{http.MethodGet, "streams/" + StreamID{2}.String() + "/messages", "", http.StatusNotFound},
		{http.MethodGet, "streams/" + StreamID{2}.String() + "/replies", "", http.StatusNotFound},
		{http.MethodPost, stream + "/files?key=x&name=x", "", http.StatusBadRequest},
		{http.MethodPost, "replies", "[" + strings.Repeat(item+"},", MaxPage) + item + "}]", http.StatusRequestEntityTooLarge},
		{http.MethodPost, "replies", "[" + item + `,"Body":""}]`, http.StatusBadRequest},
		{http.MethodPost, "replies", "[" + item + `,"file":{"number":1,"number":2}}]`, http.StatusBadRequest},
		{http.MethodPost, "replies", "[" + item + "}]]", http.StatusBadRequest},
	} {
		if answer := r.ask(call.method, call.path, call.body); answer.Code != call.want {
			t.Errorf("%s %s %.80s gave %d, want %d", call.method, call.path, call.body, answer.Code, call.want)
		}
	}
	if r.wantTexts("kept"); r.summary(m.Stream).Replies != 0 {
		t.Error("a refused call made a reply")
	}
}

func TestARemoteStoresNoFileThatDiffersFromItsSize(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.send(r.source(), "hello"))
	stream := r.all()[0].Stream
	_, remote := r.serveAPI()
	for _, size := range []int{0, 1, 100_000} {
		content := strings.Repeat("x", size)
		// slowly gives the inbox the time to save what it has been sent.
		slowly := readerFunc(func([]byte) (int, error) { time.Sleep(100 * time.Millisecond); return 0, io.EOF })
		for name, rest := range map[string]io.Reader{"longer": strings.NewReader("y"), "unreadable": iotest.ErrReader(errCut)} {
			_, err := remote.ReplyFile(r.ctx, stream, Attachment{name, int64(size)}, io.MultiReader(strings.NewReader(content), slowly, rest), name)
			r.wantError(err, errBadRequest)
		}
		_, err := remote.ReplyFile(r.ctx, stream, Attachment{"shorter", int64(size + 1)}, strings.NewReader(content), "shorter")
		r.wantError(err, errBadRequest)
		must(remote.ReplyFile(r.ctx, stream, Attachment{"whole", int64(size)}, iotest.DataErrReader(strings.NewReader(content)), fmt.Sprint("whole", size)))
	}
	if replies := must(r.Replies(r.ctx, stream, 0, 0)); len(replies) != 3 {
		t.Errorf("the stream has %d replies", len(replies))
	}
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(p []byte) (int, error) { return read(p) }

// The manual's steps for replies: the service keeps each until it is taken, and posts the rest again after Missed.
func TestRepliesThatTheServiceKeepsOutlastARestore(t *testing.T) {
	r := newRestorable(t)
	source := r.source()
	check(errors.Join(r.send(source, "hello"), source.Close()))
	var kept []Outgoing
	post := func(text string) {
		kept = append(kept, Outgoing{Stream: source.State().ID(), Body: []byte(text), Key: text})
		must(r.Reply(r.ctx, source.State().ID(), []byte(text), text))
	}
	post("backed up")
	r.backUp()
	post("lost")
	r.restore()
	for event, err := range r.Events(r.ctx) {
		if must(event, err).Kind == Missed {
			must(r.ReplyAll(r.ctx, kept))
			break
		}
	}
	post("later")
	source = r.resume(stored(source))
	for _, want := range kept {
		if reply := must(source.Receive(r.ctx)); string(reply.Body) != want.Key {
			t.Errorf("reply %d is %q, want %q", reply.Number, reply.Body, want.Key)
		}
	}
}
