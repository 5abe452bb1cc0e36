package library_test

import (
	"bytes"
	"context"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// editor signs mastheads, each after the last.
type editor struct {
	key  *seal.NewsroomKey
	last seal.Masthead
}

func newEditor() *editor { return &editor{key: seal.NewNewsroomKey()} }

func (e *editor) sign(life time.Duration, reporters ...*seal.Key) seal.Masthead {
	var cards seal.Cards
	for _, key := range reporters {
		cards = append(cards, key.Card())
	}
	e.last = testkit.Must(e.key.Sign(cards, e.last.Stamp, time.Now(), life))
	return e.last
}

func (p *post) invite(m seal.Masthead) {
	v := invitation.Invitation{Inbox: p.cfg.Inbox, Reporters: m.Reporters, Stamp: m.Stamp, Authorities: []network.Authority{{Key: p.Key(), Address: "127.0.0.1:1"}}}
	text, _, err := v.Encode()
	p.cfg.Invitation = testkit.Must(lanternpost.ParseInvitation(testkit.Must(text, err)))
}

func (p *post) publish(m seal.Masthead) { testkit.Must(0, p.SetMasthead(p.t.Context(), m.Text())) }

func (p *post) sendFor(talk *lanternpost.Conversation, reporter, text string) error {
	return talk.Send(testkit.Context(p.t), lanternpost.Letter{Key: text, Text: []byte(text), For: reporter}, nil)
}

func expectNews(t *testing.T, talk *lanternpost.Conversation, want string) {
	t.Helper()
	if news := testkit.Must(talk.ReporterNews()); !strings.Contains(news, want) || want == "" && news != "" {
		t.Errorf("the source is told %q, want %q", news, want)
	}
}

func TestNothingMoreIsSealedForARevokedKey(t *testing.T) {
	p, e, told := newPost(t), newEditor(), make(chan string, 100)
	p.cfg.OnNotice = func(words string) { told <- words }
	p.invite(e.sign(time.Hour, alice, bob))
	testkit.Must(0, p.sendFor(p.open(), "alice", "first"))
	expectNews(t, p.open(), "")
	queued := testkit.Must(p.open().Queue(letter("", "queued")))

	p.publish(e.sign(time.Hour, bob))
	talk := p.open()
	if err := talk.Flush(testkit.Context(t)); !errors.Is(err, lanternpost.ErrUnreadable) {
		t.Errorf("a letter that was queued for the lost key gave %v", err)
	}
	testkit.Must(talk.Cancel(t.Context(), queued))
	if err := p.sendFor(p.open(), "alice", "second"); !errors.Is(err, lanternpost.ErrNoReporter) {
		t.Errorf("a letter for the lost key gave %v", err)
	}
	testkit.Must(0, p.sendFor(p.open(), "", "third"))
	p.expectTips(alice, "first")
	p.expectTips(bob, "third")
	expectNews(t, talk, "revoked the earlier key of alice")
	if !slices.ContainsFunc(make([]int, len(told)), func(int) bool { return strings.Contains(<-told, "revoked") }) {
		t.Error("OnNotice has not heard of it")
	}

	// The largest masthead, for a source whose first letter has yet to leave.
	all := []*seal.Key{bob}
	for i := range seal.MaxReporters - 1 {
		all = append(all, testkit.Must(seal.NewKey(strings.Repeat("r", i+1))))
	}
	p.publish(e.sign(time.Hour, all...))
	p.cfg.Path += "2"
	testkit.Must(0, p.sendFor(p.open(), "", "another source's"))
	p.expectTips(alice)
	p.expectTips(all[len(all)-1], "another source's")
}

func TestAWaitingSourceIsToldOfNewReporters(t *testing.T) {
	p, e, events := newPost(t), newEditor(), make(chan string, 100)
	p.invite(e.sign(time.Hour, alice, bob))
	testkit.Must(0, p.sendFor(p.open(), "", "first"))
	p.cfg.OnNotice = func(words string) { events <- words }
	talk, ended := p.open(), make(chan error)
	go func() {
		ended <- talk.Receive(testkit.Context(t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Follow: true, OnWait: func() { events <- "waits" }}, nil)
	}()
	<-events
	p.publish(e.sign(time.Hour, bob))
	select {
	case err := <-ended:
		t.Fatal(err)
	case words := <-events:
		if !strings.Contains(words, "who are now bob") {
			t.Errorf("it is told %q", words)
		}
	}
	talk.Close()
	t.Log("it ended with", <-ended)
}

func TestAnOperatorCannotForgeOrLongHideAMasthead(t *testing.T) {
	p, e, operator := newPost(t), newEditor(), newEditor()
	first, second := e.sign(-time.Hour, alice, bob), e.sign(-time.Hour, bob)
	operator.last.Serial = second.Serial + 100
	forged := operator.sign(time.Hour, alice)
	p.invite(first)
	expectNews(t, p.open(), "") // an old invitation is no cause for alarm until the inbox has answered
	p.publish(forged)
	sendOnceWarned := func(text string) {
		talk := p.open()
		if err := p.sendFor(talk, "", text); !errors.Is(err, lanternpost.ErrOverdue) {
			t.Errorf("%q gave %v", text, err)
		}
		testkit.Must(0, errors.Join(talk.AcceptOverdue(), p.sendFor(talk, "", text)))
	}
	sendOnceWarned("withheld")
	p.expectTips(bob, "withheld")
	expectNews(t, p.open(), "may hide a stolen key")

	p.publish(second)
	sendOnceWarned("told")
	p.publish(forged)
	p.publish(first)
	sendOnceWarned("rolled back")
	p.expectTips(alice, "withheld")
	expectNews(t, p.open(), "may hide a stolen key")

	p.publish(e.sign(time.Hour, bob))
	testkit.Must(0, p.sendFor(p.open(), "", "renewed"))
	expectNews(t, p.open(), "")

	for _, other := range []seal.Masthead{operator.sign(time.Hour, bob), {Reporters: first.Reporters}} {
		p.invite(other)
		if _, err := p.client.OpenConversation(p.cfg); !errors.Is(err, lanternpost.ErrOtherReporters) {
			t.Errorf("an invitation without the newsroom's key gave %v", err)
		}
	}
	p.invite(e.sign(time.Hour, alice))
	expectNews(t, p.open(), "who are now alice")
}

func TestAReportersTokenOnlyMovesTheMastheadOn(t *testing.T) {
	p, e := newPost(t), newEditor()
	server := httptest.NewServer(p.Handler("0123456789abcdef"))
	defer server.Close()
	remote := inbox.NewRemote(server.URL, testkit.Must(p.AddToken(t.Context(), "alice", false)))
	first, second := e.sign(time.Hour, alice, bob), e.sign(time.Hour, bob)
	for _, m := range []seal.Masthead{first, second, second} {
		testkit.Must(0, remote.SetMasthead(t.Context(), m.Text()))
	}
	altered := e.sign(time.Hour, bob)
	altered.Reporters = first.Reporters
	for want, m := range map[string]seal.Masthead{"later masthead": first, "another newsroom key": newEditor().sign(time.Hour, alice), "changed after": altered} {
		if err := remote.SetMasthead(t.Context(), m.Text()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v, want %q", err, want)
		}
	}
}

func TestOnlyAColdLetterWaitsToHearOfTheReporters(t *testing.T) {
	p := newPost(t)
	p.invite(newEditor().sign(time.Hour, alice))
	warm := p.open()
	testkit.Must(0, p.sendFor(warm, "", "first"))
	testkit.Must(0, p.Close())
	if err := p.sendFor(warm, "bob", "second"); !errors.Is(err, lanternpost.ErrNoReporter) {
		t.Errorf("a warm letter did not get as far as its sealing: %v", err)
	}
	p.cfg.Timeout = 100 * time.Millisecond
	if err := p.sendFor(p.open(), "bob", "second"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a cold letter gave %v", err)
	}
}

func TestNoReplyIsSealedForARevokedColleague(t *testing.T) {
	p, e, dir, ctx := newPost(t), newEditor(), t.TempDir(), testkit.Context(t)
	p.invite(e.sign(time.Hour, alice, bob))
	testkit.Must(0, p.sendFor(p.open(), "", "a tip"))
	testkit.Must(0, errors.Join(reporter.SetColleagues(dir, e.last.Reporters), os.WriteFile(filepath.Join(dir, reporter.MastheadFile), []byte(e.last.Text()), 0o600)))
	server := httptest.NewServer(p.Handler("0123456789abcdef"))
	defer server.Close()
	bobs := testkit.Must(reporter.OpenDesk(dir, inbox.NewRemote(server.URL, testkit.Must(p.AddToken(ctx, "bob", false))), bob))
	testkit.Must(0, bobs.Thread(p.id()).Reply(ctx, "1", []byte("before")))
	p.publish(e.sign(time.Hour, bob))
	testkit.Must(0, bobs.Thread(p.id()).Reply(ctx, "2", []byte("after")))
	var opens []bool
	for _, reply := range testkit.Must(p.Replies(ctx, p.id(), 0, 0)) {
		_, err := alice.OpenAnyReply(bytes.NewReader(reply.Body), p.id())
		opens = append(opens, err == nil)
	}
	if !slices.Equal(opens, []bool{true, false}) {
		t.Errorf("the lost key opens %v", opens)
	}
}
