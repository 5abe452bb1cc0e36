package main

import (
	"strings"
	"testing"
)

func TestTheAdviceAfterALossDeliversOnce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*restorable){
		"a stopped wait's text and file are not called delivered": func(r *restorable) { testLostAfterAWait(r, "") },
		"nor are they behind a later message":                     func(r *restorable) { testLostAfterAWait(r, "later ") },
		"an unfinished send's text is left to its repeat":         testLostFromAnUnfinishedSend,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newRestorable(t))
		})
	}
}

func testLostAfterAWait(r *restorable, later string) {
	r.backUp()
	r.write("a", []byte("a"))
	kill, _ := r.startWaiting("send", "--key", "k", "--wait", "two", "--file", "a")
	kill()
	r.restore()
	r.fails(`Send again message 2\.`, "replies")
	if later != "" {
		r.run("Saved", "send", strings.TrimSpace(later))
	}
	if said := r.run(".*Saved: a.*", "send", "--key", "k", "two", "--file", "a")[0]; strings.Contains(said, "not delivered") || strings.Contains(said, "once more") {
		r.Errorf("it said: %s", said)
	}
	r.expectHeld("one " + later + "two a")
	r.restore()
	r.fails(`Send again[^\n]*message[^\n]*\nSend again[^\n]*file`, "replies")
}

func testLostFromAnUnfinishedSend(r *restorable) {
	r.backUp()
	r.run("Saved", "send", "two")
	send := []string{"send", "--key", "k", "three", "--file", "big"}
	r.startStalled(send...)()
	r.restore()
	untold := r.read("conversation.toml")
	r.fails(`"messages":\[\[2,3\]\]`, "replies", "--json")
	r.write("conversation.toml", untold)
	r.fails(`messages 2 to 3.*did not finish.*run that one again instead`, send...)
	r.run("Saved", "send", "two")
	r.run("Saved", send...)
	r.expectHeld("one two three big")
}
