package main

import (
	"strings"
	"testing"
)

func TestTheSameWordsAnswerAReplyThatWasShownAfterALongDownload(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.run("is saved", "inbox", "reply", r.stream, "--file", "big")
	replies, send := r.command("replies", "--into", "got"), []string{"send", "yes", "--file", "big"}
	if said := r.across(replies, func() {
		r.startStalled(send...)()
		r.restart(func() {})
	}); !replies.ProcessState.Success() {
		t.Fatal(said)
	}
	r.run("Saved", "send", "another command comes first")
	r.run("Saved: big", send...)
	if held := r.run(".*", "inbox", "read", r.stream)[0]; strings.Count(held, "| yes") != 2 {
		t.Error(held)
	}
}

func TestALossIsToldOnceThoughAnotherCommandHasMovedOn(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.backUp()
	r.run("Saved", "send", "two")
	_, rest := r.startWaiting("replies", "--wait")
	r.run("Saved", "send", "three", "--file", "big")
	r.restore()
	if told := rest(); !strings.Contains(told, "messages 2 to 3, and file 1") {
		t.Errorf("it printed %s", told)
	}
	r.run("^Saved", "send", "four")
}
