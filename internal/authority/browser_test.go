package authority

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/browser"
)

func TestAVolunteersQuestionsInABrowser(t *testing.T) {
	n := newNetwork(t, 4)
	b := browser.New(t)
	n.charter.SharedSubnets = false
	for i, r := range n.relays {
		r.descriptor.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + i%7), 0, byte(1 + i)}), 8443)
	}
	firewalled, middle, leaver, dying := n.relays[0], n.relays[2], n.relays[5], n.relays[8]
	firewalled.ports = map[Port]error{{"tcp", firewalled.descriptor.Addr}: errors.New("closed")}
	for _, m := range n.members {
		check(t, n.charter.Save(m.seat.Dir))
	}
	n.start(n.members...)
	n.found()
	home := "http://" + n.members[0].seat.Address
	pageOf := func(r *testRelay) string { return home + "/relay/" + r.identity.ID().String() }
	awaits := func(url, selector, want string) {
		t.Helper()
		testkit.Eventually(t, selector+" to show "+want, func() bool {
			time.Sleep(500 * time.Millisecond) // the page rations its views
			b.Open(url)
			return b.Shows(selector, want)
		})
	}
	fitsAPhone := func() {
		t.Helper()
		b.Holds("no number is off to the right", `[document.documentElement, ...document.querySelectorAll(".card")].every(e => e.scrollWidth <= e.clientWidth)`)
	}
	b.MustSetViewport(360, 640, 1, false)

	b.Open(pageOf(dying))
	b.Expect("#weight", "of a full")
	dying.capacity.Store(0)
	leaver.descriptor.Leaving = true
	n.publish(leaver)
	b.Revisit("the open view to show the silence", `document.querySelector("h1").innerText.includes("listed, but not answering")`)
	b.Expect("#standing", "its silence")
	b.Open(home)
	b.Expect("#silent", "1 not answering")
	awaits(pageOf(firewalled), ".fault", "over TCP at 127.1.0.1:8443")
	fitsAPhone()
	awaits(pageOf(middle), "#facts", "because it offers to be neither")
	b.Click("#others a:last-of-type")
	b.Holds("it is another authority's page", `location.host == "`+n.members[3].seat.Address+`"`)

	n.until("the relay to leave", func(doc *consensus.Document) bool { return doc.Lookup(leaver.identity.ID()) == nil })
	key := leaver.identity.ID().String()
	awaits(home, "#gone", leaver.descriptor.Addr.String())
	fitsAPhone()
	b.Expect("#gone", "it is leaving")
	b.Expect("#positions", "Mbit/s")
	b.Holds("nothing routine comes before the figures", `document.querySelector(".tiles").getBoundingClientRect().bottom < innerHeight && !document.querySelector("#concentration").open`)
	for _, text := range []string{key[:8], "127.6.0.6"} {
		b.Search(text)
		b.Holds("the search finds it", `document.querySelector("#gone a").href.endsWith("`+key+`")`)
	}
	b.Click("#gone a")
	b.Expect("#absent", "last listed in epoch")
	b.Expect("#facts", "127.6.0.6:8443")
	b.Open(home + "/relays")
	fitsAPhone()
	b.Click("#left")
	b.Expect("#gone", "127.6.0.6:8443")

	newcomer := n.relays[testRelays]
	newcomer.capacity.Store(0)
	n.publish(newcomer)
	for _, text := range []string{newcomer.identity.ID().String()[:8], newcomer.descriptor.Addr.String()} {
		awaits(home+"/relays?q="+text, "#newcomers", "cannot reach it over UDP")
		fitsAPhone()
	}

	n.members[3].stop()
	awaits(home, "#council", "is not voting: "+n.members[3].seat.Address+". If one more fails")
	b.Expect("#signers", n.members[3].seat.Address)
	n.members[2].stop()
	awaits(home, "#late", "2 ballots of the 3 needed")
	b.Expect("#council", "2 of 4 authorities are not voting")
}
