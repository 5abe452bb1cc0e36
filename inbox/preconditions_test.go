package inbox

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACallThatDoesNotSayWhatItMayTouchIsToldHowTo(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Dir: t.TempDir()})
	check(r.send(r.source(), "kept"))
	m := r.all()[0]
	must(r.Reply(r.ctx, m.Stream, []byte("kept"), "kept"))
	must(r.AddToken(r.ctx, "alice", false))
	fill := strings.NewReplacer("ID", m.Stream.String(), "REF", m.Ref.String())
	ask := func(call, horizon string) *httptest.ResponseRecorder {
		parts := append(strings.Fields(fill.Replace(call)), "")
		request, answer := httptest.NewRequestWithContext(r.ctx, parts[0], "/v1/"+parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
		request.Header = http.Header{"Authorization": {"Bearer " + testToken}, horizonHeader: {horizon}}
		r.Handler(testToken).ServeHTTP(answer, request)
		return answer
	}
	for _, c := range []struct{ call, horizon, advice string }{
		{"DELETE streams/ID", firstHorizon, "GET /v1/streams/STREAM/now"},
		{"DELETE streams/ID?messages=keep", firstHorizon, "GET /v1/streams/STREAM/now"},
		{"PUT streams/ID/ban", firstHorizon, "GET /v1/streams/STREAM/now"},
		{"DELETE streams/ID/ban", firstHorizon, "GET /v1/streams/STREAM/now"},
		{"DELETE streams/ID/replies?key=kept", firstHorizon, "GET /v1/streams/STREAM/now"},
		{"PUT consumers/desk?skip=all", firstHorizon, "GET /v1/consumers/NAME/now"},
		{"DELETE consumers/desk", firstHorizon, "GET /v1/consumers/NAME/now"},
		{"DELETE tokens/alice", firstHorizon, "GET /v1/tokens/NAME/now"},
		{`POST consumers/desk/next {"ack":["REF"],"delete":true}`, "", "GET /v1/horizon"},
		{"POST streams/ID/replies?key=a text", "", "GET /v1/horizon"},
		{"POST streams/ID/files?key=a&name=a file", "", "GET /v1/horizon"},
		{`POST replies [{"stream":"ID","key":"a"}]`, "", "GET /v1/horizon"},
		{"POST streams/ID/replies text", firstHorizon, "needs a key"},
		{"POST streams/ID/replies?key= text", firstHorizon, "needs a key"},
		{"POST streams/ID/files?name=a file", firstHorizon, "needs a key"},
		{`POST replies [{"stream":"ID","key":"a"},{"stream":"ID"}]`, firstHorizon, "needs a key"},
	} {
		if answer := ask(c.call, c.horizon); answer.Code != http.StatusPreconditionRequired || !strings.Contains(answer.Body.String(), c.advice) {
			t.Errorf("%s gave %d %s", c.call, answer.Code, answer.Body)
		}
	}
	if page := ask("POST consumers/desk/next", ""); !strings.Contains(page.Body.String(), m.Ref.String()) {
		t.Errorf("a step that acknowledges nothing gave %d %s", page.Code, page.Body)
	}
	if left := r.summary(m.Stream); left.Messages != 1 || left.Replies != 1 || left.ReplyBytes == 0 || left.Banned || len(must(r.Tokens(r.ctx))) != 1 {
		t.Errorf("the refused calls have left %+v", left)
	}

	check(r.DeleteAllButMessages(r.ctx, m.Stream))
	horizon := must(get[struct{ Horizon string }](r.ctx, r.remote(), "horizon")).Horizon
	if old, present := ask("POST streams/ID/replies?key=a text", firstHorizon), ask("POST streams/ID/replies?key=a text", horizon); old.Code != http.StatusConflict || present.Code != http.StatusOK {
		t.Errorf("after a deletion, the first horizon gave %d, and %q gave %d", old.Code, horizon, present.Code)
	}
}

func TestARemoteDrawsNoKeyForItsCaller(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, call *http.Request) { t.Errorf("it has called %s", call.URL) }))
	defer server.Close()
	remote, ctx := NewRemote(server.URL, testToken), t.Context()
	_, text := remote.Reply(ctx, StreamID{1}, nil, "")
	_, file := remote.ReplyFile(ctx, StreamID{1}, Attachment{"a", 1}, strings.NewReader("a"), "")
	_, batch := remote.ReplyAll(ctx, []Outgoing{{Key: "a"}, {}})
	for _, err := range []error{text, file, batch} {
		if !errors.Is(err, errNoKey) {
			t.Errorf("got %v", err)
		}
	}
}

