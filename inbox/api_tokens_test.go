package inbox

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func testTokens(t *testing.T, r *rig) {
	r.config.Dir = t.TempDir()
	r.restart()
	operator, source := r.remote(), r.source()
	as := func(name string, mayDelete bool) *Remote {
		remote := NewRemote(operator.base, must(operator.AddTokenForAllStreams(r.ctx, name, mayDelete)))
		t.Cleanup(func() { remote.Close() })
		return remote
	}
	reader, deleter, id := as("Reader", false), as("deleter", true), source.State().ID()
	check(r.send(source, "one", "two"))
	ref := must(reader.ReadStream(r.ctx, id, Ref{}, 0))[0].Ref
	reply := must(reader.Post(r.ctx, Outgoing{Stream: id, Body: []byte("thanks"), Key: "thanks"}))
	for _, err := range []error{reader.Delete(r.ctx, ref), reader.DeleteStream(r.ctx, id), reader.Withdraw(r.ctx, id, reply), reader.WithdrawByKey(r.ctx, id, "thanks")} {
		r.wantError(err, ErrForbidden)
	}
	reporters := NewRemote(operator.base, must(operator.AddToken(r.ctx, "reporter", true)))
	defer reporters.Close()
	for _, err := range []error{reader.Ban(r.ctx, id, true), reporters.Ban(r.ctx, id, true), reporters.Ban(r.ctx, id, false)} {
		r.wantError(err, ErrForbidden)
	}
	for _, call := range []string{
		"POST backup?id=1&shard=1&page=0", "GET tokens", "POST tokens/more", "DELETE tokens/reader", "POST consumers/service/next", "PUT consumers/service?skip=all",
		"DELETE consumers/service", "GET events", "GET replicas", "POST replies", "GET streams/../tokens",
	} {
		method, path, _ := strings.Cut(call, " ")
		for _, remote := range []*Remote{deleter, reporters} {
			_, err := fetch[any](r.ctx, remote, method, path, nil)
			r.wantError(err, ErrForbidden)
		}
	}
	_, err := operator.AddToken(r.ctx, "reader", true)
	r.wantError(err, errBadRequest)
	check(deleter.Delete(r.ctx, ref))
	r.wantTexts("two")

	check(operator.RevokeToken(r.ctx, "deleter"))
	r.wantError(operator.RevokeToken(r.ctx, "deleter"), ErrNotFound)
	if _, err := deleter.Streams(r.ctx, StreamID{}, 0); err == nil {
		t.Error("a revoked token works")
	}
	r.restart()
	for secret, want := range map[string]int{reader.token: 200, deleter.token: 401, "": 401} {
		answer, call := httptest.NewRecorder(), httptest.NewRequest("GET", "/v1/streams", nil)
		call.Header.Set("Authorization", "Bearer "+secret)
		if r.Handler("").ServeHTTP(answer, call); answer.Code != want {
			t.Errorf("after a restart: %d, want %d", answer.Code, want)
		}
	}
}

func TestTheReportersPortTakesOnlyNamedTokensUnderTheInboxsKey(t *testing.T) {
	t.Parallel()
	dir, ctx := t.TempDir(), testkit.Context(t)
	sources := testkit.ServerAddress()
	must(Init(dir, InitOptions{Listen: sources, API: testkit.ServerAddress(), Reporters: testkit.ServerAddress()}))
	c := must(LoadConfig(filepath.Join(dir, ConfigFile)))
	address := must(c.ReporterAddress())
	must(RotateKey(dir))
	var log bytes.Buffer
	ready, ended := make(chan struct{}), make(chan error)
	c.Logger, c.Ready = slog.New(slog.NewTextHandler(&log, nil)), func() { close(ready) }
	running, stop := context.WithCancel(ctx)
	defer stop()
	go func() { ended <- Run(running, c) }()
	select {
	case <-ready:
	case err := <-ended:
		t.Fatal(err)
	}
	secret := must(must(Connect(c)).AddToken(ctx, "alice", true))
	list := func(remote *Remote) error { _, err := remote.Streams(ctx, StreamID{}, 0); return err }
	check(list(must(NewPinnedRemote(address, secret))))
	if err := list(must(NewPinnedRemote(keys.Generate().ID().String()+"@"+c.Reporters, secret))); !errors.Is(err, message.ErrWrongInbox) {
		t.Errorf("another inbox's token gave %v", err)
	} else if list(must(NewPinnedRemote(address, must(c.token())))) == nil || list(NewRemote("http://"+c.Reporters, secret)) == nil {
		t.Error("the port takes the operator's token, or one in the clear")
	}
	stop()
	if check(<-ended); !strings.Contains(log.String(), `added the token alice" token=api.token`) || strings.Contains(log.String(), secret) {
		t.Errorf("the log has:\n%s", &log)
	}
}

func TestARestoreBringsNoRevokedTokenBack(t *testing.T) {
	t.Parallel()
	c, ctx := Config{Dir: t.TempDir()}, t.Context()
	live, backup := filepath.Join(c.Dir, storeDir), filepath.Join(c.Dir, "backup")
	in := must(Open(ctx, c))
	must(in.AddToken(ctx, "alice", false))
	stolen := must(in.AddToken(ctx, "bob", false))
	check(errors.Join(in.Close(), os.CopyFS(backup, os.DirFS(live))))
	in = must(Open(ctx, c))
	check(errors.Join(in.RevokeToken(ctx, "bob"), in.Close(), os.RemoveAll(live), os.Rename(backup, live), os.Chmod(live, 0o700)))
	in = must(Open(ctx, c))
	defer in.Close()
	if _, err := in.admit(ctx, reportersRoutes[0], stolen, ""); !errors.Is(err, errUnauthorized) || len(must(in.store.Tokens(ctx))) != 1 {
		t.Errorf("it gave %v, or is still in the store", err)
	}
}

func TestARevokedTokenThatComesBackDoesNotKeepItsName(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	in := must(Open(ctx, Config{Dir: t.TempDir()}))
	defer in.Close()
	must(in.AddToken(ctx, "alice", false))
	restored := must(in.Tokens(ctx))[0]
	check(errors.Join(in.RevokeToken(ctx, "alice"), in.store.AddToken(ctx, restored)))
	if _, err := in.AddToken(ctx, "alice", false); err != nil {
		t.Error(err)
	}
}

func TestEveryPeerKnowsATokenAtOnce(t *testing.T) {
	t.Parallel()
	peers := startPeers(t)
	for _, one := range peers {
		secret := must(one.AddToken(one.ctx, "alice", false))
		for _, other := range peers {
			must(other.admit(other.ctx, reportersRoutes[0], secret, ""))
		}
		check(one.RevokeToken(one.ctx, "alice"))
		for _, other := range peers {
			_, err := other.admit(other.ctx, reportersRoutes[0], secret, "")
			other.wantError(err, errUnauthorized)
		}
	}
}
