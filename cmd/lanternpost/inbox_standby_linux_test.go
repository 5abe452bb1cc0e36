package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

// startLoggingInbox does not wait for the inbox to open. It returns what waits for a text in its log.
func (o *operator) startLoggingInbox() (awaitLog func(string)) {
	log := testkit.Must(os.Create(filepath.Join(o.TempDir(), "log")))
	defer log.Close()
	command := o.command("inbox", "run")
	command.Stderr = log
	o.check(command.Start())
	o.stopInbox = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	o.Cleanup(o.stopInbox)
	return func(text string) {
		o.Helper()
		testkit.Eventually(o, "the log to say "+text, func() bool { return strings.Contains(string(testkit.Must(os.ReadFile(log.Name()))), text) })
	}
}

func TestTheManualsStepsForAGoneStandbyAndAnOldDisk(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.setUpPostgres()
	o.makeInbox()
	o.send("one")
	start := func(machine string) { o.on(machine, o.says("data start", codeSpan)) }

	// Only the inbox restarts while db3 is down.
	o.lose("db3")
	o.stopInbox()
	awaitLog := o.startLoggingInbox()
	o.awaitBytes(0)
	o.send("two")

	o.lose("db1")
	o.on("db1", "cp -a data snapshot")
	start("db1")
	advice := "`lanternpost inbox standby-gone " + machines["db3"] + ":" + o.port + "`"
	awaitLog(advice)
	o.fails(advice, "inbox", "status")
	o.fails("no host", "inbox", "standby-gone", "db4")
	o.shell(strings.Replace(o.says("standby-gone"), "db3", machines["db3"], 1))
	o.send("three")
	start("db3")
	o.wantTexts("one two three")

	o.lose("db1")
	o.on("db1", "rm -r data && mv snapshot data")
	start("db1")
	awaitLog("older files")
	o.stopInbox()
	o.copyAnew("db2", "db1")
	o.copyAnew("db3", "db1")
	awaitLog = o.startLoggingInbox()
	awaitLog("older files")
	o.fails("older files.*accept-restore", "inbox", "status")
	o.fails("nothing was accepted", "inbox", "accept-restore")
	o.shell("echo y | " + o.says("accept-restore"))
	o.wantTexts("one two")
	o.run("holds", "inbox", "status")
}

func TestAGoneStandbyAndAnOldDiskUnderSeveralDatabases(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.setUpPostgres()
	o.sql("db1", "create database more owner inbox;")
	o.address = o.shell(fmt.Sprintf(`lanternpost inbox --dir tips init --address %s --api %s --postgres "$URL" --more-postgres '%s'`,
		testkit.ServerAddress(), testkit.ServerAddress(), strings.Replace(o.url, "/tips?", "/more?", 1)))
	o.startInbox()
	o.send("one")
	start := func(machine string) { o.on(machine, o.says("data start", codeSpan)) }

	o.lose("db3")
	o.lose("db1")
	o.on("db1", "cp -a data snapshot")
	start("db1")
	o.fails("database 1: .*standby-gone.*database 2: .*standby-gone", "inbox", "status")
	testkit.Eventually(o, "db2 to be compared", func() bool { return o.command("inbox", "standby-gone", machines["db3"]).Run() == nil })
	o.send("two")

	o.lose("db1")
	o.on("db1", "rm -r data && mv snapshot data")
	start("db1")
	o.stopInbox()
	awaitLog := o.startLoggingInbox()
	awaitLog("older files")
	testkit.Eventually(o, "both refusals to show", func() bool {
		output, _ := o.command("inbox", "status").CombinedOutput()
		return strings.Count(string(output), "older files") == 2
	})
	o.copyAnew("db2", "db1")
	o.copyAnew("db3", "db1")
	o.fails("--database", "inbox", "accept-restore", "--yes")
	o.fails("no PostgreSQL database 3", "inbox", "accept-restore", "--yes", "--database", "3")
	o.fails("accepted, but database 1: .*older files", "inbox", "accept-restore", "--yes", "--database", "2")
	o.run("for all of the inbox's processes", "inbox", "accept-restore", "--yes", "--database", "1")
	o.wantTexts("one")
}
