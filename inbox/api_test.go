package inbox

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const testToken = "0123456789abcdef"

func (r *rig) remote() *Remote {
	server := httptest.NewServer(r.Handler(testToken))
	remote := NewRemote(server.URL, testToken)
	r.t.Cleanup(func() {
		remote.Close()
		server.Close()
	})
	return remote
}

func testAPI(t *testing.T, r *rig) {
	remote := r.remote()
	followed := make(chan []Message)
	go func() { followed <- must(remote.Next(r.ctx, "service", Step{Limit: 1, Wait: time.Hour})) }()
	source, name, content := r.source(), "a\r\nb: c/é.html", noise(200_000)
	check(r.send(source, "\xff<b>", ""))
	check(source.Attach(r.ctx, file(name, content, "")))
	id, all := source.State().ID(), r.all()
	if got := <-followed; !reflect.DeepEqual(got, all[:1]) {
		t.Errorf("followed %+v", got)
	}
	check(r.send(r.source(), "someone else"))
	if got := must(remote.ReadStream(r.ctx, id, all[0].Ref, 0)); !reflect.DeepEqual(got, all[1:3]) {
		t.Errorf("read %+v, want %+v", got, all[1:3])
	}
	opened := must(remote.OpenAttachment(r.ctx, all[2].Ref))
	if opened.Attachment != *all[2].Attachment || !bytes.Equal(must(io.ReadAll(opened)), content) {
		t.Errorf("opened %+v", opened.Attachment)
	}
	opened.Close()
	streams := must(remote.Streams(r.ctx, StreamID{}, 1))
	if streams = append(streams, must(remote.Streams(r.ctx, streams[0].ID, 0))...); len(streams) != 2 || streams[0].Messages+streams[1].Messages != 4 {
		t.Errorf("streams %+v", streams)
	}

	must(remote.Reply(r.ctx, id, []byte("thanks"), "a&b"))
	_, err := remote.Reply(r.ctx, id, []byte("other"), "a&b")
	r.wantError(err, ErrConflict)
	_, err = remote.Reply(r.ctx, StreamID{1}, nil, "key")
	r.wantError(err, ErrNotFound)
	if replies := must(remote.Replies(r.ctx, id, 0, 0)); len(replies) != 1 || string(replies[0].Body) != "thanks" {
		t.Errorf("replies %+v", replies)
	}

	check(remote.Delete(r.ctx, all[2].Ref))
	r.wantError(remote.Delete(r.ctx, all[2].Ref), ErrNotFound)
	check(remote.DeleteAllButMessages(r.ctx, id))
	r.wantTexts("\xff<b>", "", "someone else")
	check(remote.DeleteStream(r.ctx, id))
	r.wantTexts("someone else")
	must(remote.Next(r.ctx, "service", Step{Ack: Refs(r.all()), Delete: true}))
	check(remote.WithdrawKeyed(r.ctx, id, 1, "a&b"))
	r.wantError(remote.WithdrawKeyed(r.ctx, id, 2, "a&b"), ErrNotFound)
	r.wantEmpty()
}

func TestAPIRefusals(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "kept"))
	stream := "/v1/streams/" + source.State().ID().String()
	for _, test := range []struct {
		token, given, method, path string
		want                       int
	}{
		{testToken, "", "POST", "/v1/consumers/a/next", 401},
		{testToken, testToken[1:], "POST", "/v1/consumers/a/next", 401},
		{"", "", "POST", "/v1/consumers/a/next", 401},
		{testToken, testToken, "GET", stream + "/messages?after=-1", 400},
		{testToken, testToken, "DELETE", "/v1/messages", 400},
		{testToken, testToken, "DELETE", stream + "?messages=", 400},
		{testToken, testToken, "DELETE", "/v1/streams/xyz", 400},
		{testToken, testToken, "DELETE", stream + "?mesages=keep", 400},
		{testToken, testToken, "DELETE", stream + "?messages=keep;", 400},
		{testToken, testToken, "DELETE", stream + "?messages=delete&messages=keep", 400},
		{testToken, testToken, "DELETE", stream + " messages=keep", 400},
		{testToken, testToken, "POST", stream + "/replies?kee=1", 400},
		{testToken, testToken, "POST", stream + "/replies?erase=yes", 400},
		{testToken, testToken, "POST", stream + "/replies?key=a&serial=x", 400},
		{testToken, testToken, "POST", stream + "/replies?key=a", 413},
		{testToken, testToken, "POST", "/v1/replies", 400},
		{testToken, testToken, "POST", stream + "/files?key=a&name=" + strings.Repeat("n", 256), 400},
		{testToken, testToken, "DELETE", stream + "/replies/all", 400},
		{testToken, "", "GET", "/metrics", 401},
	} {
		path, body, _ := strings.Cut(test.path, " ")
		if test.method == http.MethodPost {
			body = strings.Repeat("x", MaxMessageSize+1)
		}
		request := httptest.NewRequest(test.method, path, strings.NewReader(body))
		request.Header = http.Header{"Authorization": {"Bearer " + test.given}, horizonHeader: {firstHorizon}}
		answer := httptest.NewRecorder()
		if r.Handler(test.token).ServeHTTP(answer, request); answer.Code != test.want {
			t.Errorf("%+v: got %d %s", test, answer.Code, answer.Body)
		}
	}
	r.wantTexts("kept")
}

