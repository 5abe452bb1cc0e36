package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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

func TestTheManualsBackupFollowsLinks(t *testing.T) {
	t.Parallel()
	for _, linked := range []string{"tips", "tips/store", "tips/identity.key"} {
		t.Run(linked, func(t *testing.T) {
			t.Parallel()
			o := stoppedWith(t, "one")
			o.shell(`mkdir disk && mv ` + linked + ` disk/there && ln -s "$PWD/disk/there" ` + linked)
			o.shell(o.says("tar -cf"))
			o.shell(o.says("tar -xf"))
			o.shell("test -L " + linked) // so the texts are still on that disk
			o.shell("rm -r tips disk && tar -xf tips-backup.tar")
			o.startInbox()
			o.wantTexts("one")
		})
	}
}

func TestTheManualsBackupIsPrivate(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell("umask 022; touch tips-backup.new", o.says("tar -cf"))
	if mode := testkit.Must(os.Stat(filepath.Join(o.dir, "tips-backup.tar"))).Mode(); mode != 0o600 {
		t.Errorf("the backup has mode %v", mode)
	}
}

func TestTheManualsRestoreChangesNothingUntilItIsWhole(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell("tar -cf whole.tar --sort=name tips/store && head -c 2000 whole.tar >tips-backup.tar")
	o.shell("! {", o.says("tar -xf"), "}")
	o.startInbox()
	o.wantTexts("one")
	o.stopInbox()

	// A store that is gone is restored too, and what a restore has set aside stays out of later backups.
	o.shell("rm -r tips/store && mv whole.tar tips-backup.tar", o.says("tar -xf"))
	o.shell(o.says("tar -cf"))
	o.shell("! tar -tf tips-backup.tar | grep tips-store")
	o.startInbox()
	o.wantTexts("one")
}

func TestTheManualsRestoreKeepsToTheStoresDisk(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	// The disk is within the inbox's folder, so the backup meets each file twice.
	o.shell("mv tips/store tips/disk && ln -s disk tips/store", "export TAR_OPTIONS=--sort=name", o.says("tar -cf"))
	o.startInbox()
	o.send("two")
	o.stopInbox()
	const outside = "stat -c %i tips/disk; find . -path ./tips/disk -prune -o -print | sort"
	before := o.shell(outside)
	o.shell(o.says("tar -xf"))
	if after := o.shell(outside); after != before { // the top of a disk cannot be moved
		t.Errorf("the store's folder and what is outside it went from\n%s\nto\n%s", before, after)
	}
	o.startInbox()
	o.wantTexts("one")
}

func TestAnInterruptedRestoreIsNeitherOpenedNorBackedUp(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell(o.says("tar -cf"))
	// The old files go, and the new ones fail to come.
	o.shell(`find() { command find "$@"; find() { false; }; }`, "! {", o.says("tar -xf"), "}")
	o.run("error.*restore.*interrupted", "inbox", "run")
	o.shell("! {", o.says("tar -cf"), "}")
	o.shell(o.says("tar -xf"))
	o.startInbox()
	o.wantTexts("one")
}

// The release before had no -h, so its backup of a store that was a link holds only the link.
func TestTheManualsRestoreRefusesABackupWithoutAStore(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	for _, instead := range []string{`ln -s "$PWD/tips/store"`, "ln -s ../gone", `mkdir empty && ln -s "$PWD/empty"`, "mkdir"} {
		o.shell("rm -rf then && mkdir -p then/tips && " + instead + " then/tips/store && tar -cf tips-backup.tar -C then tips")
		o.shell("! {", o.says("tar -xf"), "}")
		o.shell("test -e tips/store/WITNESS")
	}
	o.startInbox()
	o.wantTexts("one")
}

func TestTheManualsBackupIsNotReplacedByAnEmptyFolder(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell(o.says("tar -cf"))
	o.shell("rm -r tips/store && mkdir tips/store") // as when its disk is not mounted
	o.shell("! {", o.says("tar -cf"), "}")
	o.shell(o.says("tar -xf"))
	o.startInbox()
	o.wantTexts("one")
}

func TestTheManualsBackupOfAnEmptyStoreSparesTheLast(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell(o.says("tar -cf"), "rm -r tips/store/* && touch tips/store/MAY-BEGIN-EMPTY")
	o.startInbox()
	o.stopInbox()
	o.shell(o.says("tar -cf"))
	o.shell(o.says("tar -cf"))
	o.shell(strings.Replace(o.says("tar -xf"), "tips-backup.tar", o.says("tips-backup.tar.~"), 1))
	o.startInbox()
	o.wantTexts("one")
}

// The store is a link to the top of a file system, and then an empty folder or an older store, as when its disk is not mounted.
func TestAnInboxMakesNoStoreInPlaceOfItsDisk(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell("mv tips/store disk && ln -s /proc tips/store")
	o.run("error.*opening the store", "inbox", "run")
	for _, beneath := range []string{"rm tips/store && mkdir tips/store", "rmdir tips/store && mv disk tips/store"} {
		o.shell(beneath, "timeout 20 lanternpost inbox --dir tips run 2>&1 | grep 'not mounted'")
	}
	o.shell("rm tips/" + o.says("store.mounted"))
	o.startInbox()
	o.wantTexts("one")
}

// The store is a link to a folder within a file system. Without that, the link leads nowhere, or to what the manual's restore has put beneath it.
func TestAnInboxMakesNoStoreBeneathTheDiskOfItsFolder(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell(o.says("tar -cf"), "rm -r tips/store && ln -s ../disk/store tips/store && mkdir disk")
	o.run("error.*not there; mount its disk", "inbox", "run")
	o.shell("ln -sfn /proc/sys tips/store")
	o.run("error.*opening the store", "inbox", "run")
	refused := "timeout 20 lanternpost inbox --dir tips run 2>&1 | grep 'not mounted'"
	o.shell("ln -sfn /proc/sys/kernel tips/store", refused) // which is not on the file system of the inbox's folder either
	o.shell("ln -sfn ../disk/store tips/store", o.says("tar -xf"), refused)
	o.shell("rm tips/" + o.says("store.mounted"))
	o.startInbox()
	o.wantTexts("one")
}
