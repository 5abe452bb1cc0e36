package page

import (
	"errors"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestALetterThatAnAppHasSentIsCalledSaved(t *testing.T) {
	n := begun(t)
	app := n.command()
	testkit.Must(0, n.server.sending.suspend(func() error {
		testkit.Must(app.Queue(lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("tip")}))
		n.awaitStatuses(statusQueued)
		return app.Flush(testkit.Context(t))
	}))
	if v := n.await("it has left", func(v view) bool { return v.Entries[0].Status != statusQueued }); v.Entries[0].Status != statusSaved {
		t.Errorf("a saved letter is called %s", v.Entries[0].Status)
	}
}

func TestOnlyTheLettersOfAnAppThatAreGoneAreCalledLost(t *testing.T) {
	t.Parallel()
	n := begun(t)
	app := n.command()
	send := func(before ...string) {
		testkit.Must(0, n.server.sending.suspend(func() error {
			testkit.Must(app.Queue(lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("tip")}))
			n.awaitStatuses(append(before, statusQueued)...)
			return app.Flush(testkit.Context(t))
		}))
		n.awaitStatuses(append(before, statusSaved)...)
	}
	send()
	restore := n.backUp()
	send(statusSaved)
	restore()
	n.awaitStatuses(statusSaved, statusLost)
}

func TestASendIsRepeatedBesideAnUntendedPage(t *testing.T) {
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	var last uint64
	cfg, tip := n.cfg.Conversation, lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("tip")}
	cfg.OnLoss = func(*lanternpost.Loss) error { return nil }
	cfg.OnSaved = func(saved lanternpost.Saved) error { last = saved.Message; return nil }
	command := testkit.Must(n.client.OpenConversation(cfg))
	_ = command.Send(testkit.Context(t), tip, func() error { return errors.New("interrupted") })
	testkit.Must(0, n.threadOf(alice).Reply(t.Context(), "1", []byte("thanks")))
	n.await("the reply is listed", func(v view) bool { return v.reply(1) != nil })
	if testkit.Must(0, command.Send(testkit.Context(t), tip, nil)); last != 2 {
		t.Errorf("nobody has seen a reply, and the repeat is message %d", last)
	}
}
