package desk

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

func (s *seat) search(words string) listing {
	request := httptest.NewRequest(http.MethodGet, "/?limit=9&search="+url.QueryEscape(words), nil)
	return testkit.Must((&Server{desk: s.Desk}).getSources(nil, request)).(listing)
}

func TestASearchFindsOldTextsAndOtherSpellings(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, false), n.newSource().send("", "The account is at Northgate.", "Mu\u0308ller.pdf").send("", "ΛΟΓΑΡΙΑΣΜΟΣ IRMAK Straße")
	for i := range 17 {
		s.send("", fmt.Sprint("mail", i, strings.Repeat(" some words of a long mail", 600)))
	}
	a.list()
	for _, words := range []string{"northgate", "mail16", "müller", "MULLER", "λογαριασμός", "ırmak", "strasse", s.name, s.ID()[:4], strings.Fields(s.name)[1]} {
		if a.search(words).Matching != 1 {
			t.Errorf("%q is not found", words)
		}
	}
	if part := s.name[1:]; a.search(part).Matching > 0 {
		t.Errorf("%q finds the name %s", part, s.name)
	}
}

func TestASearchSaysWhenASourceHasTooManyWords(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, false), n.newSource().send("", "Northgate")
	for i := range 17 {
		s.send("", fmt.Sprint(i, strings.Repeat("x", 16_000)))
	}
	a.list()
	if first, last := a.search("northgate"), a.search("16x"); first.Matching != 1 || last.Wordy != 1 {
		t.Errorf("the first tip gives %+v, and the last %+v", first, last)
	}
}

func TestASearchSaysWhenATextIsLongerThanItCovers(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.seat(alice, false)
	n.newSource().send("", "short")
	s := n.newSource().send("", strings.Repeat("again ", 3000)+"Northgate")
	for range 2 {
		if a.list(); a.search("northgate").Wordy != 1 {
			t.Errorf("it gives %+v", a.search("northgate"))
		}
		s.send("", "more")
	}
}

func TestASourcesNameHas64BitsOfItsID(t *testing.T) {
	for i := range 8 {
		var other inbox.StreamID
		if other[i] = 0x80; reporter.NameOf(other) == reporter.NameOf(inbox.StreamID{}) {
			t.Errorf("byte %d does not change it", i)
		}
	}
}
