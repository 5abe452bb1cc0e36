package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/browser"
	"lanternpost/lanterntest"
)

func TestTheManualLeadsToAWorkingTipLine(t *testing.T) {
	o := &operator{newsroom: newsroom{T: t, dir: t.TempDir()}, page: manualPages(t)["docs/tip-line.md"], bin: t.TempDir()}
	o.check(os.Symlink(testkit.Must(os.Executable()), filepath.Join(o.bin, "lanternpost")))
	if words := len(strings.Fields(o.page)); words >= 900 {
		t.Errorf("the page has %d words", words)
	}
	steps := []string{"set -e; unset LANTERNPOST_NETWORK LANTERNPOST_INBOX", `trap 'set +e; kill $!; wait; lanternpost testnet down' EXIT`}
	freePorts := strings.NewReplacer("127.0.0.1:7400", testkit.ServerAddress(), "127.0.0.1:7401", testkit.ServerAddress(), "127.0.0.1:7403", testkit.ServerAddress())
	for _, block := range codeBlock.FindAllStringSubmatch(o.page, -1) {
		steps = append(steps, freePorts.Replace(block[1]))
	}
	// The system's browser is a script that says what it was to open, and for which process.
	tab, opened := browser.New(t), filepath.Join(o.dir, "opened")
	o.check(os.WriteFile(filepath.Join(o.bin, "xdg-open"), []byte("#!/bin/sh\necho $PPID $1 >opened\n"), 0o700))
	shell := o.shellCommand(append(steps, "trap - EXIT; wait; cat alice/files/*/*-minutes.txt", "! grep -r -e minutes -e March -e 'Who else' -e 'in accounts' -e 'Since when' tips alice/index.age")...)
	var printed bytes.Buffer
	shell.Env, shell.Stdout, shell.Stderr = append(shell.Env, "HOME="+t.TempDir()), &printed, &printed
	o.check(shell.Start())
	var failure error
	ended := make(chan struct{})
	go func() { failure = shell.Wait(); close(ended) }()
	var program int // whose page is open, or 0
	visit := func(words string) {
		t.Helper()
		var launcher string
		for n := 0; n < 2; {
			select {
			case <-ended:
				t.Fatalf("the steps ended with %v before the page opened:\n%s", failure, &printed)
			case <-time.After(50 * time.Millisecond):
				text, _ := os.ReadFile(opened) // until it is there
				n, _ = fmt.Sscan(string(text), &program, &launcher)
			}
		}
		o.check(os.Remove(opened))
		tab.MustNavigate("file://" + launcher)
		tab.Sees(words)
	}
	defer func() {
		if program != 0 { // the test has failed, and a kill makes the steps end too
			_ = syscall.Kill(program, syscall.SIGKILL)
		}
		<-ended
	}()
	visitAsSource := func(choice string) {
		t.Helper()
		visit("Paste the invitation")
		tab.Write("invitation", string(testkit.Must(os.ReadFile(filepath.Join(o.dir, "invitation.txt")))))
		tab.Press("Continue")
		tab.Sees(choice)
		tab.Press(choice)
	}
	leave := func() {
		t.Helper()
		tab.Press("Leave")
		tab.Press("Stop and leave")
		tab.Sees("You have left")
		program = 0
	}
	answer := func(text string) {
		t.Helper()
		tab.Write("text", text)
		tab.Press("Send to the source")
		tab.Sees("Waiting for the source")
	}

	visitAsSource("Get a codename")
	tab.Sees("Your codename")
	words := tab.MustElement("#seven").MustText()
	tab.Press("I have learnt them")
	tab.Write("words", words)
	tab.Press("Open the conversation")
	tab.Sees("Your message")
	tab.Write("text", "I work in accounts.")
	tab.Press("send")
	tab.Sees("Saved.")
	leave()

	visit("I have the minutes.")
	tab.MustElementR("#rows button", "I have the minutes").MustClick()
	tab.Sees("minutes.txt")
	tab.Press("Save")
	tab.Sees("Saved as")
	answer("Who else was there?")
	tab.MustElementR("#rows button", "I work in accounts").MustClick()
	testkit.Eventually(t, "the other source shows", func() bool { return tab.Shows("#thread", "I work in accounts") })
	answer("Since when?")
	o.check(syscall.Kill(program, syscall.SIGINT))
	program = 0

	visitAsSource("I have a codename")
	tab.Write("words", words)
	tab.Press("Open the conversation")
	tab.Sees("Since when?")
	leave()
	<-ended
	output := printed.String()
	want := `(?s)It has your keys.*Sealing for alice.*Saved: minutes.txt.*Opening the page.*Reply \w{8}, signed by alice.*\| Who else was there.*Revoked the token alice.*tells sources of the reporters bob.*revoked the earlier key of alice.*message 2.*The board knew in March`
	if failure != nil || !regexp.MustCompile(want).MatchString(output) {
		t.Errorf("the steps ended with %v, and printed:\n%s", failure, output)
	}
}

