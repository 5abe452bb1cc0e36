package desk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/message"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// flood has many sources send one tip each, straight to the inbox.
func (n *newsroom) flood(sources int, text string) {
	address, replyKey := testkit.Must(message.ParseAddress(n.inbox.Key()+"@"+n.place)), seal.NewReplyKey([32]byte{1})
	route := message.Route{
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.place)
			if err == nil {
				err = conn.(*net.TCPConn).SetLinger(0) // or the closed ones would use up the ports
			}
			return conn, err
		},
		Listed: func(context.Context) ([][]byte, time.Time, error) { return nil, time.Now(), nil },
	}
	var senders errgroup.Group
	senders.SetLimit(32)
	for i := range sources {
		senders.Go(func() error {
			var tip bytes.Buffer
			state := message.NewState(address, time.Now())
			sealer := seal.Source{Secret: state.Secret, ReplyKey: replyKey, Reporters: cards[:2]}
			testkit.Must(0, sealer.Seal(&tip, seal.Label{}, strings.NewReader(fmt.Sprint(text, " ", i))))
			stream := message.OpenAt(n.ctx, state, route)
			defer stream.Close()
			testkit.Must(stream.Send(n.ctx, tip.Bytes()))
			return stream.Flush(n.ctx)
		})
	}
	testkit.Must(0, senders.Wait())
}

func TestListingAsksOnlyForWhatIsNew(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.flood(300, "junk")
	a := n.seat(alice, true)
	listWithin := func(sources int, calls int64) []reporter.Listed {
		t.Helper()
		a.reopen()
		before := n.calls.Load()
		listed := a.list()
		if made := n.calls.Load() - before; len(listed) != sources || made > calls {
			t.Fatalf("%d calls listed %d sources, want %d in %d", made, len(listed), sources, calls)
		}
		return listed
	}
	listWithin(300, 50)
	listWithin(300, 1)
	s := n.newSource().send("", "the board knew")
	if first := listWithin(301, 4)[0]; first.Preview != "the board knew" || first.Unread() != 1 {
		t.Errorf("the list starts with %+v", first.Source)
	}
	a.SetSeen(s.id, a.Thread(s.id).History(n.ctx))
	s.send("", "in March").send("bob", "not for alice")
	if first := listWithin(301, 4)[0]; first.Preview != "in March" || first.Unread() != 1 || !first.Matches([]string{"board", "march"}) {
		t.Errorf("the list starts with %+v", first.Source)
	}
	testkit.Must(0, n.inbox.DeleteStream(n.ctx, s.id))
	listWithin(300, 4)

	testkit.Must(0, a.Save())
	testkit.Must(0, os.Truncate(filepath.Join(a.dir, "index.age"), 5000))
	listWithin(300, 50)
}

func TestTwoProgramsKeepEachOthersReadMarks(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	first, one, two := n.seat(alice, false), n.newSource().send("", "one"), n.newSource().send("", "two")
	second := *first
	second.reopen()
	for desk, s := range map[*seat]*source{first: one, &second: two} {
		desk.list()
		desk.SetSeen(s.id, desk.Thread(s.id).History(n.ctx))
	}
	testkit.Must(0, errors.Join(first.Save(), second.Save(), first.Save()))
	later := *first
	later.reopen()
	for i, desk := range []*seat{first, &second, &later} {
		if listed := desk.list(); listed[0].Unread()+listed[1].Unread() > 0 {
			t.Errorf("program %d has lost a mark", i+1)
		}
	}
}

func TestAPageDropsTheDeletedWordsThatACommandWritesBack(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	page, s, private := n.seat(alice, true), n.newSource().send("", "I am the clerk"), n.newSource()
	page.list()
	command := *page
	command.reopen()
	testkit.Must(0, page.Delete(n.ctx, s.id, page.list()[0].Mark, false))
	private.send("alice", "another")
	page.list()
	testkit.Must(0, page.Save())
	command.Thread(private.id).History(n.ctx)
	testkit.Must(0, errors.Join(command.Save(), page.Save()))
	if words := testkit.Must(reporter.OpenDesk(page.dir, page.Remote, alice)).Source(s.id).Words; words != "" {
		t.Errorf("the index keeps %q", words)
	}
}

func TestAnIndexFollowsARestoreThatLeavesTheSumsAsTheyWere(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, first, second := n.seat(alice, false), n.seat(bob, false), n.newSource().send("", "first"), n.newSource().send("", "second")
	backup := t.TempDir()
	testkit.Must(0, errors.Join(n.inbox.Close(), os.CopyFS(backup, os.DirFS(n.dir))))
	n.startInbox()
	testkit.Must(0, b.Assign(n.ctx, first.id, 0, "bob"))
	a.list()
	testkit.Must(0, errors.Join(a.Save(), n.inbox.Close()))

	n.dir = backup
	for _, key := range testkit.Must(filepath.Glob(filepath.Join(backup, "*.key"))) {
		testkit.Must(0, os.Chmod(key, 0o600))
	}
	n.startInbox()
	a.Remote, b = n.seat(alice, false).Remote, n.seat(bob, false)
	testkit.Must(0, b.Assign(n.ctx, second.id, 0, "bob"))
	a.reopen()
	for _, listed := range a.list() {
		if (listed.Owner == "bob") != (listed.Stream.ID == second.id) {
			t.Errorf("%q has the %s source", listed.Owner, listed.Preview)
		}
	}
}

// BenchmarkListing times all that `reporter list` does with 40,000 sealed streams, 40 ms from the inbox.
func BenchmarkListing(b *testing.B) {
	n := newNewsroom(b)
	for range 8 {
		n.flood(5000, strings.Repeat("the board knew ", 10))
		testkit.Must(0, n.inbox.Close()) // or it would soon ask for proofs of work
		n.startInbox()
	}
	a := n.seat(alice, true)
	n.roundTrip = 40 * time.Millisecond
	list := func(b *testing.B) {
		a.Desk = testkit.Must(reporter.OpenDesk(a.dir, a.Remote, alice))
		if len(a.list()) < 40_000 || a.Save() != nil {
			b.Fatal("the list is short")
		}
	}
	list(b)
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			testkit.Must(0, os.Remove(filepath.Join(a.dir, "index.age")))
			list(b)
		}
	})
	for _, fresh := range []int{0, 10, 1000} {
		b.Run(fmt.Sprint(fresh, "-new"), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				n.flood(fresh, "new")
				b.StartTimer()
				list(b)
			}
		})
	}
}
