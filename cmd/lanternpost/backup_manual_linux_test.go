package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

// stoppedWith returns an operator whose embedded store has one message.
func stoppedWith(t *testing.T, text string) *operator {
	o := newOperator(t)
	o.makeInbox()
	o.send(text)
	o.stopInbox()
	return o
}

// backedUpWith returns an operator whose inbox runs, and whose backup has one message.
func backedUpWith(t *testing.T, text string) *operator {
	o := newOperator(t)
	o.makeInbox()
	o.send(text)
	o.shell("umask 022", o.says("tips backup"))
	return o
}

// restoring returns the manual's command that holds a text, with the backup's name in it.
func (o *operator) restoring(text string) string {
	return strings.Replace(strings.TrimSpace(o.says(text)), "BACKUP", testkit.Must(filepath.Glob(filepath.Join(o.dir, "tips-2*.tar")))[0], 1)
}

func (o *operator) restore() string { return o.shell(o.says("mv -T"), o.restoring("tips restore")) }

func (o *operator) startRestored() {
	o.startInbox()
	o.run("HELD .* restored from a backup.*last written at about 2", "inbox", "status")
	o.shell(o.says("tips resume"))
}

func TestTheManualsLiveBackupOfALoneInbox(t *testing.T) {
	t.Parallel()
	o := backedUpWith(t, "one")
	o.shell(`test "$(stat -c %a tips-2*.tar)" = 600`)
	o.shell("! lanternpost inbox backup tips-2*.tar && lanternpost inbox restore -y tips-2*.tar 2>&1 | grep 'stop the inbox'")
	o.rotateKey()
	o.send("two")
	restore := o.restoring("tips restore")
	for _, steps := range [][]string{
		{restore + " 2>&1 | grep 'has a store' || exit 1", o.says("mv -T"), restore},
		{"rm -r tips/store", restore},
		{"rm -r tips", restore + " 2>&1 | grep -e '--alone, or --peers' || exit 1", restore + " --alone"},
	} {
		o.stopInbox()
		o.shell(steps...)
		o.startRestored()
		o.wantTexts("one")
	}
}

func TestTheManualsBackupFollowsLinks(t *testing.T) {
	t.Parallel()
	for _, linked := range []string{"tips", "tips/store", "tips/identity.key"} {
		t.Run(linked, func(t *testing.T) {
			t.Parallel()
			o := stoppedWith(t, "one")
			o.shell(`mkdir disk && mv ` + linked + ` disk/there && ln -s "$PWD/disk/there" ` + linked)
			o.startInbox()
			o.shell(o.says("tips backup"))
			o.stopInbox()
			o.shell("rm -r tips disk", o.restoring("tips restore")+" --alone")
			o.startRestored()
			o.send("two") // to the same key
			o.wantTexts("one two")
		})
	}
}

func TestTheManualsRestoreKeepsTheNewKey(t *testing.T) {
	t.Parallel()
	o := backedUpWith(t, "one")
	o.rotateKey()
	o.send("two")
	o.stopInbox()
	o.restore()
	o.startRestored()
	o.run("error.*lost", "replies", "--timeout", "30s")
	o.run("Saved", "send", "three")
	o.wantTexts("one three")
}

func TestTheManualsSpareFolderGivesBackADeletedTip(t *testing.T) {
	t.Parallel()
	o := backedUpWith(t, "the tip")
	stream := o.run(`\n([0-9a-f]{16}) `, "inbox", "list")[1]
	o.run("Deleted", "inbox", "delete", "--yes", stream)
	o.stopInbox()
	o.shell(o.restoring("spare restore"))
	stopSpare := o.start("inbox", "--dir", "spare", "run")
	testkit.Eventually(t, "the spare", func() bool { return o.command("inbox", "--dir", "spare", "list").Run() == nil })
	o.run("error.*held", "inbox", "list") // although the spare has that folder's port
	o.run("the tip", "inbox", "--dir", "spare", "read", stream)
	stopSpare()
	o.startInbox()
	o.send("later")
	o.wantTexts("later")
}

