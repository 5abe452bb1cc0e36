package page

import (
	"context"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/lab/testkit"
)

// tab is a browser's tab, with all that it has asked for and complained of.
type tab struct {
	*rod.Page
	t *testing.T

	mu                   sync.Mutex
	requests, complaints []string
}

func openTab(t *testing.T) *tab {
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
	b := &tab{t: t, Page: rod.New().Context(ctx).ControlURL(address).MustConnect().WithPanic(func(err any) { t.Fatalf("%v\n%s", err, debug.Stack()) }).MustPage()}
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

// follow does something that leads to another view, and waits for it.
func (b *tab) follow(act func()) {
	loaded := b.WaitNavigation(proto.PageLifecycleEventNameLoad)
	act()
	loaded()
}

func (b *tab) open(url string)       { b.follow(func() { b.MustNavigate(url) }) }
func (b *tab) click(selector string) { b.follow(func() { b.MustElement(selector).MustClick() }) }

func (b *tab) search(text string) {
	b.follow(func() { b.MustElement("[type=search]").MustSelectAllText().MustInput(text).MustType(input.Enter) })
}

func (b *tab) expect(selector, want string) {
	b.t.Helper()
	if got := b.MustElement(selector).MustText(); !strings.Contains(got, want) {
		b.t.Errorf("%s shows %q, want %q", selector, got, want)
	}
}

func (b *tab) holds(what, condition string) {
	b.t.Helper()
	if !b.MustEval("() => " + condition).Bool() {
		b.t.Errorf("%s: not true that %s", b.MustInfo().URL, what)
	}
}

func TestInABrowser(t *testing.T) {
	const hostile = `"></title><marquee><script>window.ran = true</script>`
	b := openTab(t)
	n := newNetwork(120, func(n *network, cfg *Config) {
		n.destinations = []string{"<marquee>:443"}
		cfg.Network, cfg.Names, cfg.Live = hostile, map[keys.ID]string{n.relays[119].ID: hostile}, someMoments
		cfg.Explain = func(keys.ID) directory.Standing { return directory.Standing{HeldBy: hostile} }
	})
	for epoch := range 20 {
		n.publish(epoch % 8)
	}
	server := httptest.NewServer(n.mux)
	defer server.Close()
	sound := func() {
		t.Helper()
		b.holds("text stays text", `!window.ran && !document.querySelector("marquee, script")`)
		b.holds("the style applies", `getComputedStyle(document.querySelector("header")).display == "flex"`)
		b.holds("lines are drawn", `[...document.querySelectorAll("figure g > path")].every(p => p.getAttribute("d") && p.getBoundingClientRect().x > 0)`)
		for _, width := range []int{360, 1280} {
			b.MustSetViewport(width, 800, 1, false)
			b.holds("it fits the window", `document.documentElement.scrollWidth <= window.innerWidth`)
		}
	}

	b.open(server.URL + "/?still")
	sound()
	b.holds("there are five charts", `document.querySelectorAll("figure").length == 5`)
	b.expect(".network", hostile)
	b.expect("#destinations", "<marquee>:443")
	b.expect("#signatures", "3 of 4")
	b.expect("#wait", "420 ms")

	b.click("#relays a")
	sound()
	b.expect("h1", hostile)
	b.expect("#standing", hostile)
	b.expect("#capacity", "120 Mbit/s")

	b.search("198.18.0.")
	b.click("[rel=next]")
	sound()
	b.expect("#matches", "51–100 of 120")
	b.MustElement("[name=side]").MustSelect("entry")
	b.click(".filters button")
	b.expect("#matches", "1–40 of 40")

	b.search(n.relays[6].ID.String())
	b.expect("#capacity", "7 Mbit/s")
	b.search("no" + hostile)
	sound()
	b.expect("#nothing", hostile)

	b.open(server.URL)
	b.follow(func() { n.publish() }) // it reloads by itself
	testkit.Eventually(t, "the new epoch", func() bool {
		epoch, err := b.Eval(`() => document.querySelector("#epoch").textContent`)
		return err == nil && epoch.Value.Str() == "21"
	})

	b.open(server.URL + "/relays")
	b.mu.Lock()
	for _, url := range b.requests {
		if !strings.HasPrefix(url, server.URL+"/") && !strings.HasPrefix(url, "data:") {
			t.Errorf("the browser asked for %s", url)
		}
	}
	if len(b.requests) == 0 || len(b.complaints) > 0 {
		t.Errorf("after %d requests the browser complains: %q", len(b.requests), b.complaints)
	}
	b.mu.Unlock()

	b.holds("the policy stops a script", `(document.body.append(Object.assign(document.createElement("script"), {text: "window.ran = true"})), !window.ran)`)
}
