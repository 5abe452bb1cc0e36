package page

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-rod/rod/lib/input"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/browser"
)

func TestInABrowser(t *testing.T) {
	t.Parallel()
	const hostile = `"></title><marquee><script>window.ran = true</script>`
	b := browser.New(t)
	n := newNetwork(120, func(n *network, cfg *Config) {
		n.destinations = []string{"<marquee>:443"}
		n.relays[7].EndWeight = n.relays[7].CapacityKbit // and half as much again as a middle
		cfg.Network, cfg.Names, cfg.Live = hostile, map[keys.ID]string{n.relays[119].ID: hostile}, someMoments
		cfg.Explain = func(keys.ID) directory.Standing {
			return directory.Standing{Answered: 1, HeldBy: hostile, Faults: []string{hostile}}
		}
	})
	for epoch := range 20 {
		n.publish(epoch % 8)
	}
	var refusals atomic.Int64 // that are still to come
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusals.Add(-1) >= 0 {
			http.Error(w, "too many", http.StatusTooManyRequests)
		} else {
			n.mux.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	sound := func() {
		t.Helper()
		b.Holds("text stays text", `!window.ran && !document.querySelector("marquee, main script") && document.scripts.length <= 1`)
		b.Holds("the style applies", `getComputedStyle(document.querySelector("header")).display == "flex"`)
		b.Holds("lines are drawn", `[...document.querySelectorAll("figure g > path")].every(p => p.getAttribute("d") && p.getBoundingClientRect().x > 0)`)
		for _, width := range []int{360, 1280} {
			b.MustSetViewport(width, 800, 1, false)
			b.Holds("it fits the window", `document.documentElement.scrollWidth <= window.innerWidth`)
		}
	}

	b.Open(server.URL + "/?still")
	sound()
	b.Holds("there are five charts", `document.querySelectorAll("figure").length == 5`)
	b.Expect(".network", hostile)
	b.Expect("#destinations", "<marquee>:443")
	b.Expect("#signatures", "3 of 4")
	b.Expect("#wait", "420 ms")

	b.Click("#relays a")
	sound()
	b.Expect("h1", hostile)
	b.Expect("#standing", hostile)
	b.Expect("#capacity", "120 Mbit/s")

	b.Search("198.18.0.")
	b.Click("[rel=next]")
	sound()
	b.Expect("#matches", "51–100 of 120")
	b.MustElement("[name=side]").MustSelect("entry")
	b.Click(".filters button")
	b.Expect("#matches", "1–40 of 40")

	b.Search(n.relays[6].ID.String())
	b.Expect("#capacity", "7 Mbit/s")
	b.Holds("its weights need no excuse", `!document.querySelector("#overweight")`)
	b.Search(n.relays[7].ID.String())
	b.Expect("#overweight", "more than its capacity. Clients change entries slowly")
	b.Search("no" + hostile)
	sound()
	b.Expect("#nothing", hostile)

	requests, complaints := b.Heard()
	for _, url := range requests {
		if !strings.HasPrefix(url, server.URL+"/") && !strings.HasPrefix(url, "data:") {
			t.Errorf("the browser asked for %s", url)
		}
	}
	if len(requests) == 0 || len(complaints) > 0 {
		t.Errorf("after %d requests the browser complains: %q", len(requests), complaints)
	}

	// The overview keeps itself current through a refusal, and leaves alone what the visitor is doing.
	b.MustSetViewport(200, 800, 1, false)
	b.Open(server.URL)
	b.MustElement("#concentration summary").MustClick()
	b.MustElement("[type=search]").MustInput("half a k")
	b.MustEval(`() => document.querySelector("#relays").parentNode.scrollLeft = 20`)
	refusals.Store(1)
	n.publish()
	testkit.Eventually(t, "the new epoch", func() bool { return b.Shows("#epoch", "21") })
	b.Holds("the search is kept", `document.activeElement.value == "half a k"`)
	b.Holds("the fold and the scroll are kept", `document.querySelector("#concentration").open && document.querySelector("#relays").parentNode.scrollLeft == 20`)
	b.Holds("text stays text", `!window.ran && !document.querySelector("marquee")`)

	b.Holds("the policy stops a script", `(document.body.append(Object.assign(document.createElement("script"), {text: "window.ran = true"})), !window.ran)`)
}

func TestAViewThatCannotBeRefreshedSaysSo(t *testing.T) {
	t.Parallel()
	b, n := browser.New(t), newNetwork(12, nil)
	n.publish()
	var fault atomic.Value
	fault.Store("")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch fault.Load() {
		case "dies":
			panic(http.ErrAbortHandler)
		case "refuses":
			http.Error(w, "catching up", http.StatusServiceUnavailable)
		case "hangs":
			<-r.Context().Done()
		default:
			n.mux.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	defer server.CloseClientConnections()
	const warns = `document.querySelector("#stale").checkVisibility() && document.title.startsWith("Out of date")`
	for how, target := range map[string]string{"dies": "/", "refuses": "/relays", "hangs": "/relay/" + n.relays[0].ID.String()} {
		b.Open(server.URL + target)
		b.Holds("a fresh view has no warning", `!document.querySelector("#stale").checkVisibility()`)
		read := n.Now().UTC().Format("2006-01-02 15:04:05")
		fault.Store(how)
		b.Revisit("a warning when the server "+how, warns)
		b.Expect("#stale", "last read at "+read)
		b.Holds("nothing is still green", `getComputedStyle(document.querySelector("main").lastElementChild).filter == "grayscale(1)"`)
		n.publish()
		fault.Store("")
		b.Revisit("the warning to go", `!document.querySelector("#stale").checkVisibility() && !document.title.startsWith("Out")`)
		b.Expect("#read", n.Now().UTC().Format("2006-01-02 15:04:05"))
	}
	b.Click("#toggle")
	b.Holds("it is paused", `document.scripts.length == 0`)
}

func TestTheKeyboardStaysOnItsRelayWhileOthersComeAndGo(t *testing.T) {
	t.Parallel()
	b, n := browser.New(t), newNetwork(9, nil)
	n.publish()
	server := httptest.NewServer(n.mux)
	defer server.Close()
	change := func(change func()) {
		change()
		n.publish()
		b.Revisit("the next epoch", fmt.Sprintf(`document.querySelector("#epoch").innerText == "%d"`, n.Current().Epoch))
		var want []string
		for _, r := range n.page.snapshot().ranked {
			want = append(want, "/relay/"+r.Key)
		}
		b.Holds("the rows are in order", `[...document.querySelectorAll("#relays a")].map(a => a.pathname).join() == "`+strings.Join(want, ",")+`"`)
	}
	chosen := "/relay/" + n.relays[4].ID.String()
	focus := func() {
		b.Open(server.URL)
		b.MustElement(`#relays a[href="` + chosen + `"]`).MustFocus()
	}
	focus()
	change(func() { n.relays = n.relays[:8] })
	change(func() { n.relays[4].EndWeight = 20_000 })
	change(func() { n.relays[4].EndWeight, n.relays[4].MiddleWeight = 100, 100 })
	b.Follow(func() { b.Keyboard.MustType(input.Enter) })
	b.Holds("Enter opens the chosen relay", `location.pathname == "`+chosen+`"`)

	focus()
	change(func() { n.relays = slices.Delete(n.relays, 4, 5) })
	b.Holds("no other relay inherits the focus", `document.activeElement == document.body`)
}

func TestNamesTellHostsApartOnAPhone(t *testing.T) {
	t.Parallel()
	b := browser.New(t)
	n := newNetwork(12, func(n *network, cfg *Config) {
		cfg.Names = map[keys.ID]string{{7}: "relay-never"}
		for i, a := range n.authorities {
			cfg.Names[a.ID] = fmt.Sprint("authority-", i)
		}
		for i, r := range n.relays {
			cfg.Names[r.ID] = fmt.Sprint("relay-00", i)
		}
		n.relays[10].CapacityKbit, n.relays[10].EndWeight = 117_630, 107_440
		cfg.Agreement = func() Agreement { return Agreement{Absent: []keys.ID{n.authorities[3].ID}} }
		cfg.Silent = func() []keys.ID { return []keys.ID{n.relays[11].ID} }
	})
	n.publish(3)
	server := httptest.NewServer(n.mux)
	defer server.Close()
	b.MustSetViewport(345, 640, 1, false)
	b.Open(server.URL)
	b.Holds("no name or number is cut off", `[document.documentElement, ...document.querySelectorAll(".card, td a")].every(e => e.scrollWidth <= e.clientWidth)`)
	b.Expect("#council", "authority-3")
	b.Expect("#signers tbody tr:last-child", "authority-3")
	b.MustElement("#concentration summary").MustClick()
	b.Expect("#concentration", "Relay relay-0011 holds 40.0% of the "+consensus.Exit.String())
	b.Holds("the search box offers names", `document.querySelector("[type=search]").placeholder.includes("name")`)
	b.Search("Relay-N")
	b.Expect("#newcomers", "relay-never")
	b.Search("authority")
	b.Holds("no authority passes for a relay", `!document.querySelector("#newcomers")`)
}
