// Package browser drives Chromium for tests of the pages.
package browser

import (
	"context"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/launcher/flags"
	"github.com/go-rod/rod/lib/proto"

	"lanternpost/internal/testkit"
)

// Tab is a browser's tab, with all that it has asked for and complained of.
type Tab struct {
	*rod.Page
	t        *testing.T
	chromium *launcher.Launcher

	mu                   sync.Mutex
	requests, complaints []string
}

// New opens a tab, or skips the test if chromium is not on the PATH.
func New(t *testing.T) *Tab {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*testkit.Patience)
	t.Cleanup(cancel)
	chromium := launcher.New().Context(ctx).Bin(program).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-background-networking").Set("disable-component-update").Set("disable-sync")
	address := testkit.Must(chromium.Launch())
	t.Cleanup(chromium.Cleanup)
	t.Cleanup(chromium.Kill)
	b := &Tab{t: t, chromium: chromium, Page: rod.New().Context(ctx).ControlURL(address).MustConnect().WithPanic(func(err any) { t.Fatalf("%v\n%s", err, debug.Stack()) }).MustPage()}
	note := func(list *[]string, text string) {
		b.mu.Lock()
		defer b.mu.Unlock()
		*list = append(*list, text)
	}
	go b.EachEvent(
		func(e *proto.NetworkRequestWillBeSent) { note(&b.requests, e.Request.URL) },
		func(e *proto.LogEntryAdded) { note(&b.complaints, e.Entry.Text) },
	)()
	return b
}

// Follow does something that leads to another view, and waits for it.
func (b *Tab) Follow(act func()) {
	loaded := b.WaitNavigation(proto.PageLifecycleEventNameLoad)
	act()
	loaded()
}

// Open goes to a URL.
func (b *Tab) Open(url string) { b.Follow(func() { b.MustNavigate(url) }) }

// Click follows a link or a button.
func (b *Tab) Click(selector string) { b.Follow(func() { b.MustElement(selector).MustClick() }) }

// Search submits the search box.
func (b *Tab) Search(text string) {
	b.Follow(func() { b.MustElement("[type=search]").MustSelectAllText().MustInput(text).MustType(input.Enter) })
}

// Expect checks that an element shows some text.
func (b *Tab) Expect(selector, want string) {
	b.t.Helper()
	if got := b.MustElement(selector).MustText(); !strings.Contains(got, want) {
		b.t.Errorf("%s shows %q, want %q", selector, got, want)
	}
}

// Holds checks a condition in JavaScript.
func (b *Tab) Holds(what, condition string) {
	b.t.Helper()
	if !b.MustEval("() => " + condition).Bool() {
		b.t.Errorf("%s: not true that %s", b.MustInfo().URL, what)
	}
}

// Revisit keeps coming back to the tab, as from another, until a condition in JavaScript holds.
func (b *Tab) Revisit(what, condition string) {
	b.t.Helper()
	testkit.Eventually(b.t, what, func() bool {
		if b.MustEval("() => " + condition).Bool() {
			return true
		}
		b.MustEval(`() => document.dispatchEvent(new Event("visibilitychange"))`)
		time.Sleep(500 * time.Millisecond) // the page rations its views
		return false
	})
}

// Heard returns the URLs that the tab has asked for, and its complaints.
func (b *Tab) Heard() (requests, complaints []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.requests), slices.Clone(b.complaints)
}

// Shows reports whether an element is there, and shows some text.
func (b *Tab) Shows(selector, want string) bool {
	return strings.Contains(b.MustEval(`s => document.querySelector(s)?.innerText ?? ""`, selector).Str(), want)
}

// Quit ends the browser in good order, and returns the folder with all that it has stored.
func (b *Tab) Quit() (profile string) {
	process := testkit.Must(os.FindProcess(b.chromium.PID()))
	_ = b.Browser().Close() // it may go before it answers
	testkit.Eventually(b.t, "the browser has gone", func() bool { return process.Signal(syscall.Signal(0)) != nil })
	return b.chromium.Get(flags.UserDataDir)
}