func TestARestoreKeepsToTheStoresDisk(t *testing.T) {
	t.Parallel()
	o := backedUpWith(t, "one")
	o.send("two")
	o.stopInbox()
	o.shell("mv tips/store disk && ln -s ../disk tips/store && mkdir disk/old && find disk -maxdepth 1 -type f -exec mv -t disk/old {} +")
	const outside = "stat -c %i disk; find . -path ./disk -prune -o -print | sort"
	before := o.shell(outside)
	o.shell(o.restoring("tips restore"))
	if after := o.shell(outside); after != before { // the top of a disk cannot be moved
		t.Errorf("the store's folder and what is outside it went from\n%s\nto\n%s", before, after)
	}
	o.startRestored()
	o.wantTexts("one")
}

func TestEveryStoreThatIsSetAsideIsNamed(t *testing.T) {
	t.Parallel()
	o := backedUpWith(t, "one")
	o.stopInbox()
	o.restore()
	again := o.shell("mv tips/store tips/store.old2", o.restoring("tips restore"))
	o.startInbox()
	for _, said := range []string{again, o.shell("lanternpost inbox status")} {
		if strings.Count(said, "store.old") != 2 {
			t.Errorf("it does not name both: %s", said)
		}
	}
}

func TestCopiedFilesAreHeldUntilTheOperatorSaysWhatTheyAre(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell("cp -a tips/store backup && rm -r tips/store && cp -a backup tips/store")
	o.startInbox()
	o.run("HELD .* is a copy.*--latest", "inbox", "status")
	o.run("error.*--replies=send or", "inbox", "resume", "--went-back")
	o.run("error.*--latest or --went-back or --empty", "inbox", "resume")
	o.run("serves again", "inbox", "resume", "--latest")
	o.run("error.*not held", "inbox", "resume", "--latest")
	remote := testkit.Must(inbox.Connect(testkit.Must(inbox.LoadConfig(filepath.Join(o.dir, "tips", inbox.ConfigFile)))))
	defer remote.Close()
	testkit.Must(remote.AddToken(t.Context(), "alice", false))
	o.stopInbox()
	o.shell("rm -r backup && cp -a tips/store backup")
	o.startInbox()
	o.send("two")
	o.stopInbox()
	o.shell("rm -r tips/store && mv backup tips/store")
	o.startInbox()
	o.run("HELD .* has gone back", "inbox", "status")
	o.run("error.*not to be the latest", "inbox", "resume", "--latest")
	o.run("deleted: alice", "inbox", "resume", "--went-back", "--replies", "withdraw")
	o.wantTexts("one")
}

// The store is a link to the top of a file system, and then an empty folder or an older store, as when its disk is not mounted.
func TestAnInboxMakesNoStoreInPlaceOfItsDisk(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell("mv tips/store disk && ln -s /proc tips/store")
	o.run("error.*has no store", "inbox", "run")
	for _, beneath := range []string{"rm tips/store && mkdir tips/store", "rmdir tips/store && mv disk tips/store"} {
		o.shell(beneath, "timeout 20 lanternpost inbox --dir tips run 2>&1 | grep 'not mounted'")
	}
	o.shell("rm tips/" + o.says("store.mounted"))
	o.startInbox()
	o.wantTexts("one")
}

// The store is a link to a folder within a file system. Without that, the link leads nowhere, or to an older store beneath it.
func TestAnInboxMakesNoStoreBeneathTheDiskOfItsFolder(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell("mv tips/store older && ln -s ../disk/store tips/store && mkdir disk")
	o.run("error.*not there; mount its disk", "inbox", "run")
	o.shell("ln -sfn /proc/sys tips/store")
	o.run("error.*has no store", "inbox", "run")
	refused := "timeout 20 lanternpost inbox --dir tips run 2>&1 | grep 'not mounted'"
	o.shell("ln -sfn /proc/sys/kernel tips/store", refused) // which is not on the file system of the inbox's folder either
	o.shell("ln -sfn ../disk/store tips/store && mv older disk/store", refused)
	o.shell("rm tips/" + o.says("store.mounted"))
	o.startInbox()
	o.wantTexts("one")
}