func testWithdrawalByKey(t *testing.T, r *rig) {
	source, direct := r.source(), r.remote()
	id := source.State().ID()
	check(r.send(source, "tip"))
	wantFates := func(when string, want ...Fate) {
		t.Helper()
		var got []Fate
		for _, reply := range must(direct.Replies(r.ctx, id, 0, 0)) {
			got = append(got, reply.Fate)
		}
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%s, the replies are %v, want %v", when, got, want)
		}
	}
	key := "five"
	post := func(ctx context.Context, far *Remote) error {
		_, err := far.Reply(ctx, id, []byte("Come at six."), key)
		return err
	}
	withdraw := func(ctx context.Context, far *Remote) error { return far.WithdrawByKey(ctx, id, key) }
	latePost := r.giveUp(post)
	r.wantError(withdraw(r.ctx, direct), ErrNotFound)
	latePost()
	r.wantError(post(r.ctx, direct), ErrKeyExpired) // as when a caller repeats what was outdated
	wantFates("after a post that its withdrawal overtook")
	_, err := direct.KeyedReply(r.ctx, id, key)
	r.wantError(err, ErrNotFound)
	r.wantError(withdraw(r.ctx, direct), ErrNotFound)

	key = "map"
	content, writer := io.Pipe()
	posted := make(chan error)
	go func() {
		_, err := direct.ReplyFile(r.ctx, id, Attachment{"map", 4}, content, "map")
		posted <- errors.Join(err, content.Close())
	}()
	must(writer.Write([]byte("he"))) // which is read only once the inbox has begun the file
	r.wantError(withdraw(r.ctx, direct), ErrNotFound)
	must(writer.Write([]byte("re")))
	if check(writer.Close()); <-posted == nil {
		t.Error("a file that was withdrawn on its way is called saved")
	}
	wantFates("after a file that was withdrawn on its way")

	key = "six"
	lateWithdrawal := r.giveUp(withdraw)
	check(post(r.ctx, direct))
	lateWithdrawal()
	wantFates("after a withdrawal that a post overtook", FateWaiting)
	check(errors.Join(withdraw(r.ctx, direct), r.WithdrawByKey(r.ctx, id, "six"), post(r.ctx, direct)))
	wantFates("after two withdrawals and a repeat", FateWithdrawn)
	r.wantError(direct.WithdrawByKey(r.ctx, id, ""), errBadRequest)
}

func TestATokenThatAnEarlierReleaseMadeTooWideSaysToReplaceIt(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Dir: t.TempDir()})
	const secret = "KZ3T4YQ7OHWJ6M2XRV5NPLDA4E"
	check(r.store.AddToken(r.ctx, Token{Name: "alice", MayDelete: true, Digest: sha256.Sum256([]byte(secret))}))
	source, operator := r.source(), r.remote()
	check(r.send(source, "kept"))
	earlier := NewRemote(operator.base, secret)
	defer earlier.Close()
	_, reading := earlier.ReadStream(r.ctx, source.State().ID(), Ref{}, 0)
	for _, err := range []error{reading, earlier.Delete(r.ctx, r.all()[0].Ref)} {
		if !strings.Contains(fmt.Sprint(err), "token revoke NAME") {
			t.Errorf("got %v", err)
		}
	}
	if r.wantTexts("kept"); !must(operator.Tokens(r.ctx))[0].Retired() {
		t.Error("the list does not show that it is retired")
	}
	check(operator.RevokeToken(r.ctx, "alice"))
	earlier.token = must(operator.AddTokenForAllStreams(r.ctx, "alice", true))
	check(earlier.Delete(r.ctx, r.all()[0].Ref))
}

func TestTheAPILeavesLoopbackOnlyIfItsOperatorAsks(t *testing.T) {
	for api, isLoopback := range map[string]bool{
		"127.0.0.2:7401": true, "[::1]:7401": true, "LocalHost:7401": true,
		":7401": false, "0.0.0.0:7401": false, "[::]:7401": false, "192.0.2.1:7401": false, "localhost.example.org:7401": false,
	} {
		if _, err := Init(t.TempDir(), InitOptions{Address: "tips.example.org:7400", API: api}); (err == nil) != isLoopback {
			t.Errorf("for %s, Init gave %v", api, err)
		}
	}
	dir := t.TempDir()
	must(Init(dir, InitOptions{Address: "tips.example.org:7400", API: ":0", PlainAPI: true}))
	c := must(LoadConfig(filepath.Join(dir, ConfigFile)))
	check(must(Connect(c)).Close())
	c.PlainAPI = false
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, calling := Connect(c)
	for _, err := range []error{calling, Run(ended, c)} {
		if !strings.Contains(fmt.Sprint(err), "plain_api = true") {
			t.Errorf("got %v", err)
		}
	}
}
