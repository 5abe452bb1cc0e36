package conversation

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// oldInbox can give no prints.
type oldInbox struct{ SendLine }

func (oldInbox) Learn(context.Context) error                                       { return nil }
func (oldInbox) PrintsOf(context.Context, []message.Name) ([]message.Print, error) { return nil, nil }

func nameAtAnOldInbox(t *testing.T, file *File) message.Salt {
	tip := file.describe(file.Sealer(), "key", []byte("tip"), nil)
	testkit.Must(0, (&Courier{File: file}).settleNames(t.Context(), oldInbox{}, []*Sending{tip}, message.ItemMessage))
	return tip.textName
}

func mastheadOf(names ...string) (m seal.Masthead) {
	for _, name := range names {
		m.Reporters = append(m.Reporters, testkit.Must(seal.NewKey(name)).Card())
	}
	return m
}

func nameByReaders(file *File, readers seal.Cards) message.Salt {
	return file.State.Secret.SealedNameOf(file.digestOfKey("key"), fmt.Sprint(readers), []byte("tip"))
}

func TestEachVisitOfACodenameGivesAnOldInboxTheSameName(t *testing.T) {
	m := mastheadOf("alice", "bob")
	file := testkit.Must(ForCodename(crypt.NewSecret(), newState().Inbox, m, time.Now()))
	first := nameAtAnOldInbox(t, file)
	testkit.Must(0, file.Update(func(c *Conversation) { c.NoteEarlierNames(true) }))
	if later := nameAtAnOldInbox(t, file); first != later || first != nameByReaders(file, m.Reporters) {
		t.Errorf("%x became %x", first, later)
	}
}

// A part may be on its way under that name, where no list shows it.
func TestAFileOfAnEarlierReleaseKeepsToItsNames(t *testing.T) {
	m := mastheadOf("alice", "bob")
	file := testkit.Must(CreateFor(seal.Masthead{Reporters: m.Reporters[:1]}, filepath.Join(t.TempDir(), "c"), newState(), nil, 0))
	file.NoteEarlierNames(false)
	file.TakeReporters(m)
	if got := file.describe(file.Sealer(), "key", []byte("tip"), nil).textName; got != nameByReaders(file, m.Reporters[:1]) {
		t.Errorf("it has the name %x", got)
	}
}

func TestARepeatIsWarnedOfUnlessAReaderIsKnownFromTheStart(t *testing.T) {
	m := mastheadOf("alice", "bob")
	file := testkit.Must(CreateFor(seal.Masthead{Reporters: m.Reporters[:1]}, filepath.Join(t.TempDir(), "c"), newState(), nil, 0))
	warns := func(reporter string) bool {
		return file.describe(testkit.Must(file.SealerFor(reporter)), "key", []byte("tip"), nil).warningFor(&file.Conversation, message.ItemMessage, 1) != ""
	}
	file.TakeReporters(m)
	if warns("") || warns("alice") {
		t.Error("alice has always been there, and her letter has a warning")
	} else if !warns("bob") {
		t.Error("another copy may have sealed for an earlier key of bob's, and there is no warning")
	}
	file.TakeReporters(mastheadOf("carol"))
	upgraded := file.saveSealing()
	upgraded.Naming = nil
	if testkit.Must(0, file.loadSealing(upgraded)); !warns("") {
		t.Error("an earlier release has seen all its readers go, and there is no warning")
	}
}
