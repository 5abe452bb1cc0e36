package desk

import (
	"errors"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/input"

	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/browser"
)

// visitWide opens a reporter's page with both panes, once it lists all that the inbox has.
func (s *seat) visitWide(t *testing.T) (*Server, *browser.Tab) {
	s.list()
	server, _ := s.serve()
	tab := visit(t, server)
	tab.MustSetViewport(1200, 800, 1, false)
	tab.Sees("Select all")
	return server, tab
}

func TestATipBelowTheWindowIsAnnouncedAndStaysUnread(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", strings.Repeat("junk\n", 60))
	server, tab := a.visitWide(t)
	tab.Press(s.name)
	await(t, tab, `document.title == "Local page"`)
	tab.Keyboard.MustType(input.Escape)
	s.send("", "", "minutes.txt")
	server.lookAgain()
	tab.Sees("There is something new from " + s.name)
	tab.Sees("Go to 1 unread")
	tab.Press("delete")
	tab.Sees(s.name + ": 2 tips, with 1 file among them; 1 unread")
	tab.Look("delete")

	s.send("", "one more, while she thinks")
	tab.Press("yes")
	tab.Sees("Deleted 0 sources.")
	s.expectTips(3)
	tab.Sees("Go to 2 unread")
	if unread := a.list()[0].Unread(); unread != 2 {
		t.Errorf("%d are unread", unread)
	}
	tab.Press("further")
	await(t, tab, `document.title == "Local page"`)
}

func TestASourceThatLeavesTheListLeavesTheSelection(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b := n.seat(alice, true), n.seat(bob, false)
	junk, taken, opened := n.newSource().send("", "lottery"), n.newSource().send("", "lottery"), n.newSource().send("", "lottery")
	server, tab := a.visitWide(t)
	tab.MustElement("#show").MustSelect("Not taken")
	tab.MustElement("#all").MustClick()
	tab.Sees("3 selected")
	testkit.Must(0, errors.Join(b.Assign(n.ctx, taken.id, 0, "bob"), b.WriteNote(n.ctx, taken.id, "1", "This one is real")))
	server.lookAgain()
	tab.Sees("2 selected")

	tab.MustElement("#show").MustSelect("Unread")
	tab.Sees("Select all 3")
	tab.MustElement("#all").MustClick()
	tab.Press("delete-many")
	tab.Sees("1 source is taken.\n\n" + taken.name + ": 1 tip; 2 unread; taken by bob")
	tab.Press("no")
	tab.MustElement(`[aria-label="Select ` + taken.name + `"]`).MustClick()
	tab.Press(opened.name)
	tab.Sees("1 selected")
	tab.Press("delete-many")
	tab.Sees("Delete " + junk.name + "?")
	tab.Press("yes")
	tab.Sees("Deleted 1 source.")
	junk.expectTips(0)
	taken.expectTips(1)
	opened.expectTips(1)
}

func TestDeletingManyCountsWhatTheRowsDoNotShow(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, genuine, junk := n.seat(alice, true), n.newSource().send("", "The board knew.", "minutes.txt").send("", "test"), n.newSource().send("", "test")
	_, tab := a.visitWide(t)
	tab.Write("search", "test")
	tab.Sees("Select all 2")
	tab.MustElement("#all").MustClick()
	tab.Press("delete-many")
	tab.Sees("This deletes 4 tips, with 1 file among them")
	tab.Sees("You have not read all of 2 sources.\n\n" + genuine.name + ": 3 tips, with 1 file among them; 3 unread\n" + junk.name + ": 1 tip; 1 unread")
	tab.Press("no")

	tab.Press("ban-many")
	tab.Sees("Ban 2 sources?")
	genuine.send("", "more")
	tab.Press("yes")
	tab.Sees("Banned 1 source.\n" + genuine.name + ": something has come")

	choose(tab, genuine)
	tab.Press("ban")
	tab.Sees("Ban " + genuine.name + "?")
	genuine.send("", "and more")
	tab.Press("yes")
	tab.Sees("Lift the ban")
}

func TestThePageSaysWhatADeletionLeaves(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "junk")
	testkit.Must(0, a.Thread(s.id).Reply(n.ctx, "1", []byte("stop")))
	_, tab := a.visitWide(t)
	for _, outcome := range []string{"Deleted 1 source. 1 reply stays until fetched or withdrawn.", "Deleted 0 sources.\n" + s.name + ": it has no tip left"} {
		tab.Press(s.name)
		tab.Sees("Waiting for the source")
		tab.Press("delete")
		tab.Press("yes")
		tab.Sees(outcome)
		tab.Sees("No tip is left")
	}
	tab.Press("delete")
	tab.Holds("it offers no ban", `document.querySelector("#confirm").open && !document.querySelector("#also").checkVisibility()`)
}