func TestFolder(t *testing.T) {
	dir := t.TempDir()
	address := must(Init(dir, InitOptions{Address: "tips.example.org:7000"}))
	if _, err := Init(dir, InitOptions{Address: "other:1"}); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Init gave %v", err)
	}
	c := must(LoadConfig(filepath.Join(dir, ConfigFile)))
	if c.Listen != ":7000" || c.API != "127.0.0.1:7401" || c.Quota != defaultQuota || must(c.SourceAddress()) != address {
		t.Errorf("loaded %+v", c)
	}
	check(must(Open(t.Context(), c)).Close())
	check(os.RemoveAll(filepath.Join(dir, storeDir)))
	wantRefusal(t, c, "has no store")
	wantRefusal(t, c, "resume --empty")
	check(BeginEmpty(t.Context(), c))
	check(must(Open(t.Context(), c)).Close())
	check(os.Remove(filepath.Join(dir, keyFile)))
	if _, err := Open(t.Context(), c); err == nil || !strings.Contains(err.Error(), "restore it") {
		t.Errorf("without its key, Open gave %v", err)
	}
}

// A proxy in front of the API may send a caller to a page that says 200 and deletes nothing.
func TestRemoteFollowsNoRedirect(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("another server got %q", r.Header.Get("Authorization"))
	}))
	defer elsewhere.Close()
	proxy := httptest.NewServer(http.RedirectHandler(elsewhere.URL, http.StatusFound))
	defer proxy.Close()
	remote := NewRemote(proxy.URL, testToken)
	defer remote.Close()
	if remote.DeleteStream(t.Context(), StreamID{1}) == nil {
		t.Error("a redirect passed for a deletion")
	}
}

func TestSettingsThatCouldMeanTheOppositeAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), ConfigFile)
	for line, taken := range map[string]bool{
		`retention = "6\u00a0m"`: false, `retention = "+1 2m"`: false, `retention = "6ms"`: false,
		`retention = "6m"`: false, `Retention = "3 M"`: false, `retention = "0d"`: false, `capacity = "0 GB"`: false, `connections = 0`: false,
		"": false, "\ufeff\r\n# listen = \":1\"\r\n": false, `move_to = "example.org"`: false, `move_to = "example.org:1"`: true,
		`retention = "0h30m"`: true, `retention = "90d"`: true, `capacity = "1 GB"`: true, `postgres = ""`: true,
	} {
		check(os.WriteFile(path, []byte(line), 0o600))
		if _, err := LoadConfig(path); (err == nil) != taken {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestMetrics(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Quota: 1000})
	source := r.source()
	check(r.send(source, "one", "two"))
	r.wantError(r.send(source, string(noise(1000))), ErrQuota)
	answer := httptest.NewRecorder()
	r.metricsHandler().ServeHTTP(answer, httptest.NewRequest("GET", "/metrics", nil))
	for _, want := range []string{"receipts_total 2\n", `refusals_total{reason="quota"} 1`, "held_bytes 822\n", "store_up 1\n"} {
		if !strings.Contains(answer.Body.String(), metricPrefix+want) {
			t.Errorf("no %s in\n%s", want, answer.Body)
		}
	}
}
