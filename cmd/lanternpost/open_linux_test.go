package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// invitedSource returns a shell in which an inbox runs, and there is an invitation to write to alice.
func invitedSource(t *testing.T) (o *operator, expect func(want string, steps ...string)) {
	o = &operator{newsroom: newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}, bin: t.TempDir()}
	o.check(os.Symlink(testkit.Must(os.Executable()), filepath.Join(o.bin, "lanternpost")))
	o.run("", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())
	o.start("inbox", "run")
	o.awaitBytes(0)
	o.shell("lanternpost reporter --dir alice init alice", "lanternpost inbox invite --irrevocable alice/alice.card")
	return o, func(want string, steps ...string) {
		t.Helper()
		if output := o.shell(append([]string{`set -e; trap 'kill $! || true' EXIT`}, steps...)...); !regexp.MustCompile("(?s)" + want).MatchString(output) {
			t.Errorf("the steps printed:\n%s\nwant %s", output, want)
		}
	}
}

func TestOpenGivesTheBrowserNoSecretInItsArguments(t *testing.T) {
	t.Parallel()
	o, expect := invitedSource(t)
	o.check(os.WriteFile(filepath.Join(o.dir, "browser"), []byte("#!/bin/sh\n{ echo \"given $*\"; stat -c %a \"$1\"; cat \"$1\"; } >part; mv part opened\n"), 0o600))
	expect(`works once.*given \S+/page-\w+\.html\n600\n.*url=http://127\.0\.0\.1:\d+/#\w{26}".*nothing is left`,
		"install browser "+filepath.Join(o.bin, "xdg-open"),
		"lanternpost open invitation.txt &",
		"until test -e opened; do kill -0 $!; sleep 0.1; done",
		"kill $!; wait $!; cat opened",
		"ls -A | grep -e page- -e conversation || echo nothing is left")
	o.run("error.*does not have that fingerprint", "open", "invitation.txt", "--fingerprint", "other")
}

func TestTheManualsCallsOfThePagesAPIWork(t *testing.T) {
	t.Parallel()
	_, expect := invitedSource(t)
	expect(`"status":"saved".*"message":1.*"status":"saved".*"name":"minutes.pdf","size":6,"number":1.*is forgotten.*nothing is left`,
		"echo March >minutes.pdf",
		codeBlock.FindStringSubmatch(manualPages(t)["docs/page-api.md"])[1],
		"api forget -X POST; wait $!",
		"find . | grep -e client- -e conversation || echo nothing is left")
}

func TestForgettingLeavesNothingOfAKilledPage(t *testing.T) {
	t.Parallel()
	o, expect := invitedSource(t)
	o.check(os.WriteFile(filepath.Join(o.dir, "browser"), []byte("#!/bin/sh\ntouch opened\n"), 0o600))
	for _, forget := range []string{
		"lanternpost forget",
		`lanternpost open invitation.txt --json >api.json & until test -s api.json; do kill -0 $!; sleep 0.1; done
		curl -sS --noproxy '*' -X POST -H "Authorization: Bearer $(jq -r .token api.json)" "$(jq -r .url api.json)/api/forget"; wait $!`,
	} {
		expect(`left: page-one\.html\.`,
			"install browser "+filepath.Join(o.bin, "xdg-open"),
			"lanternpost open invitation.txt &",
			"until test -e opened; do kill -0 $!; sleep 0.1; done",
			"kill -9 $!; wait $! || rm opened",
			"mkdir -p conversation.toml-files",
			"for name in reply-1-0123abcd-form unopened-reply-2-0123abcd-sealed.part .reply-3-0123abcd-form.sha256; do echo x >conversation.toml-files/$name; done",
			"echo mine >page-one.html",
			forget,
			`echo left: $(ls -A | grep -e page- -e conversation).`)
	}
}

func TestThePageUsesNoNetworkBeforeItsFirstLetter(t *testing.T) {
	t.Parallel()
	o, expect := invitedSource(t)
	for way, flag := range map[string]string{"proxy": "--proxy http://%s", "bridge": "--bridge wss://%s/0123456789abcdef0123456789abcdef"} {
		watcher := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = watcher.Close() })
		go func() {
			if conn, err := watcher.Accept(); err == nil {
				testkit.Must(0, errors.Join(conn.Close(), os.WriteFile(filepath.Join(o.dir, way, "called"), nil, 0o600)))
			}
		}()
		expect(`silent so far.*"status":"queued"`,
			"mkdir "+way+"; cd "+way,
			"lanternpost open ../invitation.txt --state-dir state --json "+fmt.Sprintf(flag, watcher.Addr())+" >api.json &",
			"until test -s api.json; do kill -0 $!; sleep 0.1; done",
			`post() { curl -fsS --noproxy '*' -H "Authorization: Bearer $(jq -r .token api.json)" "$(jq -r .url api.json)/api/$1" -d "$2"; }`,
			"post open {}; sleep 2",
			"test -e called || echo silent so far",
			`post 'letters?wait=false' '{"key": "c5d0a1f7e2b94863", "text": "Hello."}'`,
			"until test -e called; do kill -0 $!; sleep 0.1; done",
			"kill $!; wait $!")
	}
}

func TestACodenameOutlastsAKillAndLeavesNoFileOrLog(t *testing.T) {
	t.Parallel()
	_, expect := invitedSource(t)
	expect(`"status":"saved".*"had":\{"messages":1,"files":0\}.*nothing is left.*nothing is logged`,
		"mkdir home; cd home; export HOME=$PWD XDG_CONFIG_HOME=$PWD TMPDIR=$PWD",
		`api() { curl -fsS --noproxy '*' -H "Authorization: Bearer $(jq -r .token ../api.json)" "$(jq -r .url ../api.json)/api/$1" ${2:+-d "$2"}; }`,
		`start() {
			rm -f ../api.json; lanternpost --log-level debug open --json >../api.json 2>>../page.log &
			until test -s ../api.json; do kill -0 $!; sleep 0.1; done
			api invitation "$(jq -Rs '{text: .}' ../invitation.txt)"
		}`,
		`start; words=$(api codename {} | jq -c '{words: .words | join(" ")}')`,
		`api codename/begin "$words"; api letters '{"key": "c5d0a1f7e2b94863", "text": "Hello."}'`,
		"kill -9 $!; wait $! || start",
		`api codename/return "$words"; api state`,
		`test -n "$(ls -A)" || echo nothing is left; kill $!; wait $!`,
		`grep -F "$(echo "$words" | jq -r .words)" ../page.log || echo nothing is logged`)
}