func TestSealedNewsroom(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	do := func(want, line string, more ...string) []string {
		t.Helper()
		return n.run(want, append(strings.Fields(line), more...)...)
	}
	address := do(`\S+@\S+`, "inbox init --address", testkit.ServerAddress(), "--api", testkit.ServerAddress(), "--reporters", testkit.ServerAddress())[0]
	daemon, log := n.command("inbox", "run"), testkit.Must(os.Create(filepath.Join(n.dir, "log")))
	defer log.Close()
	daemon.Stderr = log
	n.check(daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() })
	n.awaitBytes(0)

	do("error.*holds no reporter.key", "reporter list")
	for _, line := range []string{"reporter --dir a init Alice", "reporter --dir b init bob", "reporter --dir fake init alice", "inbox token add alice --out a/inbox.token", "inbox token add bob --may-delete --out b/inbox.token"} {
		do("", line)
	}
	do("alice +reads and answers\nbob +reads, answers and deletes", "inbox token list")
	do("error.*either --masthead", "inbox invite")
	do("error.*not a reporter's card", "inbox invite --irrevocable a/reporter.key")
	do("error.*name or a key of another", "inbox invite --irrevocable a/alice.card fake/alice.card")
	fingerprint := do(`fingerprint +(\S+)`, "inbox invite --irrevocable b/bob.card a/alice.card")[1]
	do("", "inbox invite --irrevocable b/bob.card fake/alice.card --out swapped.txt")
	do("error.*do not publish", "reporter --dir a check swapped.txt")
	for _, line := range []string{"reporter --dir fake masthead init", "reporter --dir fake masthead sign a/alice.card", "inbox invite --masthead fake/masthead.json --out signed.txt"} {
		do("", line)
	}
	do("error.*has a newsroom key.*not from the operator", "reporter --dir a check signed.txt")
	do("", "reporter --dir b masthead init")
	do("inbox now tells sources", "reporter --dir b masthead sign b/bob.card")
	do("", "reporter --dir fake masthead sign b/bob.card")
	do("", "inbox invite --masthead fake/masthead.json --out signed.txt")
	do("error.*does not have the newsroom key", "reporter --dir b check signed.txt")
	do("error.*does not have the newsroom key", "reporter --dir b check invitation.txt")
	do("error.*does not have that fingerprint", "send -i swapped.txt hello --fingerprint", fingerprint)
	do("error.*no reporter to seal for", "send --for alice hello --to", address)
	do(`error.*no reporter "carol", only alice, bob`, "send -i invitation.txt --for carol hello")
	do(`error.*--for: it is empty`, "send -i invitation.txt hello --for", "")
	do("error.*no conversation", "replies -i invitation.txt")

	content := strings.Repeat("the board knew ", 2_000_000)
	n.check(os.WriteFile(filepath.Join(n.dir, "minutes.pdf"), []byte(content), 0o600))
	send := "send --key minutes -i invitation.txt --for ALICE -f minutes.pdf hello --fingerprint " + strings.ToLower(fingerprint)
	kill := n.start(append(strings.Fields(send), "--wait")...)
	n.awaitBytes(2 << 20)
	kill()
	do(`already had.*Saved: minutes.pdf \(30 MB\). It is file 1`, send)
	do("error.*other keys.*--new-reporters", "send -i swapped.txt again")

	do("Not listed: 1 stream", "reporter --dir b list")
	stream := do(`\n([0-9a-f]{16}) .* 2 +30\S* MB`, "reporter --dir a list")[1]
	do("Sealed, .*sealed.age", "inbox read", stream)
	do("Not shown: it is sealed for someone else", "reporter --dir b read", stream)
	do("error.*no tip that is sealed for you", "reporter --dir b reply", stream, "hello")
	for range 2 {
		if saved := do(`^(\S+minutes.pdf)\n$`, "reporter --dir a save --into opened", stream)[1]; string(testkit.Must(os.ReadFile(saved))) != content {
			t.Error("the file has changed")
		}
		do("Saved: your reply", "reporter --dir a reply --key once -f minutes.pdf", stream, "thanks")
	}
	do("", "inbox reply", stream, "meet me")
	do(`\| hello.*minutes.pdf.*\| thanks.*your reply 2.*30 MB.*minutes.pdf.*reply 3.*Not yours`, "reporter --dir a read", stream)
	do(`Reply \w{8}, signed by alice.*\| thanks.*Reply \w{8}:\n  A sealed file.*Reply \w{8} is not shown, since it is neither sealed nor signed.\n\n$`, "replies -i invitation.txt")
	saved := do(`"rejected".*"name":"minutes.pdf","size":30000000.*"from":"alice".*"path":"([^"]+)"`, "replies -i invitation.txt --all --json --into back")[1]
	if string(testkit.Must(os.ReadFile(saved))) != content {
		t.Error("the reply's file has changed")
	}
	do("reply 3, not shown to the source", "reporter --dir a read", stream)
	do("message 3", "send", "for both") // with the network file alone
	do(`\| for both`, "reporter --dir b read", stream)

	// The top folder has her key and his token, which may delete.
	n.check(os.Link(filepath.Join(n.dir, "b/inbox.token"), filepath.Join(n.dir, "inbox.token")))
	n.check(os.Link(filepath.Join(n.dir, "a/reporter.key"), filepath.Join(n.dir, "reporter.key")))
	thanks := do(`your reply 1, received +ref (\S+)`, "reporter --dir a read", stream)[1]
	do("error.*lacks the right", "reporter --dir a withdraw", stream, thanks)
	do("error.*a tip that this reporter has not opened", "reporter --dir b withdraw", stream, thanks)
	do("Reply 1 is deleted", "reporter withdraw", stream, thanks)
	do("Saved: your reply", "reporter --dir a reply --key once", stream, "thanks")
	do("Saved: your reply", "reporter --dir a reply --key unread", stream, "come")
	do("had not confirmed.*uses a codename", "reporter withdraw", stream, do(`your reply 4, waiting for the source +ref (\S+)`, "reporter --dir a read", stream)[1])
	do("error.*your reply was not sent.*use another key", "reporter --dir a reply --key unread", stream, "come")
	do("error.*lacks the right", "reporter --dir a delete", stream)
	do("Deleted 1 message and 0 files.*Left 2 messages.*colleagues' replies", "reporter --dir b delete", stream)
	hers := do(`ref (\S+)\n +\| hello.*?ref (\S+)\n[^\n]*minutes.pdf`, "reporter --dir a read", stream)
	do("error.*only your own", "reporter --dir b delete --message", hers[1])
	do("Deleted.*Deleted", "reporter delete --message", hers[1], "--message", hers[2])
	do("Revoked", "inbox token revoke bob")
	do("error.*revoked", "reporter --dir b list")
	if logged := string(testkit.Must(os.ReadFile(log.Name()))); strings.Count(logged, `deleted a message" token=bob`) != 3 || strings.Contains(logged, stream) {
		t.Errorf("the log has:\n%s", logged)
	}
}
