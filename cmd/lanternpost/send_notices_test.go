package main

import (
	"io"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAFailedSendDeliversOnceThoughAReplyWasReadMeanwhile(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.run("is saved", "inbox", "reply", r.stream, "thanks")
	r.write("spoilt", make([]byte, 20<<20)) // more than is read ahead
	send := []string{"send", "--key", "k", "yes", "--file", "big", "--file", "spoilt"}
	if said := r.across(r.command(send...), func() {
		r.stall.Store(true) // so that it cannot end before the reply
		r.run("thanks", "replies")
		r.write("spoilt", []byte("changed"))
		r.stall.Store(false)
		r.restart(func() {})
	}); !strings.Contains(said, "nothing will arrive twice") {
		t.Errorf("it said: %s", said)
	}
	r.run("Saved: spoilt", send...)
	r.expectHeld("one yes big spoilt")
}

func TestARepeatedReplyIsNotSaidToWaitOnceItIsReceived(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	reply := []string{"inbox", "reply", r.stream, "--key", "k", "thanks"}
	r.run("waits for the source", reply...)
	r.run("thanks", "replies")
	r.run("^Reply 1 is saved, and has reached the source", reply...)
}

func TestTheSameWordsAnswerAReplyWhosePrintingWasHeldUp(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	long := r.command("inbox", "reply", r.stream)
	long.Stdin = strings.NewReader(strings.Repeat("long\n", 300_000)) // more than a pipe holds
	r.check(long.Run())
	replies, send := r.command("replies"), []string{"send", "yes", "--file", "big"}
	pager := testkit.Must(replies.StdoutPipe())
	r.check(replies.Start())
	testkit.Must(pager.Read(make([]byte, 1)))
	r.startStalled(send...)()
	testkit.Must(io.Copy(io.Discard, pager))
	r.check(replies.Wait())
	r.run("Saved: big", send...)
	if held := r.run(".*", "inbox", "read", r.stream)[0]; strings.Count(held, "| yes") != 2 {
		t.Error("the answer did not arrive")
	}
}

func TestANewCommandDeliversOnceWhatAKilledOneNeverReached(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.write("a", []byte("a"))
	r.write("b", nil)
	killed := r.command("send", "--file", "big", "--file", "a", "--file", "b")
	r.across(killed, func() { r.check(killed.Process.Kill()) })
	r.run("Saved: a.*Saved: b", "send", "--file", "a", "--file", "b")
	r.expectHeld("one a b")
}
