package page

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/proto"

	"lanternpost/internal/testkit"
)

func TestASourceReturnsByKeyboardAndTheBrowserKeepsNoWords(t *testing.T) {
	t.Parallel()
	v, n, downloads := newVisitor(t), newNewsroom(t, alice), t.TempDir()
	fingerprint, invitation := n.cfg.Conversation.Invitation.Fingerprint(), filepath.Join(t.TempDir(), "invitation.txt")
	testkit.Must(0, os.WriteFile(invitation, []byte("\ufeff"+strings.ReplaceAll(n.invitation, "\n", "\r\n")), 0o600))
	n.cfg.Conversation.Invitation = nil
	n.restart()
	v.visit(n, "Paste the invitation")
	v.Press("Continue")
	v.Sees("holds no invitation")
	v.Look("invitation")
	v.MustReload()
	v.Sees("Paste the invitation")
	v.Write("invitation", n.invitation)
	v.Press("Continue")
	v.Sees(fingerprint)
	v.Press("Get a codename")
	v.Sees("Your codename")
	v.Look("drawn")
	words := strings.Fields(v.MustElement("#seven").MustText())
	v.Press("I have learnt them")
	v.Holds("the words are gone", `!document.getElementById("seven").textContent`)
	recite := func(words []string, outcome string) {
		t.Helper()
		v.TabTo("words")
		v.MustElement("#words").MustSelectAllText()
		v.MustInsertText(strings.Join(words, " "))
		v.Keyboard.MustType(input.Enter)
		v.Sees(outcome)
	}
	wrong := slices.Concat(words[:6], []string{map[bool]string{true: "abacus", false: "zoom"}[words[6] == "zoom"]})
	recite(wrong, "not the words that were drawn")
	recite(words, "Your message")
	v.Write("text", "The board knew.")
	v.Press("send")
	v.Sees("Saved.")
	thread := n.threadOf(alice)
	testkit.Must(0, errors.Join(thread.Reply(t.Context(), "1", []byte("Who <b>else</b>?")), thread.ReplyFile(t.Context(), "2", "form.html", strings.NewReader("<p>when?"))))
	v.Sees("Who <b>else</b>?")
	testkit.Must(0, n.inbox.Close())
	v.Write("text", "Cut short.")
	v.Press("send")
	v.Sees("It is not saved yet")
	n.restart()
	v.Sees("It is not kept.")
	n.startInbox(n.dir)

	v.visit(n, "Paste the invitation")
	choose := v.MustHandleFileDialog()
	v.Press("browse")
	choose(invitation)
	v.Sees(fingerprint)
	v.Write("chosen", strings.Join(words, " "))
	v.Keyboard.MustType(input.Enter)
	v.Sees("If these words are your codename")
	v.Press("I have a codename")
	recite(slices.Concat(words[:6], []string{"latnern"}), "It may be lantern")
	recite(wrong, "no conversation under these words")
	v.Look("wrong")
	recite(words, "had saved 1 message and 0 files")
	v.Sees("Who <b>else</b>?")
	v.Sees("Save this file")
	v.Look("returned")
	testkit.Must(0, proto.BrowserSetDownloadBehavior{Behavior: "allow", DownloadPath: downloads}.Call(v.Browser()))
	v.Press("Save this file")
	v.Sees("form.html")
	testkit.Eventually(t, "the browser has saved the file", func() bool {
		content, _ := os.ReadFile(filepath.Join(downloads, "form.html"))
		return string(content) == "<p>when?"
	})
	v.Write("text", "The auditor.")
	v.Press("send")
	v.Sees("Saved.")
	n.expectTips(alice, "The board knew.", "The auditor.")
	v.Holds("no field is filled, checked or remembered", `[...document.querySelectorAll("input, textarea")].every(e => !e.value && !e.spellcheck && e.autocomplete == "off")`)
	v.Press("Leave")
	v.Look("leave")
	v.Press("Stop and leave")
	v.Sees("You have left")
	n.expectEmptyHome()

	n.restart()
	v.visit(n, "Paste the invitation")
	v.Write("invitation", n.invitation)
	v.Press("Continue")
	v.Sees(fingerprint)
	v.Press("I have a codename")
	v.Write("words", strings.Join(words, " "))
	profile := v.Quit() // with the words still in their field
	for _, secret := range []string{strings.Join(words[:3], " "), strings.Join(words[:3], `","`), "LANTERNPOST INVITATION", "board knew", "Who <b>"} {
		if found := filesWith(profile, secret); found != nil {
			t.Errorf("%q is in %q", secret, found)
		}
	}
}

func TestEachFileThatACodenameAsksForIsSaved(t *testing.T) {
	t.Parallel()
	v, n, downloads := newVisitor(t), newNewsroom(t, alice), t.TempDir()
	n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("a tip"))
	thread, names := n.threadOf(alice), []string{"a.txt", "b.txt", "c.txt"}
	for _, name := range names {
		testkit.Must(0, thread.ReplyFile(t.Context(), name, name, strings.NewReader("in "+name)))
	}
	n.await("the files are offered", func(v view) bool { return v.reply(len(names)) != nil })
	testkit.Must(0, proto.BrowserSetDownloadBehavior{Behavior: "allow", DownloadPath: downloads}.Call(v.Browser()))
	v.visit(n, "Save this file")
	testkit.Must(0, n.inbox.Close()) // so that the first is still under way
	save := func(place int) {
		v.MustEval(`place => document.querySelectorAll(".reply button")[place].click()`, place)
	}
	save(0)
	v.Sees("Waiting for the newsroom’s inbox")
	save(2)
	v.Holds("only the chosen files are on their way", `String([...document.querySelectorAll(".reply .meter")].map(meter => meter.hidden)) == "false,true,false"`)
	n.startInbox(n.dir)
	for _, name := range []string{"a.txt", "c.txt"} {
		testkit.Eventually(t, "the browser has saved "+name, func() bool {
			content, _ := os.ReadFile(filepath.Join(downloads, name))
			return string(content) == "in "+name
		})
	}
}
