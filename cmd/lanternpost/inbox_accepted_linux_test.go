package main

import "testing"

func TestADumpDoesNotUndoAnAcceptedRestore(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.setUpPostgres()
	o.makeInbox()
	restartAfter := func(step string) {
		o.lose("db1")
		o.on("db1", step)
		o.on("db1", o.says("data start", codeSpan))
	}
	restartAfter("cp -a data snapshot")
	o.send("one")
	o.backUpPostgres()
	o.stopInbox()
	restartAfter("rm -r data && mv snapshot data")
	o.startLoggingInbox()("older files")
	o.stopInbox()
	o.copyAnew("db2", "db1")
	o.copyAnew("db3", "db1")
	o.run("is accepted", "inbox", "accept-restore", "--yes")
	o.shell(o.says("export PG"), o.says("pg_restore"))
	o.startInbox()
	o.wantTexts("one")
}
