package desk

import (
	"testing"

	"github.com/go-rod/rod/lib/input"

	"lanternpost/internal/testkit/browser"
)

// openOnly opens the page of a reporter with one source, and that source.
func openOnly(t *testing.T, tip string) (*browser.Tab, *source) {
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", tip)
	server, _ := a.serve()
	tab := visit(t, server)
	tab.Sees(s.name)
	tab.Press(s.name)
	tab.Sees("Nobody has taken")
	return tab, s
}

func TestAWithdrawalLeavesALastingNote(t *testing.T) {
	t.Parallel()
	tab, s := openOnly(t, "a tip")
	tab.Write("text", "A mistake")
	tab.Press("send")
	tab.Sees("Waiting for the source")
	await(t, tab, `!document.querySelector("fieldset:disabled")`)
	tab.Press("Withdraw")
	tab.Press("yes")
	tab.Sees("The reply is deleted")
	tab.Follow(func() { tab.MustReload() })
	tab.Sees(s.name)
	tab.Press(s.name)
	tab.Sees("Withdrew a reply. The source had not confirmed it")
	s.expectReplies("")
}

func TestATextThatIsNotUTF8ShowsItsBytes(t *testing.T) {
	t.Parallel()
	tab, _ := openOnly(t, "M\xfcller zahlte 500\xa3")
	for _, place := range []string{"#thread", ".preview"} {
		tab.Holds(place+" has them", `document.querySelector("`+place+`").textContent.includes("M\\xfcller zahlte 500\\xa3")`)
	}
}

func TestTheBrowsersBackLeadsToTheList(t *testing.T) {
	t.Parallel()
	tab, s := openOnly(t, "a tip")
	for range 2 {
		tab.MustEval(`() => { setTimeout(() => history.back(), 0) }`)
		tab.Sees("Select all 1")
		tab.Press(s.name)
		tab.Sees("Nobody has taken")
	}
	tab.Holds("its history names no source", `JSON.stringify(history.state) + location.pathname + location.hash == '{"reading":true}/'`)
}

func TestBanAndDeleteAreNearAnyTick(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.seat(alice, true)
	n.flood(29, "junk")
	a.list()
	server, _ := a.serve()
	tab := visit(t, server)
	tab.Sees("Select all 29")
	tab.MustElement("#rows li:last-child input").MustFocus()
	tab.Keyboard.MustType(input.Space, input.Tab, input.Enter, input.Tab)
	tab.Holds("Delete has the focus", `document.activeElement.id == "delete-many"`)
}

func TestANoticeDoesNotCoverTheFieldInUse(t *testing.T) {
	t.Parallel()
	tab, _ := openOnly(t, "a tip")
	tab.Press("send")
	tab.Sees("Write something first")
	tab.MustEval(`() => { const field = document.getElementById("text"); field.focus(); field.scrollIntoView({block: "end"}) }`)
	await(t, tab, `(box => document.elementFromPoint(box.left + 20, box.bottom - 30)?.id == "text")(document.getElementById("text").getBoundingClientRect())`)
}
